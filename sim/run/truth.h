#pragma once

#include <map>
#include <set>

#include "sim/cluster/oracle.h"
#include "sim/run/history.h"

namespace varve::sim {

// What really committed in a run, and what that implies about any moment of it.
class Truth {
 public:
  // The markers must have been read.
  explicit Truth(const History& history);

  const Oracle& oracle() const { return oracle_; }

  // The newest timestamp that any client had been given before `when`.
  Timestamp NewestAnswer(WorldTime when) const;
  // The newest commit that those answers covered. Whatever begins at `when` must see it.
  Timestamp LowerBound(WorldTime when) const;
  // The same, of the moments at which keys expired.
  Timestamp NewestExpirySeen(WorldTime when) const;
  // Whatever ends at `when` cannot have seen a commit above this.
  Timestamp UpperBound(WorldTime when) const;
  // One timestamp for each state from `first` to `last`.
  std::vector<Timestamp> States(Timestamp first, Timestamp last) const;
  // The same, with those on either side of each expiry.
  std::vector<Timestamp> StatesAndExpiries(Timestamp first, Timestamp last) const;
  // The last moment at which the cluster's clock is known not to have passed `ts`.
  std::optional<WorldTime> LastMomentAtOrBefore(Timestamp ts) const;
  // When a client was first given a timestamp that covers a commit after `ts`.
  std::optional<WorldTime> FirstSightAfter(Timestamp ts) const;
  // Whether a LATEST read that was sent after `when` lacked a change of rows up to `ts`.
  bool LatestLacked(Timestamp ts, WorldTime when) const;

 private:
  Oracle oracle_;
  // When each was first sent.
  std::map<Timestamp, WorldTime> commits_;
  std::set<Timestamp> changes_;  // Those that wrote a row.
  std::set<Timestamp> expiries_;
  // The greatest timestamp answered up to each moment.
  std::map<WorldTime, Timestamp> answered_;
  // The least timestamp of a commit first sent from each moment on.
  std::map<WorldTime, Timestamp> unsent_;
  // The least timestamp of a LATEST read that was sent from each moment on.
  std::map<WorldTime, Timestamp> latest_;
};

}  // namespace varve::sim
