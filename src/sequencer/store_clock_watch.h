#pragma once

#include <optional>

#include "sequencer/census.h"
#include "store/store.h"

namespace varve {

// The store's clock, as a witness against the leader's (F9). It is often the only one that shares
// neither a source of time nor a hypervisor with the nodes.
class StoreClockWatch {
 public:
  // The store has given its date since `asked_at`.
  StoreClockWatch(const Store& store, Instant asked_at);

  // Call when it has done so again.
  void OnReply(Instant asked_at);

  // Goes on from an earlier leader's watch, by which the store's clock can now say `latest` at
  // most.
  void Inherit(Timestamp latest);
  // The latest that the store's clock can say, unless there was a loss. Unset if it gives no date.
  std::optional<Timestamp> Bound() const;

  // Whether the store's clock has run further than this machine's monotonic one allows: either it
  // was stepped, or the machine was frozen. That holds until ForgetLoss.
  bool ShowsLoss() const;
  void ForgetLoss();

  // How far the store's clock is ahead of one that says `now`. Unset if it gives no date.
  std::optional<ClockLead> Lead(Timestamp now) const;

 private:
  Timestamp Latest() const;

  const Store& store_;
  std::optional<Timestamp> latest_;
  Instant latest_at_;
};

}  // namespace varve
