// Clusters that run for long enough to delete their roots.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

// As many as an idle cluster writes in nine hours at the default interval.
void PassAThousandCheckpoints(TestCluster& cluster) {
  const CheckpointId goal = cluster.leader().view()->checkpoint->id() + 1100;
  cluster.WaitUntil([&] { return cluster.leader().view()->checkpoint->id() >= goal; },
                    "many checkpoints", 1h);
}

TEST(OldRoots, DoNotPileUpInAnIdleCluster) {
  TestCluster cluster({.settings = kConstantCycles});
  const Timestamp written = cluster.Put("k", "v");
  PassAThousandCheckpoints(cluster);
  EXPECT_LT(cluster.store().Names("roots/").size(), 270);
  EXPECT_LT(cluster.store().Names("log/").size(), 50);
  EXPECT_EQ(cluster.follower().Get("k", written), "TOOOLD");
  RestartAll(cluster);
  EXPECT_EQ(cluster.follower().Get("k"), "v");
}

// As when an earlier release has left a million of them.
TEST(OldRoots, ThatAreSlowToDeleteHoldUpNoOtherCollection) {
  TestCluster cluster({.settings = kConstantCycles});
  SimStore::Trap deletes(cluster.store(), {StoreOp::kDelete, "roots/"}, Fate::kHold);
  cluster.WaitUntil([&] { return !deletes.caught().empty(); }, "a milestone", 1h);
  cluster.RunFor(20s);
  EXPECT_LT(cluster.store().Names("log/").size(), 50);
  EXPECT_LT(cluster.store().Names("manifests/").size(), 10);

  deletes.Release();
  cluster.RunFor(1s);
  EXPECT_LT(cluster.store().Names("roots/").size(), 270);
}

TEST(OldRoots, AreNotMissedByALeaderThatSleptThroughThem) {
  TestCluster cluster({.settings = kConstantCycles});
  TestNode& sleeper = cluster.leader();
  SimStore::Trap root(cluster.store(), Creates("roots/", sleeper, 1), Fate::kHold);
  WaitUntilCaught(cluster, root);
  sleeper.Freeze();
  cluster.Put("k", "v");
  PassAThousandCheckpoints(cluster);
  ASSERT_FALSE(cluster.store().Read(root.caught().front()));

  root.Release();
  sleeper.Thaw();
  cluster.CatchUp();
  cluster.Promote(sleeper);
  cluster.Put("k", "w");
  cluster.RunFor(20s);
  RestartAll(cluster);
  cluster.ExpectMatchesOracle();
}

}  // namespace
}  // namespace varve::sim
