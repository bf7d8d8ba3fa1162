#include "layers/arena.h"

#include <algorithm>

#include "base/types.h"

namespace varve {
namespace {

constexpr size_t kSmallestChunkBytes = 1 * kKiB;
constexpr size_t kLargestChunkBytes = 1 * kMiB;

}  // namespace

// Chunks grow with the arena, so that little of what it holds is unused.
std::byte* Arena::AllocateInNewChunk(size_t size) {
  const size_t chunk_size = std::clamp(bytes() / 4, kSmallestChunkBytes, kLargestChunkBytes);
  if (size > chunk_size / 4) return AddChunk(size);
  std::byte* chunk = AddChunk(chunk_size);
  next_ = chunk + size;
  left_ = chunk_size - size;
  return chunk;
}

std::byte* Arena::AddChunk(size_t size) {
  bytes_.fetch_add(size, std::memory_order_relaxed);
  // NOLINTNEXTLINE(*-c-arrays)
  return chunks_.emplace_back(std::make_unique_for_overwrite<std::byte[]>(size)).get();
}

}  // namespace varve
