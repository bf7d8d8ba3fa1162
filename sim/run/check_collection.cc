#include <algorithm>

#include "sim/run/checks.h"

namespace varve::sim {
namespace {

// Several leaders may each have saved a manifest with this number.
WorldTime FirstSaved(const History& history, CheckpointId id) {
  WorldTime first = kForever;
  for (auto manifest = history.manifests.lower_bound(ManifestName({id, 0}));
       manifest != history.manifests.upper_bound(ManifestName({id, UINT64_MAX})); ++manifest) {
    first = std::min(first, manifest->second);
  }
  return first;
}

}  // namespace

void CheckCollection(History& history, const Plan& plan, const Excuses& excuses) {
  using enum Excuse;
  Duration patience = Duration::max();
  for (const NodeOptions& node : plan.nodes) {
    if (node.may_lead) patience = std::min(patience, node.tuning.retire_patience);
  }
  for (const auto& [holder, seen] : history.stranded) {
    const auto& [node, checkpoint] = holder;
    const WorldTime replaced = FirstSaved(history, checkpoint + 1);
    // The fastest clock gains 1%.
    if (seen - replaced >= patience * 98 / 100) continue;
    const std::vector unheard = {kDown,       kFrozen,    kCutOff,     kLinksNarrow,
                                 kIngestFull, kLogFaulty, kCatchingUp, kLeaderUnfit};
    if (!excuses.During(node, unheard, replaced, seen).empty()) continue;
    history.Violate(
        "collection waits for nodes that hold a checkpoint: {} lost checkpoint {} by {} ns, only "
        "{} ms after the next was saved",
        node, checkpoint, seen.count(), (seen - replaced) / 1ms);
  }
}

}  // namespace varve::sim
