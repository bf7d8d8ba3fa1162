#pragma once

#include <algorithm>
#include <deque>

#include "base/hooks.h"
#include "log/record.h"

namespace varve {

// Two nodes' monotonic clocks may differ in rate by up to one part in this many (F2).
inline constexpr int kDriftDivisor = 20;

// The lease that the writer of the log may hold, as a reader of its records knows it (F2).
class Lease {
 public:
  // Takes every record, in the order read, whether or not it is confirmed.
  void OnRecord(const Record& record, Instant read_at) {
    if (record.start() != nullptr) return;
    if (record.handover || PLANTED_BUG("started_within_lease")) return terms_.clear();
    OnConfirmed(PLANTED_BUG("shortened_lease_understated") ? record.position.slot
                                                           : record.confirmed);
    terms_.push_back({record.position.slot, read_at + record.lease + record.lease / kDriftDivisor});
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
    Instant end;
  };

  std::deque<Term> terms_;
};

}  // namespace varve
