#pragma once

#include <map>
#include <mutex>
#include <string>

#include "base/executor.h"
#include "cache/peers/ring.h"

namespace varve {

// How long a peer has to give some bytes before the store is asked for them. A peer can answer
// pings and yet be slow, and a request that reads in many rounds has no time to wait in each. So
// one that was late has less for a while. Any executor may call.
class HeadStarts {
 public:
  Duration For(const Placement& asked, uint64_t bytes) const {
    return WasLate(asked) ? Whole(bytes) / kShortening : Whole(bytes);
  }

  bool WasLate(const Placement& asked) const {
    const std::lock_guard lock(mutex_);
    const auto found = asked.peer ? late_until_.find(*asked.peer) : late_until_.end();
    return found != late_until_.end() && Now() < found->second;
  }

  // Missing a shortened head start does not count, or a healthy peer might never recover its own.
  void DidWithout(const Placement& asked, uint64_t bytes, Duration waited) {
    if (!asked.peer || waited < Whole(bytes)) return;
    const Instant now = Now();
    const std::lock_guard lock(mutex_);
    std::erase_if(late_until_, [now](const auto& entry) { return entry.second <= now; });
    late_until_[*asked.peer] = now + kLateFor;
  }

 private:
  static constexpr Duration kLeast = 150ms;
  static constexpr Duration kForEachMiB = 100ms;
  static constexpr Duration kLateFor = 2s;
  // What is left is still enough for a peer that has recovered, and holds the bytes.
  static constexpr int kShortening = 8;

  static Duration Whole(uint64_t bytes) {
    return kLeast + kForEachMiB * static_cast<int64_t>(bytes) / static_cast<int64_t>(kMiB);
  }

  mutable std::mutex mutex_;
  std::map<std::string, Instant> late_until_;
};

}  // namespace varve
