// A dead leader's record that lands late does not start the others' wait again.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

constexpr Duration kLease = 3s;
constexpr Duration kLittleOverALease = kLease * 5 / 4;

// The leader dies while the store holds its next record. Returns how long after that another leads.
WorldTime FailoverIfTheLastRecordLandsAfter(Duration delay) {
  TestCluster cluster({.settings = {.retention = 1h, .checkpoint_interval = 1h, .lease = kLease}});
  TestNode& old = cluster.leader();
  SimStore::Trap held(cluster.store(), Creates("log/", old), Fate::kHold);
  WaitUntilCaught(cluster, held);
  old.Kill();
  const WorldTime killed = cluster.world().now();
  cluster.RunFor(delay);
  held.Release();
  cluster.Put("k", "v");
  return cluster.world().now() - killed;
}

TEST(LastRecord, ThatLandsAtOnceCostsOneLease) {
  EXPECT_LT(FailoverIfTheLastRecordLandsAfter(0s), kLittleOverALease);
}

TEST(LastRecord, ThatLandsLateCostsNoMore) {
  for (const Duration delay : {1200ms, 2000ms, 2400ms, 2600ms}) {
    EXPECT_LT(FailoverIfTheLastRecordLandsAfter(delay), kLittleOverALease) << delay / 1ms;
  }
}

}  // namespace
}  // namespace varve::sim
