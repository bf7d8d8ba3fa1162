#pragma once

#include "tests/scenarios/stories.h"

namespace varve::sim {

// Waits for a batch that says that all writes so far were confirmed. If the leader dies without
// one, the dates from its last write to the next leader's start are in doubt (F9).
inline void AwaitLoggedConfirmations(TestCluster& cluster) {
  TestNode& leader = cluster.leader();
  const Timestamp now = leader.view()->EstimateTime(leader.process().Now()).ts;
  cluster.WaitUntil([&] { return leader.view()->applied_ts() > now + 1ms; }, "a later batch");
}

}  // namespace varve::sim
