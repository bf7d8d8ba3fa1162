#include "cluster/leading/prover.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/hooks.h"
#include "cluster/leading/proof_desk.h"

namespace varve {
namespace {

// A leader with deputies looks this often, even if it can write no record.
constexpr Duration kDeputiesInterval = 50ms;
constexpr Duration kWarningInterval = 10s;

Task<Done> ServeUntil(Promise<Done> ended, NodeShared& shared, std::shared_ptr<Gate> gate,
                      std::shared_ptr<DueWrites> due_writes, Promise<Error> deposed) {
  ProofDesk desk(shared, *gate, *due_writes, std::move(deposed));
  {
    Transport& transport = *shared.environment.transport;
    transport.OnAccept(PeerService::kProof, std::bind_front(&ProofDesk::Accept, &desk));
    const absl::Cleanup stop = [&] { transport.OnAccept(PeerService::kProof, nullptr); };
    co_await ended.future();
  }
  PAUSE_POINT("proofs.desk_outlives_its_leader");
  co_return Done{};
}

}  // namespace

Prover::Prover(NodeContext& node, Sequencer& sequencer, std::shared_ptr<DueWrites> due_writes)
    : node_(node),
      sequencer_(sequencer),
      gate_(std::make_shared<Gate>(node.shared, node.replica.tailer().gate())),
      due_writes_(std::move(due_writes)) {
  tasks_.Spawn(RunDesk());
}

Prover::~Prover() {
  ended_.Set({});
  if (deputies_ended_) deputies_ended_->Set({});
}

// Vouches keep a leader answering until the moment of its dismissal, and so for a lease after it.
Instant Prover::SettledUntil(Instant now) const {
  const Instant settled = due_writes_->SettledUntil(now);
  return node_.replica.view().panel ? std::min(settled, open_at_) : settled;
}

void Prover::OnConfirmed(Slot slot) {
  gate_->deputies().OnConfirmed(slot);
  if (!deputies_ended_ && node_.replica.view().state->settings.deputies > 0) {
    tasks_.Spawn(RunDeputies(deputies_ended_.emplace()));
  }
}

Future<bool> Prover::Hold(PanelId panel, Slot confirmed, std::vector<SeatEntry> entries) {
  const Promise<bool> held;
  node_.shared.environment.proofs->Post(
      [gate = gate_, panel, confirmed, entries = std::move(entries), held]() mutable {
        gate->deputies().Hold(panel, confirmed, std::move(entries), held);
      });
  return held.future();
}

// The looks show which deputy is gone, and keep this leader answering while the store has stalled.
Task<> Prover::RunDeputies(Promise<Done> ended) {
  std::ignore = RunOn(*node_.shared.environment.proofs,
                      [gate = gate_, ended] { return gate->deputies().RunUntil(ended); });
  for (;; co_await Sleep(kDeputiesInterval)) {
    // A candidate may dismiss the panel, and then find that the store takes no claim.
    if (!gate_->deputies().sitting() && !gate_->deputies().dismissed()) continue;
    const Status open =
        co_await Within(Now() + 4 * kDeputiesInterval, ProveBy(gate_->Look(), /*in_store=*/false));
    if (open.ok()) OnVouched();
    if (open.Is(ErrorCode::kExists)) sequencer_.OnDeposed(open.error());
  }
}

void Prover::OnVouched() {
  sequencer_.OnVouched();
  const View& view = node_.replica.view();
  if (!view.LogHasStalled(Now()) || Now() < warned_at_ + kWarningInterval) return;
  warned_at_ = Now();
  spdlog::warn(
      "the store has taken no record for {:.0f} s, so writes fail. Fresh reads go on for now",
      Elapsed(view.applied_by, Now()) / 1.0s);
}

Task<> Prover::RunDesk() {
  const Promise<Error> deposed;
  std::ignore = RunOn(
      *node_.shared.environment.proofs,
      std::bind_front(ServeUntil, ended_, std::ref(node_.shared), gate_, due_writes_, deposed));
  sequencer_.OnDeposed(co_await deposed.future());
}

Task<Status> Prover::ProveBy(Task<Status> look, bool in_store) {
  const Instant sent_at = Now();
  Freezes& freezes = node_.shared.freezes;
  const bool proves_reads = in_store || freezes.counted() || due_writes_->AllowsUndatedProof();
  CO_RETURN_IF_ERROR(co_await std::move(look));
  freezes.CheckHostClock();
  const Instant frozen_at = freezes.long_noticed_at();
  if (frozen_at > frozen_at_ && freezes.counted()) sequencer_.OnFrozen();
  frozen_at_ = std::max(frozen_at_, frozen_at);
  if (sequencer_.HasLoggedFreezes()) gate_->OnFreezesLogged(frozen_at_);
  open_at_ = std::max(open_at_, sent_at);
  node_.replica.ServeUntil(sent_at + sequencer_.ServingTime());
  if (proves_reads) {
    node_.replica.Prove(due_writes_->Limit(
        {Proof::Source::kLeader, sent_at, node_.replica.applied_slot(), gate_->ProofDate()}));
  }
  co_return kOk;
}

}  // namespace varve
