#include "cluster/replica/proofs.h"

#include <algorithm>

#include "base/hooks.h"

namespace varve {

void Proofs::Add(const Proof& proof) {
  std::deque<Proof>& queue = waiting_[static_cast<size_t>(proof.source)];
  // The oldest always stays, or a node whose records come late would never live to use one.
  if (queue.size() >= std::max<size_t>(most_waiting_, 2)) queue.pop_back();
  queue.push_back(proof);
}

bool Proofs::Credit(Slot applied, Timestamp applied_ts, Freshness& freshness) {
  bool changed = false;
  const auto credit = [&](const Proof& proof) {
    if (proof.slot > applied && !PLANTED_BUG("proof_credited_before_its_slot")) return false;
    if (proof.ts > applied_ts && !PLANTED_BUG("proof_leaves_out_held_batches")) return false;
    changed |= freshness.Credit(proof);
    return true;
  };
  for (std::deque<Proof>& queue : waiting_) std::erase_if(queue, credit);
  return changed;
}

}  // namespace varve
