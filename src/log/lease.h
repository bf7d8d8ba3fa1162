#pragma once

#include <algorithm>
#include <deque>

#include "base/hooks.h"
#include "layers/timeline.h"
#include "log/deputation.h"
#include "log/record.h"

namespace varve {

// The lease that the writer of the log may hold, as a reader of its records knows it (F2). A lease
// runs from an earlier record than the one that states it, so a record that the store delays adds
// nothing to a candidate's wait. A panel that was passed over without being ended counts as holding
// one too (D5).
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

  // Takes every record too, with the panel that the one before it names.
  void WatchPanel(const std::optional<Panel>& before, const Record& record, Instant read_at) {
    const EpochStart* start = record.start();
    if (start == nullptr && record.handover) return;
    const bool passes_over = start != nullptr && start->leadership.name.empty() && before &&
                             before->lapses_after && record.ended_panel != before->id;
    panel_lapses_at_ = passes_over ? std::optional(read_at + kTimeToOutwait) : std::nullopt;
  }

  // The lease of a confirmed record has replaced those before it.
  void OnConfirmed(Slot slot) {
    std::erase_if(terms_, [slot](const Term& term) { return term.slot < slot; });
  }

  // By then the writer holds no lease from the records that have been read.
  Instant over_at() const {
    if (panel_lapses_at_) return *panel_lapses_at_;
    return terms_.empty() ? kLongAgo : std::ranges::max(terms_, {}, &Term::end).end;
  }

  // Whether such a panel has had no successor yet, and so may still be serving reads.
  bool left_to_panel() const { return panel_lapses_at_.has_value(); }

 private:
  struct Term {
    Slot slot;
    Instant read_at;
    Instant end;
  };

  std::deque<Term> terms_;
  std::optional<Instant> panel_lapses_at_;
};

}  // namespace varve
