#pragma once

#include <memory>

#include "base/async.h"
#include "base/limits.h"
#include "cluster/context/context.h"
#include "cluster/leading/due_writes.h"
#include "cluster/leading/gate.h"
#include "sequencer/sequencer.h"

namespace varve {

// Proves that this node still leads. It makes the looks that follow records, and has a ProofDesk,
// on another thread, make those that reads need.
class Prover {
 public:
  Prover(NodeContext& node, Sequencer& sequencer, std::shared_ptr<DueWrites> due_writes);
  ~Prover();

  // As LookAtGate. Only the store confirms a record, since a takeover tells the deputies nothing.
  Task<Status> Look(Future<Done> marked) {
    return ProveBy(gate_->LookInStore(std::move(marked)), /*in_store=*/true);
  }

  // Whether a panel sits, and a look that it may answer in the store's place.
  bool has_deputies() const { return gate_->deputies().sitting(); }
  Task<Status> AskDeputies() { return Within(Now() + kRequestTimeout, gate_->Look()); }

  // What a reply to a follower may vouch for.
  Instant SettledUntil(Instant now) const;

  // As for Deputation.
  std::optional<Panel> OnSend(Slot slot, bool last) { return gate_->deputies().OnSend(slot, last); }
  void OnConfirmed(Slot slot);
  std::optional<PanelId> Entrust(Slot slot) { return gate_->deputies().Entrust(slot); }
  // As Deputies::Hold.
  Future<bool> Hold(PanelId panel, Slot confirmed, std::vector<SeatEntry> entries);

 private:
  // `look` has not begun.
  Task<Status> ProveBy(Task<Status> look, bool in_store);
  Task<> RunDesk();
  Task<> RunDeputies(Promise<Done> ended);
  void OnVouched();

  NodeContext& node_;
  Sequencer& sequencer_;
  const std::shared_ptr<Gate> gate_;
  const std::shared_ptr<DueWrites> due_writes_;
  Instant frozen_at_ = Now();  // The sequencer knows of any long freeze before this.
  Instant open_at_ = Now();    // When the newest look began that found the gate open.
  Instant warned_at_ = kLongAgo;
  Promise<Done> ended_;
  std::optional<Promise<Done>> deputies_ended_;  // Once the cluster has asked for some.
  TaskScope tasks_;
};

}  // namespace varve
