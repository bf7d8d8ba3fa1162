// Followers that get their records from other followers.
#include <algorithm>
#include <vector>

#include "cluster/leading/relay_tree.h"
#include "tests/scenarios/test_cluster.h"

namespace varve::sim {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

RelayTree TreeOf(std::string_view nodes) {
  RelayTree tree;
  for (const char node : nodes) tree.Add({node});
  return tree;
}

TEST(RelayTree, ASmallClusterHasNoRelays) { EXPECT_THAT(TreeOf("abc").Mend(3, {}), IsEmpty()); }

TEST(RelayTree, SpreadsTheRestEvenlyOverTheOldest) {
  RelayTree tree = TreeOf("abcde");
  EXPECT_THAT(tree.Mend(2, {}),
              ElementsAre(FieldsAre("c", "a"), FieldsAre("d", "b"), FieldsAre("e", "a")));
  EXPECT_THAT(tree.Mend(2, {}), IsEmpty());
}

TEST(RelayTree, ARelayThatLostItsChildrenBecomesAChild) {
  RelayTree tree = TreeOf("abc");
  tree.Mend(1, {});
  tree.OnLeft("b", "a", {});
  tree.OnLeft("c", "a", {});
  EXPECT_THAT(tree.Mend(1, {}), ElementsAre(FieldsAre("c", "b"), FieldsAre("a", "b")));
}

TEST(RelayTree, AChildWaitsWithTheLeaderWhileEveryRelayIsSuspect) {
  RelayTree tree = TreeOf("abc");
  tree.Mend(1, {});
  tree.OnLeft("b", "a", {});
  EXPECT_THAT(tree.Mend(1, {}), IsEmpty());
  EXPECT_THAT(tree.Mend(1, Instant() + 1min), ElementsAre(FieldsAre("b", "a")));
}

TEST(RelayTree, AChildTakesAFreePlaceWithTheLeader) {
  RelayTree tree = TreeOf("abc");
  tree.Mend(2, {});
  tree.Remove("b");
  EXPECT_THAT(tree.Mend(2, {}), ElementsAre(FieldsAre("c", "")));
}

TEST(RelayTree, ARelayTooManyGivesUpItsChildrenFirst) {
  RelayTree tree = TreeOf("abcd");
  tree.Mend(2, {});
  EXPECT_THAT(tree.Mend(1, {}), ElementsAre(FieldsAre("d", "a"), FieldsAre("b", "a")));
  EXPECT_THAT(tree.Mend(3, {}), ElementsAre(FieldsAre("b", ""), FieldsAre("c", "")));
}

// A leader, one relay, and its two children, which cannot fall back on the store.
class Relays : public testing::Test {
 protected:
  Relays() {
    for (int i = 0; i < 2; ++i) children_.push_back(&cluster_.AddNode(kOptions));
    AwaitChangeovers(2);
    for (TestNode* child : children_) child->CutOffFromStore();
  }

  void AwaitChangeovers(uint64_t count) {
    cluster_.WaitUntil([&] { return cluster_.times_reached("feed.relayed") >= count; },
                       "a changeover");
    cluster_.RunFor(10ms);
  }

  // In simulated time.
  void ExpectChildrenServeWithin(Duration limit) {
    const WorldTime began = cluster_.world().now();
    const std::string value = std::to_string(++writes_);
    children_[0]->Put("shipment/7", value);
    EXPECT_EQ(children_[1]->Get("shipment/7"), value);
    EXPECT_LT(cluster_.world().now() - began, limit);
  }

  static inline const NodeOptions kOptions{.tuning = {.fan_out = 1}};

  TestCluster cluster_{{.nodes = 2, .node = kOptions}};
  TestNode& leader_ = cluster_.leader();
  TestNode& relay_ = cluster_.follower();
  std::vector<TestNode*> children_;
  int writes_ = 0;
};

TEST_F(Relays, ChildrenStayWithARelayThatWorks) {
  for (int i = 0; i < 200; ++i) ExpectChildrenServeWithin(25ms);
  EXPECT_EQ(cluster_.times_reached("feed.relayed"), 2);
  EXPECT_EQ(cluster_.times_reached("feed.relay_late"), 0);
}

TEST_F(Relays, ADeadRelayCostsNoWait) {
  relay_.Kill();
  ExpectChildrenServeWithin(25ms);
}

TEST_F(Relays, ARecordThatARelayDamagedIsAskedOfTheLeader) {
  cluster_.network().DamageNext(relay_.name(), children_[0]->name());
  ExpectChildrenServeWithin(25ms);
}

TEST_F(Relays, APausedRelayCostsAMomentAndIsReplaced) {
  relay_.Freeze();
  ExpectChildrenServeWithin(100ms);
  EXPECT_GT(cluster_.times_reached("feed.relay_late"), 0);
  cluster_.RunFor(200ms);
  AwaitChangeovers(3);
  ExpectChildrenServeWithin(25ms);
}

TEST_F(Relays, ARelayThatHearsNothingCostsAMoment) {
  cluster_.Block(leader_, relay_);
  ExpectChildrenServeWithin(100ms);
}

TEST_F(Relays, AChildThatIsCutOffFromItsRelayStaysWithTheLeader) {
  cluster_.Block(relay_, *children_[0]);
  ExpectChildrenServeWithin(100ms);
  while (cluster_.times_reached("feed.relay_never_worked") == 0) ExpectChildrenServeWithin(25ms);
}

TEST_F(Relays, AChildCanTakeOverAndBuildsItsOwnTree) {
  cluster_.Heal();
  cluster_.Promote(*children_[1]);
  AwaitChangeovers(4);
  ExpectChildrenServeWithin(25ms);
  cluster_.ExpectMatchesOracle();
}

TEST_F(Relays, AChildThatHadNoRoomForRecordsGetsThemFromTheLeader) {
  cluster_.Heal();
  TestNode& small = cluster_.AddNode({.tuning = {.ingest_bytes = 1}});
  AwaitChangeovers(3);
  Pause pickup("pickup.loaded", small.name());
  cluster_.Put("shipment/7", "loaded");
  cluster_.Checkpoint();
  pickup.WaitUntilReached();
  small.CutOffFromStore();
  cluster_.Put("shipment/7", "delivered");
  cluster_.WaitUntil([&] { return cluster_.times_reached("feed.push_dropped") > 0; },
                     "a dropped record");

  pickup.Release();
  EXPECT_EQ(small.Get("shipment/7"), "delivered");
  EXPECT_EQ(cluster_.times_reached("feed.asked_again"), 1);
}

}  // namespace
}  // namespace varve::sim
