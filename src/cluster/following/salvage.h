#pragma once

#include "base/task.h"
#include "cluster/context/context.h"
#include "store/filler.h"

namespace varve {

// What a candidate deletes when the store has no room for its campaign (G4). That is filler, and
// all that the newest root's checkpoint has made needless, which a leader keeps a while for slow
// nodes.
class Salvage {
 public:
  explicit Salvage(NodeContext& node)
      : node_(node), filler_(*node.shared.environment.storage.store) {}

  // Call at the tail of the log. It waits only for the filler, since the node must go on following.
  Task<> MakeRoom();

  // In a full store, leaders that die young collect nothing, and in the end leave no room for a
  // record. So a winner that lacked room writes a root, and collects by it before it leads.
  // `last_batch` is what the tailer gave just before the win.
  Task<Status> OnWon(Slot last_batch);

 private:
  Task<> CollectAndRest();
  Task<Status> CollectByNewestRoot();
  Future<Status> CollectBy(CheckpointPtr checkpoint) const;

  NodeContext& node_;
  Filler filler_;
  std::optional<Slot> lacked_room_after_;  // The last batch in the log then.
  TaskScope tasks_;
};

}  // namespace varve
