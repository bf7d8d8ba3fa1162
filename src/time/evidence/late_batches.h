#pragma once

#include <optional>
#include <vector>

#include "time/evidence/calendar.h"
#include "time/evidence/heard_clocks.h"

namespace varve {

// What one node knows of when the commits after `dated_ts` took effect. The calendar will say so in
// a second or more, for which an age does not wait (F9). All times are on the cluster's clock.
class LateBatches {
 public:
  struct Entry {
    // The batch has commits in [first, last), and was closed at `last`.
    Timestamp first;
    Timestamp last;
    Duration gained{};  // By the clock until then. What it gains later is no time under way.
    // It took effect between these two.
    Timestamp earliest;
    Timestamp latest = Timestamp::Max();

    bool IsPrompt() const { return latest <= first + kLongestUnderWay; }
  };

  LateBatches() = default;
  // Nothing is known of the batches in a checkpoint that was cut at `cut_ts`.
  explicit LateBatches(Timestamp cut_ts) : cut_ts_(cut_ts) {}

  // A batch whose commits begin at `first` is being applied. `heard` is its writer's word, if any.
  void Add(Timestamp first, ClusterTime closed, Instant read_at, const HeardClock& heard);
  // When its clock said `now`, the leader had confirmed just the batches up to `confirmed`. Since
  // its last word, only those in `late` had taken over kLongestUnderWay.
  void HearLeader(ClusterTime now, Timestamp confirmed, const std::vector<LateConfirmation>& late);
  // No more word will come, so what may have been late is in doubt until the calendar covers it.
  void EndEpoch();
  // Drops what the calendar covers.
  void Forget(Timestamp dated_ts);

  // As Calendar::InEffectAt. Unset while that is in doubt, which a later batch will end.
  std::optional<Timestamp> InEffectAt(Timestamp ts, Timestamp dated_ts) const;
  // Null if the batch that was closed at `closed` has no entry.
  const Entry* Find(Timestamp closed) const;
  const std::vector<Entry>& entries() const { return entries_; }

 private:
  Timestamp cut_ts_;
  Timestamp confirmed_;
  std::vector<Entry> entries_;  // Oldest first. One that is known to have been prompt is dropped.
};

}  // namespace varve
