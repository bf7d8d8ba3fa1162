#include "sim/run/expiries.h"

#include <ranges>

namespace varve::sim {

Expiries::Expiries(Stage& stage)
    : stage_(stage),
      random_(stage.world().Stream("expiries")),
      share_(random_.OneOf({0.0, 0.0, 0.0, 0.1, 0.7})) {}

Commit Expiries::AddTo(Commit commit) {
  for (size_t i = 0; i < commit.ops.size(); ++i) {
    Op& op = commit.ops[i];
    const bool writes = op.kind <= OpKind::kUpdate || op.kind == OpKind::kIncrement;
    if (!writes || !random_.Chance(share_)) continue;
    commit.expiries.resize(i);
    commit.expiries.emplace_back(Draw());
    if (op.kind != OpKind::kPut || random_.Chance(0.7)) continue;
    op.kind = OpKind::kExpire;
    op.value = {};
  }
  return commit;
}

// Lifetimes are near the times that requests, checkpoints and faults take, so that they meet.
Expiry Expiries::Draw() {
  const Duration life = random_.Spread(random_.OneOf<Duration>({1us, 20ms}), stage_.plan.duration);
  Timestamp newest = World::kGenesis;
  for (const Operation& operation : std::views::reverse(stage_.history.operations)) {
    if (!operation.ts()) continue;
    newest = operation.ts().value();
    break;
  }
  Expiry expiry = random_.OneOf({Expiry::After(life), Expiry::After(life), Expiry::After(life),
                                 Expiry::At(newest + life), Expiry::After(1000h), Expiry::After(0s),
                                 Expiry::Keep(), Expiry{}});
  if (random_.Chance(0.2)) expiry.conditions = 1 << random_.Below(4);
  return expiry;
}

}  // namespace varve::sim
