// A follower whose ingest is full applies no records, so it waits for no warming (V2).
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

TEST(FullIngest, IsPrunedAtOnceThoughWarmingIsSlow) {
  TestCluster cluster({.nodes = 1, .settings = {.retention = 1h, .checkpoint_interval = 200ms}});
  TestNode& leader = cluster.leader();
  TestNode& small = cluster.AddNode({.tuning = {.ingest_bytes = 1}});
  const SimStore::Trap slow(cluster.store(), {StoreOp::kGet, "tables/", small.name()}, Fate::kHold);
  for (int row = 0; row < 100; ++row, cluster.RunFor(50ms)) {
    const Timestamp written = leader.Put(Shipment(row), "v");
    const WorldTime began = cluster.world().now();
    cluster.WaitUntil([&] { return small.view()->applied_ts() >= written; }, "the follower");
    ASSERT_LT(cluster.world().now() - began, 200ms) << row;
  }
}

TEST(FullIngest, OfEmptyGenerationsHoldsUpNoCommit) {
  TestCluster cluster({.nodes = 1,
                       .settings = kConstantCycles,
                       .node = {.tuning = {.generation_bytes = 1, .ingest_bytes = 2}}});
  const SimStore::Trap held(cluster.store(), {StoreOp::kCreate, "manifests/"}, Fate::kHold);
  cluster.WaitUntil([&] { return cluster.leader().view()->generations.size() > 2; }, "two cuts");
  EXPECT_EQ(Outcome(cluster.leader().Submit(Write(OpKind::kPut, "k", "first"))), "OK");
  EXPECT_EQ(Outcome(cluster.leader().Submit(Write(OpKind::kPut, "k", "second"))), "OVERLOADED");
}

}  // namespace
}  // namespace varve::sim
