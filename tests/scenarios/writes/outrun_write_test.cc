// A follower whose ingest is full drops pushes, and must find their verdicts in the store (W7).
#include <gtest/gtest-spi.h>

#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

// The follower's ingest is full for under a second, in which it forwards a write.
std::string WriteWhileIngestIsFull(Duration retire_patience) {
  TestCluster cluster(
      {.nodes = 1, .node = {.tuning = {.backlog_bytes = 1, .retire_patience = retire_patience}}});
  TestNode& node = cluster.AddNode({.tuning = {.ingest_bytes = 1}, .may_lead = false});
  cluster.Put("before", "v");
  cluster.CatchUp();
  SimStore::Trap pickup(cluster.store(), {StoreOp::kGet, "manifests/", node.name()}, Fate::kHold);
  cluster.Checkpoint();
  WaitUntilCaught(cluster, pickup);
  auto write = node.SubmitAsync(Write(OpKind::kPut, "k", "v"));
  for (int i = 0; i < 3; ++i) {
    cluster.RunFor(150ms);
    cluster.Put("meanwhile", "v");
    cluster.Checkpoint();
  }
  cluster.RunFor(150ms);
  pickup.Release();
  EXPECT_GT(cluster.times_reached("feed.push_dropped"), 0);
  EXPECT_EQ(cluster.leader().Get("k"), "v");
  return Outcome(write.get());
}

TEST(DroppedPush, LosesNoVerdictWhileTheLeaderWaitsAsUsual) {
  EXPECT_EQ(WriteWhileIngestIsFull(Tuning().retire_patience), "OK");
}

TEST(DroppedPush, OpenBugLosesAVerdictIfTheLeaderCollectsAtOnce) {
  const std::string outcome = WriteWhileIngestIsFull(1ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "OK"), "UNKNOWN");
}

TEST(MissedPush, IsStillInTheStoreThoughTheLeaderCollectsAtOnce) {
  TestCluster cluster(
      {.nodes = 1, .node = {.tuning = {.backlog_bytes = 1, .retire_patience = 1ms}}});
  TestNode& node = cluster.AddNode({.may_lead = false});
  cluster.RunFor(5s);
  cluster.Cycle();
  node.CutOffFromStore();
  cluster.Block(cluster.leader(), node);
  auto write = node.SubmitAsync(Write(OpKind::kPut, "k", "v"));
  cluster.RunFor(20ms);
  cluster.Cycle(3);
  cluster.network().BreakLinks(node.name());
  cluster.Heal();
  EXPECT_EQ(Outcome(write.get()), "OK");
}

}  // namespace
}  // namespace varve::sim
