#include "time/evidence/late_batches.h"

#include <algorithm>

#include "base/executor.h"

namespace varve {

void LateBatches::Add(Timestamp first, ClusterTime closed, Instant read_at,
                      const HeardClock& heard) {
  entries_.push_back({first, closed.ts, closed.gained, closed.ts});
  if (!heard.time) return;
  const Timestamp told = heard.time->steady() + closed.gained;
  const auto clock_by = [&](Instant moment) {
    const Duration since = Elapsed(heard.at, moment) + heard.slack;
    return told + since + std::chrono::abs(since) / kDriftDivisor;
  };
  // Otherwise this node's clock has stood still since that word.
  if (clock_by(read_at) + kClockGrain >= closed.ts) entries_.back().latest = clock_by(Now());
}

void LateBatches::HearLeader(ClusterTime now, Timestamp confirmed,
                             const std::vector<LateConfirmation>& late) {
  for (Entry& entry : entries_) {
    if (entry.last <= confirmed_) continue;
    const auto word = std::ranges::lower_bound(late, entry.first, {}, &LateConfirmation::last);
    if (entry.last > confirmed) {
      entry.earliest = std::max(entry.earliest, now.steady() + entry.gained);
      entry.latest = std::max(entry.latest, entry.earliest);
    } else if (word != late.end() && word->last <= entry.last) {
      entry.latest = std::min(std::max(entry.earliest, word->last + word->delay), now.ts);
      entry.earliest = entry.latest;
    } else {
      entry.latest = std::min(now.ts, entry.last + kLongestUnderWay);
      entry.earliest = std::min(entry.earliest, entry.latest);
    }
  }
  confirmed_ = std::max(confirmed_, confirmed);
}

void LateBatches::EndEpoch() {
  for (Entry& entry : entries_) {
    if (entry.last <= confirmed_) continue;
    if (!entry.IsPrompt()) entry.latest = Timestamp::Max();
    confirmed_ = entry.last;
  }
}

void LateBatches::Forget(Timestamp dated_ts) {
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.last <= dated_ts || (entry.last <= confirmed_ && entry.IsPrompt());
  });
}

std::optional<Timestamp> LateBatches::InEffectAt(Timestamp ts, Timestamp dated_ts) const {
  if (dated_ts < std::min(ts, cut_ts_)) return std::nullopt;
  for (const Entry& entry : entries_) {
    if (ts < entry.first) break;
    if (entry.IsPrompt()) continue;
    if (ts <= entry.earliest) return entry.first - 1us;
    if (ts + kLongestUnderWay < entry.latest) return std::nullopt;
  }
  return ts;
}

const LateBatches::Entry* LateBatches::Find(Timestamp closed) const {
  const auto entry = std::ranges::find(entries_, closed, &Entry::last);
  return entry == entries_.end() ? nullptr : &*entry;
}

}  // namespace varve
