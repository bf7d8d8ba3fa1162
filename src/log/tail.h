#pragma once

#include <algorithm>
#include <optional>

#include "log/lease.h"
#include "log/record.h"

namespace varve {

// What a reader has seen at the end of the log. Elections are timed by it.
struct Tail {
  void OnRecord(const Record& record, Instant now) {
    const int64_t number = record.position.epoch.number;
    // A late record of a deposed leader is no step of the campaign that deposed it.
    if (number >= last_claim) {
      if (number != last_writer) {
        gap = {};
      } else if (record.confirmed >= gap.next || Elapsed(moved_at, now) > gap.length) {
        gap = {moved_at, Elapsed(moved_at, now), record.position.slot};
      }
      moved_at = now;
    }
    last_claim = std::max(last_claim, number);
    last_start = number;
    lease.OnRecord(record, now);
    if (const auto* start = record.start()) {
      if (start->leadership.name.empty()) {
        last_takeover = number;
        takeover_site.reset();
      }
      return;
    }
    if (number == last_takeover) takeover_site = SiteInVacancy(record);
    last_writer = number;
    handover = record.handover;
  }

  // The leader of this number's epoch has confirmed a batch by its panel. The log has not moved, so
  // a leader that alone has lost the store is replaced as any other is.
  void OnHeldBatch(int64_t number, Instant now) {
    if (number == last_claim) confirmed_at = now;
  }

  // The number may fall, if a power cut has taken a claim that was never synced.
  void OnLastClaim(int64_t number, Instant now) {
    if (number > last_claim) moved_at = now;
    last_claim = number;
  }

  // How many numbers have been claimed since a leader last wrote.
  int64_t campaigns() const { return last_claim - last_writer; }
  // Whether the last writer has neither handed over nor been deposed.
  bool has_leader() const { return campaigns() == 0 && last_writer > 0 && !handover; }

  // When a record, held batch, claim or start was last seen for the first time.
  Instant moved_at = kLongAgo;
  // When a record was last found to be confirmed, which takes a writer that has outlived it.
  Instant confirmed_at = kLongAgo;
  // The longest wait for a record that no later one confirms.
  struct {
    Instant began;
    Duration length{};
    Slot next;
  } gap;
  // The numbers of epochs.
  int64_t last_writer = 0;
  int64_t last_start = 0;
  int64_t last_claim = 0;
  int64_t last_takeover = 0;          // `varve takeover` starts an epoch that names no leader.
  std::optional<Site> takeover_site;  // Unset if release 0.4.0 or earlier made that takeover.
  std::optional<Successor> handover;
  Lease lease;
};

}  // namespace varve
