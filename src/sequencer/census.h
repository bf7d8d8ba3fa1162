#pragma once

#include <string>

#include "base/format.h"
#include "base/result.h"
#include "base/types.h"
#include "layers/holds.h"
#include "time/readings/witnesses.h"

namespace varve {

// What the leader knows about the live nodes, itself included. Safety never rests on it.
class Census : public Witnesses {
 public:
  // The oldest checkpoint and ticket that any node still holds.
  virtual Holds holds() const = 0;
  // The named node if it may lead, or for an empty name any other node that may. Fails with
  // kNoLeader if there is none so far, but the census is not settled.
  virtual Result<std::string> ChooseSuccessor(const std::string& name) const = 0;
  // Fails with kInvalid, naming a node, if one that was lately heard from cannot read this format.
  // Otherwise fails with kNoLeader if the census is not settled.
  virtual Status CheckAllRead(FormatNumber format) const = 0;
};

}  // namespace varve
