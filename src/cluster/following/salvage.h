#pragma once

#include "base/task.h"
#include "cluster/context/context.h"
#include "log/filler.h"

namespace varve {

// What a candidate deletes when the store has no room for its fence (G4). That is filler, and all
// that the newest root's checkpoint has made needless, which a leader keeps a while for slow nodes.
// It also writes a root for a later checkpoint that it has adopted, and collects by that.
class Salvage {
 public:
  explicit Salvage(NodeContext& node)
      : node_(node), filler_(*node.shared.environment.storage.store) {}

  // Call at the tail of the log. It waits only for the filler, since the node must go on following.
  Task<> MakeRoom();

 private:
  Task<> CollectAndRest();
  Task<Status> CollectGarbage();

  NodeContext& node_;
  Filler filler_;
  TaskScope tasks_;
};

}  // namespace varve
