#pragma once

#include <algorithm>
#include <deque>

#include "base/hooks.h"
#include "log/record.h"
#include "time/evidence/timeline.h"

namespace varve {

// The lease that the writer of the log may hold, as a reader of its records knows it (F2). A lease
// runs from an earlier record than the one that states it, so a record that the store delays adds
// nothing to a candidate's wait.
class Lease {
 public:
  // Takes every record, in the order read, whether or not it is confirmed.
  void OnRecord(const Record& record, Instant read_at) {
    // The writer of a start has done the waiting.
    if (record.start() != nullptr || record.handover || PLANTED_BUG("started_within_lease")) {
      return terms_.clear();
    }
    const Slot slot = record.position.slot;
    OnConfirmed(PLANTED_BUG("shortened_lease_understated") ? slot : record.confirmed);
    const Instant from = terms_.empty() ? read_at : terms_.front().read_at;
    terms_.push_back({slot, read_at, from + record.lease + record.lease / kDriftDivisor});
  }

  // The lease of a confirmed record has replaced those before it.
  void OnConfirmed(Slot slot) {
    std::erase_if(terms_, [slot](const Term& term) { return term.slot < slot; });
  }

  // By then the writer holds no lease from the records that have been read.
  Instant over_at() const {
    return terms_.empty() ? kLongAgo : std::ranges::max(terms_, {}, &Term::end).end;
  }

 private:
  struct Term {
    Slot slot;
    Instant read_at;
    Instant end;
  };

  std::deque<Term> terms_;
};

}  // namespace varve
