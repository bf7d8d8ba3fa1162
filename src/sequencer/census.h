#pragma once

#include <string>
#include <vector>

#include "base/format.h"
#include "base/result.h"
#include "base/types.h"
#include "layers/holds.h"
#include "layers/timeline.h"

namespace varve {

struct NodeClock {
  Lead lead;  // Of its wall clock over the cluster's.
  // The upper bound rests on its having heard the cluster's clock say this.
  Timestamp heard_ts;
};

// What the leader knows about the live nodes, itself included. Safety never rests on it.
class Census {
 public:
  virtual ~Census() = default;

  // False early in an epoch, while nodes are still finding the new leader.
  virtual bool settled() const = 0;
  // The oldest checkpoint and ticket that any node still holds.
  virtual Holds holds() const = 0;
  // Each node's, this one's first. The cluster's clock says `now`.
  virtual std::vector<NodeClock> clocks(Timestamp now) const = 0;
  // The named node if it may lead, or for an empty name any other node that may. Fails with
  // kNoLeader if there is none so far, but the census is not settled.
  virtual Result<std::string> ChooseSuccessor(const std::string& name) const = 0;
  // Fails with kInvalid, naming a node, if one that was lately heard from cannot read this format.
  // Otherwise fails with kNoLeader if the census is not settled.
  virtual Status CheckAllRead(FormatNumber format) const = 0;
};

}  // namespace varve
