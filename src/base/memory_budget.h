#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>

#include "base/result.h"
#include "base/types.h"

namespace varve {

// What all of a node's connections hold together. As it fills, they first stop working ahead, then
// large requests are refused, and at last the largest holders are closed. Any thread may use it.
class MemoryBudget {
 public:
  // One connection's part. It moves in coarse steps, so small requests never touch
  // the total.
  class Share {
   public:
    explicit Share(MemoryBudget& budget) : budget_(budget) {}
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share() { Set(0); }

    size_t bytes() const { return bytes_; }
    void Set(size_t bytes) {
      bytes -= bytes % kStepBytes;
      if (bytes == bytes_) return;
      budget_.used_.fetch_add(bytes - bytes_, std::memory_order_relaxed);
      bytes_ = bytes;
    }

   private:
    static constexpr size_t kStepBytes = 4 * kKiB;

    MemoryBudget& budget_;
    size_t bytes_ = 0;
  };

  // There is always room for a request or a reply of this size.
  static constexpr size_t kSmallBytes = 64 * kKiB;

  explicit MemoryBudget(size_t limit) : limit_(limit) {}

  size_t limit() const { return limit_; }
  // The part that large requests never get. ReadBudget hands it out.
  size_t spare() const { return limit_ / 4; }
  size_t used() const { return used_.load(std::memory_order_relaxed); }
  bool tight() const { return used() > limit_ / 2; }
  bool exceeded() const { return used() > limit_; }

  // The largest request or reply to take on now.
  size_t room() const {
    return std::max(kSmallBytes, most_admitted() - std::min(most_admitted(), used()));
  }

  Error Refusal() const {
    return MakeError(ErrorCode::kOverloaded,
                     "there is no room now for so large a request or reply, in the {} bytes that "
                     "this node's connections share; nothing was applied",
                     limit_);
  }

 private:
  size_t most_admitted() const { return limit_ - spare(); }

  size_t limit_;
  alignas(64) std::atomic<size_t> used_ = 0;
};

}  // namespace varve
