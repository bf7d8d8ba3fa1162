// Stores that have lost old roots, as a rule that expires objects by age would cause.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

TEST(LostRoot, HidesNoNewerOneFromAStartingNode) {
  for (size_t index = 0;; ++index) {
    TestCluster cluster({.nodes = 1});
    for (int round = 0; round < 4; ++round) {
      cluster.Put("k", std::to_string(round));
      cluster.Cycle();
    }
    cluster.RunFor(1s);
    const std::vector<std::string> roots = cluster.store().Names("roots/");
    if (index + 1 == roots.size()) break;
    SCOPED_TRACE(roots[index]);
    cluster.store().Remove(roots[index]);
    TestNode& node = cluster.nodes().front();
    node.Kill();
    node.Start();
    cluster.RunFor(10s);
    ASSERT_TRUE(node.serving());
    EXPECT_EQ(node.Get("k"), "3");
  }
}

TEST(LostRoot, ThatWasTheNewestStopsANodeFromStartingInThePast) {
  TestCluster cluster({.nodes = 1});
  cluster.Put("k", "v");
  CollectWithoutStragglers(cluster);
  cluster.RunFor(1s);
  TestNode& node = cluster.nodes().front();
  node.Kill();
  ASSERT_EQ(cluster.store().Names("manifests/").size(), 1);
  cluster.store().Remove(cluster.store().Names("roots/").back());
  const std::vector<std::string> before = cluster.store().Names();
  node.Start();
  cluster.RunFor(20s);
  EXPECT_FALSE(node.serving());
  EXPECT_EQ(cluster.store().Names(), before);
}

TEST(LostRoots, HideNoNewerOneFromANodeThatTheLogHasLeftBehind) {
  TestCluster cluster;
  TestNode& node = cluster.follower();
  node.Isolate();
  node.CutOffFromStore();
  cluster.Put("k", "v");
  CollectWithoutStragglers(cluster);
  LoseOldRoots(cluster);
  cluster.store().SetCutOff(node.name(), false);
  cluster.RunFor(10s);
  ASSERT_EQ(cluster.times_reached("pickup.jumped"), 1);
  cluster.Heal();
  cluster.CatchUp();
  cluster.ExpectMatchesOracle();
}

}  // namespace
}  // namespace varve::sim
