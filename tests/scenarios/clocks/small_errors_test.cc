// A lone node whose clock differs from that of its store, which gives whole seconds.
#include <gtest/gtest-spi.h>

#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

class LoneClock : public testing::Test {
 protected:
  TestNode& StartBehindTheStore(Duration by) {
    cluster_.store().conditions().dates = StoreDates::kWholeSeconds;
    cluster_.store().StepWallClock(by);
    TestNode& node = cluster_.AddNode({.trust_clock = false});
    node.Put("k", "old");
    cluster_.RunFor(10s);
    return node;
  }

  TestCluster cluster_{{.nodes = 0}};
};

TEST_F(LoneClock, OpenBugShiftsDatesIfItIsOnlyALittleSlow) {
  constexpr Duration kError = 100ms;
  TestNode& node = StartBehindTheStore(kError);
  const When date = When::Date(cluster_.outside().WallTime() + kError);
  cluster_.RunFor(75ms);
  node.Put("k", "new");
  cluster_.RunFor(10s);
  const std::string found = node.Get("k", date);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(found, testing::AnyOf("old", "ERR")), "new");
}

TEST_F(LoneClock, OpenBugRefusesShortDeadlinesAtFirstIfTheStoreIsFast) {
  TestNode& node = StartBehindTheStore(30s);
  const auto book = [&] {
    Commit commit = Write(OpKind::kPut, "k", "booked");
    commit.not_after = node.Now() + 5s;
    return Outcome(node.Submit(commit));
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(book(), "OK"), "OVERLOADED");
  cluster_.RunFor(2min);
  EXPECT_EQ(book(), "OK");
}

}  // namespace
}  // namespace varve::sim
