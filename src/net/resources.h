// What the system lets this process use.
#pragma once

#include <cstddef>

namespace varve {

// The cores that this process may run on.
size_t UsableCores();

// Raises the limit on open files as far as is allowed, and gives it.
size_t RaiseOpenFileLimit();

}  // namespace varve
