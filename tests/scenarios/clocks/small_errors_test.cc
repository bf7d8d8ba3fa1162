// A lone node whose clock differs from that of its store, which gives whole seconds.
#include <gtest/gtest-spi.h>

#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

TestNode& AddNodeBehindTheStore(TestCluster& cluster, Duration by) {
  cluster.store().conditions().dates = StoreDates::kWholeSeconds;
  cluster.store().StepWallClock(by);
  TestNode& node = cluster.AddNode({.trust_clock = false});
  node.Put("k", "old");
  cluster.RunFor(10s);
  return node;
}

class LoneClock : public testing::Test {
 protected:
  TestNode& StartBehindTheStore(Duration by) { return AddNodeBehindTheStore(cluster_, by); }

  TestCluster cluster_{{.nodes = 0}};
};

// It shows in about half of the seeds.
TEST(LoneClockInAnySeed, OpenBugShiftsDatesIfItIsOnlyALittleSlow) {
  constexpr Duration kError = 100ms;
  std::vector<std::string> found;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    TestCluster cluster({.nodes = 0, .seed = seed});
    TestNode& node = AddNodeBehindTheStore(cluster, kError);
    const When date = When::Date(cluster.outside().WallTime() + kError);
    cluster.RunFor(75ms);
    node.Put("k", "new");
    cluster.RunFor(10s);
    found.push_back(node.Get("k", date));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(found, testing::Each(testing::AnyOf("old", "ERR"))), "new");
}

// A freeze of the node with its clocks would look the same.
TEST_F(LoneClock, RefusesShortDeadlinesUntilAFastStoreIsSetRight) {
  TestNode& node = StartBehindTheStore(30s);
  const auto book = [&](Duration left) {
    Commit commit = Write(OpKind::kPut, "k", "booked");
    commit.not_after = node.Now() + left;
    return Outcome(node.Submit(commit));
  };
  cluster_.RunFor(2min);
  EXPECT_EQ(book(5s), "OVERLOADED");
  EXPECT_EQ(book(35s), "OK");
  cluster_.store().StepWallClock(-30s);
  cluster_.RunFor(2s);
  EXPECT_EQ(book(5s), "OK");
}

TEST_F(LoneClock, OpenBugRefusesShortDeadlinesIfTheStoreIsFast) {
  TestNode& node = StartBehindTheStore(30s);
  cluster_.RunFor(2min);
  Commit commit = Write(OpKind::kPut, "k", "booked");
  commit.not_after = node.Now() + 5s;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(Outcome(node.Submit(commit)), "OK"), "OVERLOADED");
}

TEST_F(LoneClock, RefusesAFarDeadlineThatPassedInAFreeze) {
  TestNode& node = StartBehindTheStore(0s);
  Commit commit = Write(OpKind::kPut, "k", "late");
  commit.not_after = node.Now() + 5min;
  node.FreezeWithClock();
  cluster_.RunFor(6min);
  node.StepWallClock(-6min);
  node.Thaw();
  cluster_.RunFor(2min);
  EXPECT_EQ(Outcome(node.Submit(commit)), "OVERLOADED");
  EXPECT_EQ(node.Get("k"), "old");
}

}  // namespace
}  // namespace varve::sim
