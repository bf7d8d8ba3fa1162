#include "cluster/leading/prover.h"

#include <algorithm>

#include "base/counter.h"
#include "base/hooks.h"

namespace varve {
namespace {

Counter lead_checks("lead_checks", "Gets by which this node has made sure that it still leads");

// The next record gives the proof meanwhile.
constexpr Duration kGetPatience = 1s;

}  // namespace

Prover::Prover(NodeContext& node, const Sequencer& sequencer, std::function<void()> on_proof)
    : node_(node), sequencer_(sequencer), on_proof_(std::move(on_proof)) {
  tasks_.Spawn(Run());
}

Task<> Prover::Run() {
  ProbeDemand& demand = node_.shared.probe_demand;
  ViewCell& views = node_.shared.views;
  for (Instant arrived = kLongAgo;;) {
    arrived = std::max(arrived, demand.Take());
    const uint64_t seen = views.version();
    const Freshness freshness = views.Load()->freshness;
    const Instant now = Now();
    if (arrived == kLongAgo || arrived < freshness.proved_at) {
      co_await demand.signal().WaitUntil(Instant::max());
    } else if (now <= arrived) {
      co_await SleepUntil(arrived + 1ns);
    } else if (now < freshness.lease_until && sequencer_.idle() && co_await FindNextSlotEmpty() &&
               !sequencer_.hides_lost_time()) {
      REACHED("prover.next_slot_empty");
      node_.replica.freshness().Prove(now, node_.replica.view().leader_has_written);
      node_.replica.Publish();
      on_proof_();
    } else {
      co_await views.Changed(seen);
    }
  }
}

// With every record confirmed, a successor's fence can be in no other slot. It is never deleted
// (L3), so the floor need not be checked as in L5.
Task<bool> Prover::FindNextSlotEmpty() const {
  lead_checks.Add();
  const LogPosition next{node_.replica.view().leadership->epoch, node_.replica.applied_slot() + 1};
  const Result<Bytes> found =
      co_await node_.shared.environment.storage.store
          ->Get(RecordName(next), {.lane = Lane::kLog, .size = 1, .dated = true})
          .OrAt(Now() + kGetPatience, TimedOut());
  co_return found.Is(ErrorCode::kNotFound) || PLANTED_BUG("fence_taken_for_proof");
}

}  // namespace varve
