#pragma once

#include <algorithm>
#include <list>

#include "base/types.h"

namespace varve {

// Tells a connection that slows down when its answers do from one that keeps sending regardless.
// The first fills its pipeline at once and then only replaces what is answered, so waiting is
// enough to slow it. The second goes deeper the longer it waits, and that surplus may be refused.
class PipelineDepth {
 public:
  using Place = std::list<Instant>::iterator;

  size_t size() const { return began_.size(); }
  // Whether the newest write is part of the surplus.
  bool surplus() const { return size() > chosen_; }

  Place Add(Instant now) {
    const auto place = began_.insert(began_.end(), now);
    if (now < began_.front() + kFillTime) {
      chosen_ = size() >= kBulkDepth ? SIZE_MAX : std::max(chosen_, size());
    }
    return place;
  }

  void Remove(Place place) {
    began_.erase(place);
    if (began_.empty()) chosen_ = 0;
  }

 private:
  static constexpr Duration kFillTime = 100ms;
  // A connection that fills this far is a bulk writer, which its socket will slow.
  static constexpr size_t kBulkDepth = 256;

  std::list<Instant> began_;  // Of the unanswered writes, oldest first.
  size_t chosen_ = 0;
};

}  // namespace varve
