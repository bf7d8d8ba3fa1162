// What the system lets this process use.
#pragma once

#include <cstddef>

namespace varve {

// The cores that this process may run on.
size_t UsableCores();

// Raises the limit on open files as far as is allowed, and gives it. It also has the kernel make
// room now for the first 65,536. Each time that table doubles in a process with threads, every call
// that opens a file or accepts a connection waits 10 to 40 ms.
size_t RaiseOpenFileLimit();

// How many of `wanted` connections a port may hold for strangers, so that they never take the
// descriptors that the store needs.
size_t FitStrangers(size_t wanted);

}  // namespace varve
