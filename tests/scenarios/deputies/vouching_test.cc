// What deputies gain, and how the leader keeps them (D1, D2).
#include "tests/scenarios/deputies/stories.h"

namespace varve::sim {
namespace {

using Vouching = DeputiesTest;

TEST_F(Vouching, FreshReadsWaitForNoStore) {
  for (TestNode& node : cluster_.nodes()) EXPECT_LT(TimeToRead(node), kStoreTime / 4);
}

TEST_F(Vouching, ACommitTakesACreateAndALook) {
  const WorldTime began = cluster_.world().now();
  other().Put("k", "new");
  EXPECT_THAT(cluster_.world().now() - began,
              testing::AllOf(testing::Ge(2 * kStoreTime), testing::Lt(5 * kStoreTime / 2)));
}

TEST_F(Vouching, FreshReadsOutlastAStallOfTheStore) {
  const int64_t epoch = EpochOf(leader());
  cluster_.store().SetStalled(true);
  EXPECT_NE(Outcome(other().Submit(Write(OpKind::kPut, "other", "value"))), "OK");
  for (int i = 0; i < 6; ++i) {
    cluster_.RunFor(3s);
    for (TestNode& node : cluster_.nodes()) {
      EXPECT_LT(TimeToRead(node), 5ms);
      EXPECT_EQ(node.Get("k", When::Recent()), "old");
    }
  }
  cluster_.store().SetStalled(false);
  other().Put("k", "new");
  EXPECT_EQ(EpochOf(cluster_.leader()), epoch);
}

TEST_F(Vouching, ADeputyThatPausesInAStallServesAgain) {
  cluster_.store().SetStalled(true);
  cluster_.RunFor(2s);
  deputy(0).Freeze();
  auto read = other().GetAsync("k");
  cluster_.RunFor(700ms);
  EXPECT_FALSE(read.ready());
  deputy(0).Thaw();
  EXPECT_EQ(read.get(), "old");
  cluster_.RunFor(100ms);
  EXPECT_LT(TimeToRead(other()), 5ms);
}

TEST_F(Vouching, TheStoreAnswersUntilAnotherDeputyIsNamed) {
  for (const auto fault : {&TestNode::Freeze, &TestNode::Isolate}) {
    TestNode& lost = deputy(1);
    (lost.*fault)();
    EXPECT_THAT(TimeToRead(leader()),
                testing::AllOf(testing::Ge(kStoreTime), testing::Lt(2 * kStoreTime)));
    const WorldTime began = cluster_.world().now();
    AwaitPanel();
    EXPECT_LT(cluster_.world().now() - began, 2s);
    EXPECT_LT(TimeToRead(leader()), kStoreTime / 4);
  }
}

TEST_F(Vouching, ASlowDeputyIsReplaced) {
  TestNode& slow = deputy(0);
  for (int i = 0; i < 40; ++i) {
    slow.Freeze();
    cluster_.RunFor(100ms);
    slow.Thaw();
    cluster_.RunFor(1ms);
  }
  AwaitPanel();
  EXPECT_THAT(others_, testing::Contains(&slow));
}

TEST_F(Vouching, WithTooFewFollowersNobodyIsNamed) {
  for (TestNode* node : {&other(0), &other(1), &deputy(0)}) node->Kill();
  cluster_.WaitUntil([&] { return !leader().view()->panel; }, "the panel to end", 1s);
  EXPECT_GE(TimeToRead(deputy(1)), kStoreTime);
}

TEST_F(Vouching, ANodeWithNoLedgerIsNeverNamed) {
  for (TestNode* node : others_) {
    node->options().has_ledger = false;
    node->Restart();
  }
  deputy(0).Kill();
  cluster_.RunFor(5s);
  EXPECT_EQ(leader().view()->panel, nullptr);
}

TEST_F(Vouching, TheSettingTurnsThemOffAndOn) {
  ASSERT_EQ(Outcome(other().Submit(Configure{.deputies = 0})), "OK");
  cluster_.WaitUntil([&] { return !leader().view()->panel; }, "the panel to end", 1s);
  EXPECT_GE(TimeToRead(other()), kStoreTime);
  ASSERT_EQ(Outcome(other().Submit(Configure{.deputies = 3})), "OK");
  AwaitPanel();
  EXPECT_EQ(seated_.size(), 4);
  EXPECT_LT(TimeToRead(other()), kStoreTime / 4);
}

TEST_F(Vouching, AFollowerThatHasLostTheStoreHasItsLeaderDateAges) {
  cluster_.store().conditions().dates = StoreDates::kWholeSeconds;
  cluster_.RunFor(20s);
  other().CutOffFromStore();
  EXPECT_EQ(other().Get("k", When::Ago(2s)), "old");
  const SimStore::Trap held(cluster_.store(), {StoreOp::kGet, "", other(1).name()}, Fate::kHold);
  EXPECT_EQ(other(1).Get("k", When::Ago(2s)), "old");
  cluster_.store().SetStalled(true);
  EXPECT_EQ(other().Get("k", When::Ago(2s)), "LAGGING");
}

TEST_F(Vouching, AnAgeThatTheLeaderDatesAllowsForAFreezeOfEveryNode) {
  cluster_.RunFor(20s);
  cluster_.Put("k", "new");
  other().CutOffFromStore();
  cluster_.RunFor(2s);
  std::ranges::for_each(cluster_.nodes(), &TestNode::FreezeWithClock);
  cluster_.RunFor(1min);
  std::ranges::for_each(cluster_.nodes(), &TestNode::Thaw);
  EXPECT_NE(other().Get("k", When::Ago(10s)), "old");
}

// Only the store's clock has run on, and the deputies know nothing of it.
TEST_F(Vouching, AgesAndDatesAllowForAFreezeOfEveryNode) {
  cluster_.RunFor(20s);
  cluster_.Put("k", "new");
  cluster_.RunFor(2s);
  for (TestNode& node : cluster_.nodes()) node.FreezeWithClock();
  cluster_.RunFor(1min);
  for (TestNode& node : cluster_.nodes()) node.Thaw();
  auto by_date = other().GetAsync("k", When::Date(cluster_.outside().WallTime() - 10s));
  EXPECT_NE(leader().Get("k", When::Ago(10s)), "old");
  EXPECT_THAT(by_date.get(), testing::Not(testing::AnyOf("old", "FUTURE")));
}

}  // namespace
}  // namespace varve::sim
