#include "heap/heap.h"

#include <jemalloc/jemalloc.h>
#include <unistd.h>

#include <string_view>

#include <fmt/format.h>

#include "base/invariant.h"
#include "heap/page_pool.h"

#pragma weak mallctl

// jemalloc's settings. It keeps no free pages and no address space, so the PagePool sees all unused
// memory and gives each request its best fit. If jemalloc kept pages even for a second, it would
// cut small blocks out of large free ones while the pool's small holes went unused, and memory
// would grow without bound (journal/level-memory.md). Few arenas keep down what they waste, and
// very large blocks get no arena of their own, which would bypass the pool.
const char* malloc_conf =  // NOLINT(readability-identifier-naming)
    "retain:false,dirty_decay_ms:0,muzzy_decay_ms:0,narenas:4,oversize_threshold:0";

namespace varve {
namespace {

// Never destroyed, since memory is freed until the process ends.
PagePool* pool = nullptr;
extent_hooks_t* system_hooks = nullptr;

template <typename T>
T Setting(const char* name) {
  T value{};
  size_t size = sizeof(T);  // NOLINT(bugprone-sizeof-expression)
  INVARIANT(mallctl(name, static_cast<void*>(&value), &size, nullptr, 0) == 0, name);
  return value;
}

// Only the allocator's own tables ask for more alignment than a page's. They are sparse, so small
// pages suit them.
void* Allocate(extent_hooks_t* /*hooks*/, void* address, size_t size, size_t alignment, bool* zero,
               bool* commit, unsigned arena) {
  if (address != nullptr) return nullptr;
  if (alignment > static_cast<size_t>(getpagesize())) {
    return system_hooks->alloc(system_hooks, nullptr, size, alignment, zero, commit, arena);
  }
  *commit = true;
  return pool->Take(size, *zero).data();
}

bool Free(extent_hooks_t* /*hooks*/, void* address, size_t size, bool /*committed*/,
          unsigned /*arena*/) {
  pool->Give({static_cast<std::byte*>(address), size});
  return false;
}

// Hooks give false for success. Those that are left out would return pages to the system.
extent_hooks_t pool_hooks = {.alloc = Allocate,
                             .dalloc = Free,
                             .split = [](auto... /*unused*/) { return false; },
                             .merge = [](auto... /*unused*/) { return false; }};

}  // namespace

void PoolHeapPages() {
  if (mallctl == nullptr) return;
  system_hooks = Setting<extent_hooks_t*>("arena.0.extent_hooks");
  pool = new PagePool({.huge_pages = std::string_view(Setting<const char*>("opt.thp")) != "never"});
  extent_hooks_t* hooks = &pool_hooks;
  for (unsigned arena = 0; arena < Setting<unsigned>("opt.narenas"); ++arena) {
    const std::string name = fmt::format("arena.{}.extent_hooks", arena);
    INVARIANT(
        mallctl(name.c_str(), nullptr, nullptr, static_cast<void*>(&hooks), sizeof(void*)) == 0,
        name);
  }
}

}  // namespace varve
