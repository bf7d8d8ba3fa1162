#pragma once

#include <algorithm>
#include <list>

#include "flow/write_tuning.h"

namespace varve {

// Tells a connection that slows down when its answers do from one that keeps sending regardless.
// The first fills its pipeline at once and then only replaces what is answered, so waiting is
// enough to slow it. The second goes deeper the longer it waits, and that surplus may be refused.
class PipelineDepth {
 public:
  struct Write {
    Instant began;
    Instant awaited_until;  // After this the client has been told UNKNOWN, and may send its next.
  };
  using Place = std::list<Write>::iterator;

  explicit PipelineDepth(const PipelineTuning& tuning = {}) : tuning_(tuning) {}

  size_t size() const { return writes_.size(); }
  // Whether the newest write is part of the surplus.
  bool surplus() const { return size() > chosen_; }

  Place Add(Instant now, Instant awaited_until) {
    const auto oldest = std::ranges::find_if(
        writes_, [now](const Write& write) { return now < write.awaited_until; });
    const bool filling = oldest == writes_.end() || now < oldest->began + tuning_.fill_time;
    const auto place = writes_.insert(writes_.end(), {now, awaited_until});
    if (filling) {
      chosen_ = size() >= tuning_.bulk_depth ? SIZE_MAX : std::max(chosen_, size());
    }
    return place;
  }

  void Remove(Place place) {
    writes_.erase(place);
    if (writes_.empty()) chosen_ = 0;
  }

 private:
  PipelineTuning tuning_;
  std::list<Write> writes_;  // The unanswered, oldest first.
  size_t chosen_ = 0;        // The depth that the client filled its pipeline to.
};

}  // namespace varve
