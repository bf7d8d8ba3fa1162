// A leader that is paused for less than its lease.
#include <gtest/gtest-spi.h>

#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

bool KeepsTheLead(Duration lease) {
  TestCluster cluster({.settings = {.lease = lease}, .node = {.trust_clock = false}});
  cluster.RunFor(5s);
  TestNode& leader = cluster.leader();
  const int64_t epoch = EpochOf(leader);
  leader.Freeze();
  cluster.RunFor(400ms);
  leader.Thaw();
  cluster.RunFor(5s);
  return EpochOf(cluster.leader()) == epoch;
}

TEST(ShortPause, OpenBugMovesTheLead) {
  EXPECT_TRUE(KeepsTheLead(5s));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(KeepsTheLead(Settings().lease)), "KeepsTheLead");
}

}  // namespace
}  // namespace varve::sim
