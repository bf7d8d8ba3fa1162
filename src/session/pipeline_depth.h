#pragma once

#include <algorithm>
#include <list>

#include "flow/write_tuning.h"

namespace varve {

// Tells a connection that slows down when its answers do from one that keeps sending regardless.
// The first fills its pipeline at once and then only replaces what is answered, so waiting is
// enough to slow it. The second goes deeper the longer it waits, and that surplus may be refused.
class ChosenDepth {
 public:
  explicit ChosenDepth(const PipelineTuning& tuning) : tuning_(tuning) {}

  // A request that came at `now` has made the pipeline this deep. `oldest` is when the first did.
  void OnRequest(Instant now, Instant oldest, size_t depth) {
    if (depth == 1) chosen_ = 0;
    if (now >= oldest + tuning_.fill_time) return;
    chosen_ = depth >= tuning_.bulk_depth ? SIZE_MAX : std::max(chosen_, depth);
  }

  bool IsSurplus(size_t depth) const { return depth > chosen_; }

 private:
  PipelineTuning tuning_;
  size_t chosen_ = 0;  // The depth that the client filled its pipeline to.
};

// A connection's unanswered writes.
class PipelineDepth {
 public:
  struct Write {
    Instant began;
    Instant awaited_until;  // After this the client has been told UNKNOWN, and may send its next.
  };
  using Place = std::list<Write>::iterator;

  explicit PipelineDepth(const PipelineTuning& tuning = {}) : chosen_(tuning) {}

  size_t size() const { return writes_.size(); }
  // Whether the newest write is part of the surplus.
  bool surplus() const { return chosen_.IsSurplus(size()); }

  Place Add(Instant now, Instant awaited_until) {
    const auto oldest = std::ranges::find_if(
        writes_, [now](const Write& write) { return now < write.awaited_until; });
    chosen_.OnRequest(now, oldest == writes_.end() ? now : oldest->began, size() + 1);
    return writes_.insert(writes_.end(), {now, awaited_until});
  }

  void Remove(Place place) { writes_.erase(place); }

 private:
  ChosenDepth chosen_;
  std::list<Write> writes_;  // Oldest first.
};

}  // namespace varve
