#pragma once

#include <functional>

#include "base/async.h"
#include "cluster/context/context.h"
#include "sequencer/sequencer.h"

namespace varve {

// Proves, with no clock, that this node still led after a read or a probe arrived (F11). Each
// confirmed record proves that. While none is on its way, this finds the next slot empty instead,
// which costs a get that all waiting reads share.
class Prover {
 public:
  // `on_proof` runs once the View shows a proof that came from a get.
  Prover(NodeContext& node, const Sequencer& sequencer, std::function<void()> on_proof);

 private:
  Task<> Run();
  Task<bool> FindNextSlotEmpty() const;

  NodeContext& node_;
  const Sequencer& sequencer_;
  std::function<void()> on_proof_;
  TaskScope tasks_;
};

}  // namespace varve
