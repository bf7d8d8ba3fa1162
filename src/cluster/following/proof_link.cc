#include "cluster/following/proof_link.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/counter.h"
#include "base/hooks.h"

namespace varve {
namespace {

Counter proofs_asked("proofs_asked", "Times this node has asked its leader for a proof for reads");

}  // namespace

ProofLink::ProofLink(NodeContext& node, std::string address, std::function<void()> on_behind)
    : node_(node),
      tuning_(node.shared.tuning),
      epoch_(node.replica.view().leadership->epoch),
      on_behind_(std::move(on_behind)) {
  tasks_.Spawn(DialLoop(std::move(address)));
}

Task<> ProofLink::DialLoop(std::string address) {
  const Backoff first_pauses(2ms, tuning_.upstream.longest_redial_pause);
  for (Backoff backoff = first_pauses;; co_await backoff.Wait()) {
    heard_at_ = Now();
    link_ = node_.shared.environment.transport->Dial(address, PeerService::kProof);
    link_->Start({.on_message = [this](const Bytes& message) { OnMessage(message); },
                  .on_close = [this] { Break(); },
                  .on_opening = [this] { heard_at_ = Now(); }});
    asking_.Spawn(AskForReads());
    // These questions show that the link lives, and keep the lag low when probes are late.
    while (link_ && Now() < heard_at_ + tuning_.upstream.silence_limit) {
      Ask(/*for_read=*/false);
      co_await broken_.WaitUntil(Now() + tuning_.probes.idle_interval);
    }
    Break();
    if (std::exchange(answered_, false)) backoff = first_pauses;
  }
}

Task<> ProofLink::AskForReads() {
  ProofDemand& demand = node_.shared.proof_demand;
  open_since_.reset();
  for (asked_at_ = node_.shared.views.Load()->freshness.proved_at;;) {
    co_await demand.Beyond(asked_at_);
    const Instant after_arrival = std::min(demand.newest(), Now()) + 1ns;
    const auto due = [&] { return std::max(after_arrival, asked_at_ + Spacing()); };
    while (Now() < due()) co_await caught_up_.WaitUntil(due());
    asked_at_ = Now();
    open_since_ = open_since_.value_or(asked_at_);
    proofs_asked.Add();
    Ask(/*for_read=*/true);
  }
}

Duration ProofLink::Spacing() const {
  if (!open_since_) return least_spacing_;
  return std::max({least_spacing_, tuning_.proofs.overlap_spacing,
                   Elapsed(*open_since_, asked_at_) / tuning_.proofs.open_questions});
}

void ProofLink::Ask(bool for_read) {
  link_->Send(Encode(ProofQuestion{epoch_, Now().time_since_epoch().count(), for_read}));
}

void ProofLink::OnMessage(const Bytes& message) {
  const Result<ProofAnswer> answer = DecodeProofAnswer(message);
  heard_at_ = Now();
  if (!answer.ok() || answer->tag > heard_at_.time_since_epoch().count()) {
    spdlog::warn("the leader sent a damaged proof");
    return Break();
  }
  answered_ = true;
  least_spacing_ = answer->spacing;
  if (answer->awaits_date) node_.shared.NoteReadsAwaitDate();
  if (!answer->tag) return;
  const Instant moment{Instant::duration(*answer->tag)};
  if (moment >= asked_at_) {
    open_since_.reset();
    caught_up_.Notify();
  } else if (open_since_) {
    open_since_ = std::max(*open_since_, moment);
  }
  confirmed_ = answer->confirmed;
  confirmed_ts_ = answer->confirmed_ts;
  node_.replica.Prove(
      {Proof::Source::kLeader, moment, confirmed_, answer->store_date, confirmed_ts_});
  if (behind()) on_behind_();
}

void ProofLink::Break() {
  link_.reset();
  asking_.Cancel();
  broken_.Notify();
}

}  // namespace varve
