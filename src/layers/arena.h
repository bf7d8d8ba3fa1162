#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <utility>
#include <vector>

namespace varve {

// Memory that is handed out in order and freed all at once. It starts empty and grows by chunks.
class Arena {
 public:
  // Aligned for pointers, and not initialised. Only one thread may call.
  std::byte* Allocate(size_t size) {
    size = (size + kAlignment - 1) / kAlignment * kAlignment;
    if (size > left_) return AllocateInNewChunk(size);
    left_ -= size;
    return std::exchange(next_, next_ + size);
  }

  // The memory held. Any thread may call.
  size_t bytes() const { return bytes_.load(std::memory_order_relaxed); }

 private:
  static constexpr size_t kAlignment = alignof(void*);

  std::byte* AllocateInNewChunk(size_t size);
  std::byte* AddChunk(size_t size);

  std::vector<std::unique_ptr<std::byte[]>> chunks_;  // NOLINT(*-c-arrays)
  std::byte* next_ = nullptr;
  size_t left_ = 0;
  std::atomic<size_t> bytes_ = 0;
};

}  // namespace varve
