#pragma once

#include <functional>

#include "base/async.h"
#include "cluster/context/context.h"
#include "sequencer/sequencer.h"

namespace varve {

// Makes all of a leader's looks at its gate. Each that finds it open proves, with no clock, that
// this node still led when the look was sent (F3). Reads share the looks that follow records, and
// cause more only if none has been sent since they arrived.
class Prover {
 public:
  // `on_proof` runs once the View shows a new proof.
  Prover(NodeContext& node, Sequencer& sequencer, std::function<void()> on_proof);

  // As LookAtGate.
  Task<Status> Look();

 private:
  Task<> ServeReads();
  Task<> LookForReads();

  NodeContext& node_;
  Sequencer& sequencer_;
  const Epoch epoch_;
  std::function<void()> on_proof_;
  Instant sent_at_ = kLongAgo;  // Of the newest look.
  Duration look_time_{};
  // A rival takes over only after a lease of silence, so few looks need ask for its door too.
  Instant door_seen_at_ = Now();
  int looks_for_reads_ = 0;    // Under way.
  Instant frozen_at_ = Now();  // The sequencer knows of any long freeze before this.
  TaskScope tasks_;
};

}  // namespace varve
