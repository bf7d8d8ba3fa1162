#pragma once

#include <map>
#include <memory>
#include <string>

#include "cluster/context/context.h"
#include "cluster/leading/downstream.h"
#include "cluster/leading/due_writes.h"
#include "cluster/leading/part_orders.h"
#include "cluster/leading/prover.h"
#include "sequencer/checkpointer.h"
#include "sequencer/collector.h"
#include "sequencer/purger.h"
#include "sequencer/sequencer.h"

namespace varve {

// One epoch of leadership: the sequencer, checkpointer and collector, joined to the replica and the
// followers. Destroying it cancels them all, and leaves nothing for the node to reconcile.
class Leader : public Role {
 public:
  // The replica has just applied this node's start.
  explicit Leader(NodeContext& node);
  ~Leader() override;

  // Runs until the epoch is over, and says why it is.
  Task<std::string> Run() { return sequencer_.Run(); }

  void OnLayersChanged() override;
  void OnRetire() override;
  Stance OnGreeting(const Greeting& /*greeting*/) override {
    return {.lacks_room = reserve_.lacks_room()};
  }

 private:
  void OnConfirmed(const Confirmation& confirmation, ClusterTime closed, Instant closed_at);
  void OnHeld(const HeldBatch& batch, ClusterTime closed, Instant closed_at);
  // Call before and after a record or a batch is applied.
  void BeforeApplying(ClusterTime closed, Instant closed_at);
  void AfterApplying(ClusterTime closed, Instant closed_at);
  void TakeLease(const Confirmation& confirmation);
  void OnDeadline(Timestamp after, Instant arrived, Instant due, DeadlineKind kind);
  void OnFollowersForward(Forward forward);
  void OnForward(Forward forward);
  Task<> YieldToComplaints();

  NodeContext& node_;
  const Epoch epoch_;
  bool established_ = false;
  // For each process that forwards commands, the last sequence taken, so that repeats are dropped
  // (W4).
  std::map<uint64_t, uint64_t> sequences_;
  const std::shared_ptr<DueWrites> due_writes_ =
      std::make_shared<DueWrites>(*node_.shared.environment.storage.store);
  Downstream downstream_;
  Reserve reserve_;
  Sequencer sequencer_;
  Prover prover_{node_, sequencer_, due_writes_};
  Collector collector_;
  PartOrders part_orders_{node_.shared};
  Checkpointer checkpointer_;
  Purger purger_{node_.shared.views,
                 checkpointer_,
                 collector_,
                 *node_.shared.environment.compaction,
                 {.ask_for_cut = [this] { return sequencer_.AskForCut(); },
                  .unscrubbed = [this](CheckpointId id) { return downstream_.Unscrubbed(id); }}};
  TaskScope tasks_;
};

}  // namespace varve
