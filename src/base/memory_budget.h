#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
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
      if (RankOf(bytes) != RankOf(bytes_)) {
        if (RankOf(bytes) > 0) ++budget_.ranks_[RankOf(bytes)];
        if (RankOf(bytes_) > 0) --budget_.ranks_[RankOf(bytes_)];
      }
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
  bool refuses_large() const { return used() > most_admitted(); }
  bool exceeded() const { return used() > limit_; }

  // Whether no share, on any thread, is twice as large as this. Small ones all rank alike.
  bool IsAmongLargest(size_t bytes) const {
    return std::all_of(ranks_.begin() + RankOf(bytes) + 1, ranks_.end(),
                       [](const std::atomic<uint32_t>& shares) { return shares == 0; });
  }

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
  static int RankOf(size_t bytes) { return std::bit_width(bytes / kSmallBytes); }
  size_t most_admitted() const { return limit_ - spare(); }

  size_t limit_;
  alignas(64) std::atomic<size_t> used_ = 0;
  std::array<std::atomic<uint32_t>, 64> ranks_{};  // How many shares have each rank above zero.
};

}  // namespace varve
