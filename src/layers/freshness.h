#pragma once

#include <span>

#include "base/types.h"

namespace varve {

// Every write that was acknowledged before `moment` is at or below `slot`, or else in a batch up to
// `ts` that a panel has confirmed.
struct Proof {
  enum class Source : uint8_t {
    kLeader,      // It found its gate open, or held a lease.
    kStore,       // The log ended there.
    kReply,       // A leader said so, but may have been deposed without knowing it.
    kGrowingLog,  // The log ended there, and a leader has written since.
  };

  Source source = {};
  Instant moment;
  Slot slot;
  Timestamp store_date;  // As the store gave it after `moment`. A reply has none.
  Timestamp ts;
};

// How far a View can be trusted to be current, on this process's monotonic clock. A read may use
// the View if it has a proof from after the read arrived (F3). Only its own methods change it.
struct Freshness {
  // A lease: a proof that is dated in the future. A freeze after `since` voids it (F10).
  struct Promise {
    Instant since = kLongAgo;
    Instant until = kLongAgo;
  };

  // The monotonic clock missed `lost` at some time before `noticed_at`.
  struct Freeze {
    Instant noticed_at;
    Duration lost{};
    // If the store's clock says this much, it ran through the freeze.
    Timestamp shown_by = Timestamp::Max();
  };

  Timestamp StoreDateAt(Instant moment) const;
  // Whether it rests on anything from before `moment`.
  bool Predates(Instant moment) const;

  // Takes a proof whose slot has been applied. False if that changes nothing.
  bool Credit(const Proof& proof);
  void Lease(Promise lease) { promise = lease; }
  void ServeUntil(Instant until);
  // Ends the lease, and the service as leader.
  void Resign();
  // Resigns, and makes each moment older by the freezes that were noticed after it (F10).
  void Age(std::span<const Freeze> freezes);
  void ForgetStoreDate() { store_date = {}; }

  // The View has every write that was acknowledged before this, by a leader's proof. For LATEST.
  Instant proved_at = kLongAgo;
  Promise promise;
  // The same, by a leader's proof or by the log in the store. For RECENT.
  Instant complete_at = kLongAgo;
  // The store's clock said no more than this then. It shows a freeze that the log lacks (F9).
  Timestamp store_date;

  // These three serve no read. They decide whether one that lacks a proof waits or is refused.

  // When the View was last current, by the unproved word of a leader.
  Instant vouched_at = kLongAgo;
  // The same, or by a log that went on growing. Lag runs from here (F4).
  Instant fresh_at = kLongAgo;
  // This node leads, and counts as in touch with the store until then.
  Instant serving_until = kLongAgo;
};

}  // namespace varve
