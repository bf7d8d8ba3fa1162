#pragma once

#include <memory>

#include "base/async.h"
#include "cluster/context/context.h"
#include "cluster/leading/gate.h"
#include "sequencer/sequencer.h"

namespace varve {

// Proves that this node still leads. It makes the looks that follow records, and has a ProofDesk,
// on another thread, make those that reads need.
class Prover {
 public:
  Prover(NodeContext& node, Sequencer& sequencer);
  ~Prover() { ended_.Set({}); }

  // As LookAtGate.
  Task<Status> Look();

 private:
  Task<> RunDesk();

  NodeContext& node_;
  Sequencer& sequencer_;
  const std::shared_ptr<Gate> gate_;
  Instant frozen_at_ = Now();  // The sequencer knows of any long freeze before this.
  Promise<Done> ended_;
  TaskScope tasks_;
};

}  // namespace varve
