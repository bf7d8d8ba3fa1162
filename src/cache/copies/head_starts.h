#pragma once

#include <map>
#include <mutex>
#include <string>

#include "base/executor.h"
#include "cache/peers/ring.h"
#include "flow/copy_tuning.h"

namespace varve {

// How long a peer has to give some bytes before the store is asked for them as well. A peer can
// answer pings and yet be slow, and a request that reads many blocks in turn cannot afford a whole
// head start for each. So a peer that was late gets a short one for a while. Any executor may call.
class HeadStarts {
 public:
  explicit HeadStarts(const CopyTuning& tuning) : tuning_(tuning) {}

  Duration For(const Placement& asked, uint64_t bytes) const {
    return WasLate(asked) ? Whole(bytes) / tuning_.late_shortening : Whole(bytes);
  }

  bool WasLate(const Placement& asked) const {
    const std::lock_guard lock(mutex_);
    const auto found = asked.peer ? late_until_.find(*asked.peer) : late_until_.end();
    return found != late_until_.end() && Now() < found->second;
  }

  // Notes that the peer gave nothing in `waited`. That makes it late only if it had a whole head
  // start, or a healthy peer that needs more than the short one would stay late for ever.
  void DidWithout(const Placement& asked, uint64_t bytes, Duration waited) {
    if (!asked.peer || waited < Whole(bytes)) return;
    const Instant now = Now();
    const std::lock_guard lock(mutex_);
    std::erase_if(late_until_, [now](const auto& entry) { return entry.second <= now; });
    late_until_[*asked.peer] = now + tuning_.late_for;
  }

 private:
  Duration Whole(uint64_t bytes) const {
    return tuning_.head_start +
           tuning_.head_start_per_mib * static_cast<int64_t>(bytes) / static_cast<int64_t>(kMiB);
  }

  const CopyTuning& tuning_;
  mutable std::mutex mutex_;
  std::map<std::string, Instant> late_until_;
};

}  // namespace varve
