// A follower that depends on a store in which many reads fail.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

// Getting into a new epoch takes several requests, and starts over if any of them fails.
TEST(FailedReads, DoNotKeepAFollowerFromItsNewLeaderForLong) {
  TestCluster cluster({.nodes = 2});
  TestNode& node = cluster.AddNode({.may_lead = false});
  node.Put("before", "v");
  node.Freeze();
  cluster.leader().Kill();
  cluster.Put("k", "v");
  const SimStore::Trap failing(cluster.store(), {StoreOp::kGet, "roots/", node.name(), 40},
                               Fate::kFail);
  node.Thaw();
  EXPECT_EQ(node.Get("k"), "v");
  EXPECT_EQ(failing.caught().size(), 40);
}

TEST(FailedReads, AreRepeatedNoFasterThanAFollowerPolls) {
  TestCluster cluster({.nodes = 2});
  TestNode& node = cluster.follower();
  node.Isolate();
  const SimStore::Trap failing(
      cluster.store(),
      {.op = StoreOp::kGet, .prefix = "log/", .process = node.name(), .with_looks = false},
      Fate::kFail);
  const SimStore::Trap looks(cluster.store(), {StoreOp::kGet, "log/", node.name()}, Fate::kFail);
  cluster.RunFor(10s);
  EXPECT_GT(failing.caught().size(), 0);
  EXPECT_LT(failing.caught().size(), 250);
  EXPECT_LT(looks.caught().size(), 250);
}

}  // namespace
}  // namespace varve::sim
