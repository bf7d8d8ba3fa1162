#pragma once

#include <vector>

#include "time/evidence/timeline.h"

namespace varve {

struct NodeClock {
  Lead lead;  // Of its wall clock over the cluster's.
  // The upper bound rests on its having heard the cluster's clock say this.
  Timestamp heard_ts;
};

// The wall clocks of the live nodes, as their leader knows them.
class Witnesses {
 public:
  virtual ~Witnesses() = default;

  // False early in an epoch, while nodes are still finding the new leader.
  virtual bool settled() const = 0;
  // Each node's, this one's first. The cluster's clock says `now`.
  virtual std::vector<NodeClock> clocks(Timestamp now) const = 0;
};

}  // namespace varve
