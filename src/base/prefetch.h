#pragma once

#include <cstddef>

namespace varve {

// Starts to bring memory into the processor's cache, so that its misses overlap. It reads nothing,
// and `begin` may be null.
inline void Prefetch(const void* begin, size_t size) {
  if (begin == nullptr) return;
  constexpr size_t kLineBytes = 64;
  const auto* bytes = static_cast<const char*>(begin);
  for (size_t offset = 0; offset < size; offset += kLineBytes) __builtin_prefetch(bytes + offset);
  if (size > 0) __builtin_prefetch(bytes + size - 1);
}

}  // namespace varve
