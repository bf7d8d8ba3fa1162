// The program's allocator, jemalloc. Most tests and all sanitizers have others, and then this does
// nothing.
#pragma once

namespace varve {

// From now on the allocator takes its memory from one PagePool, and returns it there. Call it once,
// before any other thread starts.
void PoolHeapPages();

}  // namespace varve
