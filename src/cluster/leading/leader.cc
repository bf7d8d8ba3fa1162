#include "cluster/leading/leader.h"

#include <algorithm>

#include "base/hooks.h"
#include "cluster/context/sharing.h"
#include "cluster/leading/succession.h"

namespace varve {
namespace {

RangeGoal GoalFor(const std::vector<Member>& members) {
  return AllKnowRanges(members) ? RangeGoal::For(DisksOf(members)) : RangeGoal::None();
}

bool MayHaveThawed(Freezes& freezes) {
  freezes.CheckHostClock();
  return !freezes.counted() || Now() < freezes.noticed_at() + LostTime::kMemory;
}

}  // namespace

Leader::Leader(NodeContext& node)
    : node_(node),
      epoch_(node.replica.view().leadership->epoch),
      downstream_(
          node, {.on_forward = [this](Forward forward) { OnFollowersForward(std::move(forward)); },
                 .write_soon = [this] { return sequencer_.WriteSoon(); },
                 .settled_until = [this](Instant now) { return prover_.SettledUntil(now); }}),
      reserve_(node.shared.views, downstream_, node.shared.tuning,
               *node.shared.environment.background, [this] { OnLayersChanged(); }),
      sequencer_(node.shared.environment.storage, *node.shared.environment.background,
                 node.shared.views, downstream_, reserve_, node.shared.tuning,
                 {epoch_, node.replica.applied_slot() + 1}, node.election_pace,
                 node.replica.tailer().last_latches(),
                 {.on_confirmed = std::bind_front(&Leader::OnConfirmed, this),
                  .on_held = std::bind_front(&Leader::OnHeld, this),
                  .on_handover =
                      [this] {
                        if (!PLANTED_BUG("lease_outlives_handover")) {
                          node_.replica.SetLeading(false);
                        }
                      },
                  .look_at_gate = std::bind_front(&Prover::Look, &prover_),
                  .name_panel = [this](Slot slot, bool last) { return prover_.OnSend(slot, last); },
                  .on_passed = std::bind_front(&Downstream::Preview, &downstream_),
                  .entrust = std::bind_front(&Prover::Entrust, &prover_),
                  .hold = std::bind_front(&Prover::Hold, &prover_),
                  .takes_leases = [this] { return node_.shared.freezes.counted(); },
                  .may_have_thawed = [this] { return MayHaveThawed(node_.shared.freezes); },
                  .has_deputies = [this] { return prover_.has_deputies(); },
                  .ask_deputies = [this] { return prover_.AskDeputies(); },
                  .on_not_afters_wait = [this](bool any) { due_writes_->SetAwaitingVerdict(any); },
                  .on_deadline = std::bind_front(&Leader::OnDeadline, this),
                  .poll_purge = std::bind_front(&Purger::Poll, &purger_)}),
      collector_({*node.shared.environment.storage.store, node.shared.environment.storage.cluster,
                  node.roots, node.replica.tailer().gate()},
                 downstream_, reserve_, *node.shared.environment.flush, epoch_,
                 node.shared.tuning.retire_patience),
      checkpointer_(node.shared.views,
                    {.flush = node.shared.environment.flush,
                     .compaction = node.shared.environment.compaction,
                     .compressors = node.shared.environment.compressors,
                     .delegate = part_orders_.delegate(),
                     .tuning = &node.shared.tuning,
                     .reserve = &reserve_,
                     .awaited_ts = [this] { return sequencer_.cut_asked_ts(); },
                     .range_goal = [this] { return GoalFor(node_.shared.recent_members()); },
                     .announce =
                         [this](const CheckpointPtr& checkpoint) {
                           node_.replica.Prepare(checkpoint);
                           sequencer_.Announce(checkpoint->manifest().ref);
                         },
                     .on_committed =
                         [this](CheckpointPtr checkpoint) {
                           collector_.Add(std::move(checkpoint), node_.replica.applied_slot());
                         },
                     .on_allowance = std::bind_front(&NodeShared::SetAllowance, &node.shared)}) {
  node_.replica.SetLeading(true);
  tasks_.Spawn(YieldToComplaints());
}

Leader::~Leader() {
  // Records that are still in flight may land much later, but were stamped by now.
  if (const View& view = node_.replica.view(); view.heard.epoch == epoch_) {
    const Instant now = Now();
    node_.replica.SetClock(epoch_, view.EstimateTime(now), now);
  }
  node_.forwarder.Disconnect();
  if (!PLANTED_BUG("lease_outlives_handover")) node_.replica.SetLeading(false);
}

void Leader::OnLayersChanged() {
  checkpointer_.Wake();
  sequencer_.OnLayersChanged();
}

void Leader::OnRetire() {
  const Result<std::string> successor = downstream_.ChooseSuccessor("");
  sequencer_.HandOver({successor.ok() ? *successor : ""});
}

void Leader::TakeLease(const Confirmation& confirmation) {
  // It replaces the lease before it, even a longer one (F1).
  if (node_.replica.view().leading) {
    const Instant from = confirmation.lease_from;
    node_.replica.SetPromise(
        {from, std::min(from + confirmation.record.lease, due_writes_->first_due())});
  }
}

void Leader::OnDeadline(Timestamp after, Instant arrived, Instant due, DeadlineKind kind) {
  due_writes_->Add(after, arrived, due, kind);
  if (const Freshness::Promise lease = node_.replica.view().freshness.promise; due < lease.until) {
    node_.replica.SetPromise({lease.since, due});
    node_.replica.Publish();
  }
}

void Leader::BeforeApplying(ClusterTime closed, Instant closed_at) {
  node_.replica.SetClock(epoch_, closed, closed_at);
  node_.forwarder.gate().SetPushDelay(downstream_.PushDelay());
  // Fetching large values from peers would lengthen the queue that followers' writes and probes are
  // in.
  if (downstream_.Queues()) node_.shared.environment.storage.cache->SparePeerLinks();
  // A first reference may count as a freeze, which must come before clients see the node ready.
  Freezes& freezes = node_.shared.freezes;
  if (!freezes.has_reference()) freezes.SetReference(closed, closed_at);
}

void Leader::AfterApplying(ClusterTime closed, Instant closed_at) {
  node_.shared.freezes.SetReference(closed, closed_at);
  due_writes_->OnApplied(node_.replica.view().applied_ts(), node_.replica.view().last_batch.slot);
}

void Leader::OnHeld(const HeldBatch& batch, ClusterTime closed, Instant closed_at) {
  BeforeApplying(closed, closed_at);
  const Status applied = node_.replica.OfferHeld(batch);
  INVARIANT(applied.ok() && node_.replica.view().applied_ts() == batch.closed,
            "a leader applies what its panel confirms");
  AfterApplying(closed, closed_at);
  downstream_.Push(batch);
}

void Leader::OnConfirmed(const Confirmation& confirmation, ClusterTime closed, Instant closed_at) {
  TakeLease(confirmation);
  BeforeApplying(closed, closed_at);
  node_.replica.tailer().Offer(confirmation.record);
  INVARIANT_EQ(node_.replica.applied_slot(), confirmation.record.position.slot,
               "a leader applies what it confirms");
  AfterApplying(closed, closed_at);
  prover_.OnConfirmed(confirmation.record.position.slot);
  downstream_.Push(confirmation);
  if (!std::exchange(established_, true)) {
    node_.forwarder.Connect([this](Forward forward) { OnForward(std::move(forward)); },
                            WriteGate::Route::kLocal);
  }
}

void Leader::OnFollowersForward(Forward forward) {
  size_t bytes = 0;
  for (const Proposal& proposal : forward.proposals) bytes += proposal.bytes();
  // With exactly the average, the leader would be under it whenever a queue of pushes drains.
  const size_t share = (bytes + bytes / 4) / downstream_.links();
  OnForward(std::move(forward));
  node_.forwarder.gate().AddShare(share);
}

void Leader::OnForward(Forward forward) {
  if (forward.epoch != epoch_ && !PLANTED_BUG("forward_crosses_epochs")) return;
  for (Proposal& proposal : forward.proposals) {
    uint64_t& last = sequences_[proposal.id.origin];
    if (proposal.id.sequence <= last && !PLANTED_BUG("forward_applied_twice")) {
      REACHED("leader.forward_repeated");
      continue;
    }
    last = proposal.id.sequence;
    sequencer_.Propose(std::move(proposal));
  }
}

Task<> Leader::YieldToComplaints() {
  sequencer_.HandOver(co_await AwaitBetterLeader(node_, downstream_));
}

}  // namespace varve
