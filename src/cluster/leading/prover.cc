#include "cluster/leading/prover.h"

#include "cluster/leading/proof_desk.h"

namespace varve {
namespace {

Task<Done> ServeUntil(Promise<Done> ended, NodeShared& shared, std::shared_ptr<Gate> gate,
                      Promise<Error> deposed) {
  const ProofDesk desk(shared, *gate, std::move(deposed));
  co_return co_await ended.future();
}

}  // namespace

Prover::Prover(NodeContext& node, Sequencer& sequencer)
    : node_(node),
      sequencer_(sequencer),
      gate_(std::make_shared<Gate>(node.shared, node.replica.view().leadership->epoch)) {
  tasks_.Spawn(RunDesk());
}

Task<> Prover::RunDesk() {
  const Promise<Error> deposed;
  std::ignore = RunOn(*node_.shared.environment.proofs,
                      std::bind_front(ServeUntil, ended_, std::ref(node_.shared), gate_, deposed));
  sequencer_.OnDeposed(co_await deposed.future());
}

Task<Status> Prover::Look() {
  const Instant sent_at = Now();
  CO_RETURN_IF_ERROR(co_await gate_->Look());
  Freezes& freezes = node_.shared.freezes;
  freezes.CheckHostClock();
  const Instant frozen_at = freezes.long_noticed_at();
  if (frozen_at > frozen_at_ && freezes.counted()) sequencer_.OnFrozen();
  frozen_at_ = std::max(frozen_at_, frozen_at);
  if (sequencer_.HasLoggedFreezes()) gate_->OnFreezesLogged(frozen_at_);
  node_.replica.ServeUntil(sent_at + sequencer_.ServingTime());
  node_.replica.Prove(
      {Proof::Source::kLeader, sent_at, node_.replica.applied_slot(), gate_->ProofDate()});
  co_return kOk;
}

}  // namespace varve
