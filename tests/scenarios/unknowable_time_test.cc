// Reads by date and by age, when no node's own clocks show that they are wrong (F9).
#include <gtest/gtest-spi.h>

#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

using testing::AnyOf;

TEST(UnknowableTime, OpenBugMisreadsATrueDateWhenEveryNodeIsFast) {
  TestCluster cluster;
  for (TestNode& node : cluster.nodes()) node.StepWallClock(3s);
  cluster.RunFor(10s);
  cluster.Put("k", "old");
  cluster.RunFor(10s);
  cluster.Put("k", "new");
  cluster.RunFor(1100ms);  // A date is exact only to within 1 s.

  const std::string found = cluster.leader().Get("k", When::Date(cluster.outside().WallTime()));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(found, AnyOf("new", "ERR")), R"(Actual: "old")");
}

TEST(UnknowableTime, OpenBugLeavesAFreezeOfTheOnlyNodeOutOfAnAge) {
  constexpr Duration kFreeze = 6500ms;  // Past the age, and the 5 s by which it may be older.
  TestCluster cluster({.nodes = 1});
  TestNode& node = cluster.leader();
  node.Put("k", "old");
  cluster.RunFor(1500ms);
  node.Put("k", "new");
  node.FreezeWithClock();
  cluster.RunFor(kFreeze);
  node.StepWallClock(-kFreeze);
  auto read = node.GetAsync("k", When::Ago(1s));
  node.Thaw();

  const std::string found = read.get();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(found, AnyOf("new", "ERR")), R"(Actual: "old")");
}

}  // namespace
}  // namespace varve::sim
