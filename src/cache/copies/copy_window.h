#pragma once

#include <algorithm>
#include <string>

#include <absl/container/flat_hash_map.h>

#include "base/types.h"

namespace varve {

// How many units to copy at once, each with one slice on its way. It shrinks while slices come
// late, so copies take only what the links have to spare. Not thread-safe.
class CopyWindow {
 public:
  // Each unit that is missing sends readers to its home, over the same links. So a long backlog
  // keeps the window open, or a busy node would never catch up.
  size_t Size(uint64_t backlog_bytes) const {
    const uint64_t needed = std::min(backlog_bytes / kBacklogPerCopy, kMostNeeded);
    return std::max<size_t>(static_cast<size_t>(size_), needed);
  }

  // It settles where a fifth are late. `full` says that the window, not the pace, held the slice
  // back. Spare places would only gather at the slowest home.
  void Record(const std::string& peer, Duration wait, bool full) {
    Duration& quickest = quickest_.try_emplace(peer, wait).first->second;
    quickest = std::min(quickest, wait);
    const bool late = wait > quickest + quickest / 2 + kAllowedQueue;
    if (late) {
      size_ = std::max(size_ - 0.1, kLeast);
    } else if (full) {
      size_ = std::min(size_ + 0.025, kMost);
    } else if (size_ > kUsual) {
      size_ -= 0.005;
    }
  }

  // For when nothing is being copied. Peers come and go, and routes change.
  void ForgetPeers() { quickest_.clear(); }

 private:
  static constexpr Duration kAllowedQueue = 10ms;
  static constexpr uint64_t kBacklogPerCopy = 64 * kMiB;
  static constexpr uint64_t kMostNeeded = 16;
  static constexpr double kLeast = 2;
  static constexpr double kUsual = 4;
  // Enough for the usual pace from peers 35 ms away.
  static constexpr double kMost = 16;

  double size_ = kUsual;
  absl::flat_hash_map<std::string, Duration> quickest_;
};

}  // namespace varve
