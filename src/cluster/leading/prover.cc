#include "cluster/leading/prover.h"

#include <algorithm>

#include "base/counter.h"
#include "base/hooks.h"
#include "log/epochs.h"

namespace varve {
namespace {

Counter lead_checks("lead_checks",
                    "Requests by which this node has made sure, for reads, that it still leads");

// Looks are spread evenly, so that a read waits little longer than one takes.
constexpr int kOverlappingLooks = 4;
// Each proof wakes every serving thread, and costs a message to each follower.
constexpr Duration kLeastSpacing = 100us;
constexpr Duration kMostSpacing = 50ms;
// A look that has not proved anything by then has failed, or is stuck.
constexpr Duration kLookPatience = 100ms;

}  // namespace

Prover::Prover(NodeContext& node, Sequencer& sequencer, std::function<void()> on_proof)
    : node_(node),
      sequencer_(sequencer),
      epoch_(node.replica.view().leadership->epoch),
      on_proof_(std::move(on_proof)) {
  tasks_.Spawn(ServeReads());
}

Task<Status> Prover::Look() {
  const Storage& storage = node_.shared.environment.storage;
  const Instant sent_at = sent_at_ = Now();
  const bool at_door = sent_at > door_seen_at_ + node_.replica.view().state->settings.lease / 2;
  const auto look = at_door ? LookAtGateAndDoor : LookAtGate;
  const Status open = co_await look(*storage.store, storage.cluster, epoch_);
  if (at_door && open.ok()) door_seen_at_ = std::max(door_seen_at_, sent_at);
  if (open.ok() || PLANTED_BUG("closed_gate_taken_for_proof")) {
    Freezes& freezes = node_.shared.freezes;
    freezes.CheckHostClock();
    const Instant frozen_at = freezes.long_noticed_at();
    if (std::exchange(frozen_at_, frozen_at) < frozen_at && freezes.counted()) {
      sequencer_.OnFrozen();
    }
    look_time_ = Elapsed(sent_at, Now());
    node_.replica.ServeUntil(sent_at + sequencer_.ServingTime());
    node_.replica.Prove(
        {Proof::Source::kLeader, sent_at, node_.replica.applied_slot(), sequencer_.ProofDate()});
    on_proof_();
  }
  co_return open;
}

Task<> Prover::ServeReads() {
  ProbeDemand& demand = node_.shared.probe_demand;
  for (Instant arrived = kLongAgo;;) {
    arrived = std::max(arrived, demand.Take());
    const Duration spacing =
        std::clamp(look_time_ / kOverlappingLooks, kLeastSpacing, kMostSpacing);
    Instant due = arrived < sent_at_ ? sent_at_ + std::max(kLookPatience, 2 * look_time_)
                                     : std::max(sent_at_ + spacing, arrived + 1ns);
    if (arrived == kLongAgo || arrived < node_.shared.views.Load()->freshness.proved_at ||
        looks_for_reads_ >= 2 * kOverlappingLooks) {
      due = Instant::max();
    }
    if (Now() < due) {
      co_await demand.signal().WaitUntil(due);
    } else {
      tasks_.Spawn(LookForReads());
    }
  }
}

Task<> Prover::LookForReads() {
  REACHED("prover.looked_for_reads");
  lead_checks.Add();
  ++looks_for_reads_;
  const Status open = co_await Look();
  --looks_for_reads_;
  if (open.Is(ErrorCode::kExists)) sequencer_.OnDeposed(open.error());
  node_.shared.probe_demand.signal().Notify();
}

}  // namespace varve
