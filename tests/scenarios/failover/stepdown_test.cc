// What STEPDOWN does and says when the node that it would choose cannot take over.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

TEST(StepDown, GivesUnknownIfTheLeadWentToAnotherNodeThanWasNamed) {
  TestCluster cluster;
  TestNode& leader = cluster.leader();
  TestNode& named = cluster.follower();
  const int64_t epoch = EpochOf(leader);
  named.Freeze();
  const Status stepped = leader.StepDown(named.name());
  ASSERT_GT(EpochOf(leader), epoch);
  EXPECT_EQ(Outcome(stepped), "UNKNOWN");
}

TEST(StepDown, GivesUnknownIfTheOldLeaderLeadsAgain) {
  TestCluster cluster({.nodes = 2});
  TestNode& leader = cluster.leader();
  const int64_t epoch = EpochOf(leader);
  cluster.RunFor(1s);
  cluster.follower().CutOffFromStore();
  const Status stepped = leader.StepDown();
  ASSERT_GT(EpochOf(leader), epoch);
  ASSERT_TRUE(leader.view()->leading);
  EXPECT_EQ(Outcome(stepped), "UNKNOWN");
}

TEST(StepDown, GivesUnknownIfNoSuccessorIsSeenInTime) {
  TestCluster cluster;
  TestNode& leader = cluster.leader();
  const SimStore::Trap blind(cluster.store(), {StoreOp::kGet, "log/", leader.name()}, Fate::kHold);
  EXPECT_EQ(Outcome(leader.StepDown()), "UNKNOWN");
  EXPECT_NE(cluster.leader().name(), leader.name());
}

class StepDownBesideALostStore : public testing::Test {
 protected:
  TestCluster cluster_{{.node = {.watches_store = true}}};
  TestNode& leader_ = cluster_.leader();
  TestNode& lost_ = cluster_.follower(0);
  TestNode& other_ = cluster_.follower(1);
};

TEST_F(StepDownBesideALostStore, PassesOverThatNode) {
  lost_.CutOffFromStore();
  for (int round = 0; round < 10; ++round) {
    cluster_.RunFor(2530ms);
    const WorldTime began = cluster_.world().now();
    ASSERT_EQ(Outcome(cluster_.leader().StepDown()), "OK");
    ASSERT_LT(cluster_.world().now() - began, 200ms);
    // It needs the store to learn of the new leader.
    cluster_.Heal();
    cluster_.CatchUp();
    lost_.CutOffFromStore();
  }
}

TEST_F(StepDownBesideALostStore, RefusesThatNodeUntilItsRequestsAreAnswered) {
  const int64_t epoch = EpochOf(leader_);
  SimStore::Trap hung(cluster_.store(), {.process = lost_.name()}, Fate::kHold);
  cluster_.RunFor(4500ms);
  EXPECT_EQ(Outcome(leader_.StepDown(lost_.name())), "ERR");
  cluster_.RunFor(3s);
  EXPECT_EQ(EpochOf(other_), epoch);
  hung.Release();
  cluster_.RunFor(500ms);
  EXPECT_EQ(Outcome(leader_.StepDown(lost_.name())), "OK");
}

}  // namespace
}  // namespace varve::sim
