// A node that is healthy again refuses no write that it still has time for.
#include <gtest/gtest-spi.h>

#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

TEST(Refusals, SpareALargeValueJustAfterAPause) {
  TestCluster cluster({.settings = kConstantCycles});
  TestNode& node = cluster.follower();
  node.Freeze();
  node.Isolate();
  cluster.RunFor(Tuning().ticket_patience + 1s);
  node.Thaw();
  cluster.RunFor(1ms);
  auto write = node.SubmitAsync(Write(OpKind::kPut, "k", Large('x')));
  cluster.RunFor(1s);
  cluster.Heal();
  EXPECT_EQ(Outcome(write.get()), "OK");
}

TEST(Refusals, SpareAWriteJustAfterAReplyHasWaitedOutAPause) {
  NodeOptions patient;
  patient.tuning.upstream.silence_limit = 1min;
  TestCluster cluster({.nodes = 2, .node = patient});
  TestNode& leader = cluster.leader();
  TestNode& node = cluster.follower();
  cluster.Block(leader, node);
  cluster.RunFor(150ms);
  node.Freeze();
  cluster.Heal();
  cluster.RunFor(5ms);
  cluster.Block(leader, node);
  cluster.RunFor(4s);
  // No newer reply comes before the write leaves, and no record shows the time.
  const SimStore::Trap unread(cluster.store(), {.process = node.name()}, Fate::kHold);
  cluster.Block(node, leader);
  node.Thaw();
  cluster.RunFor(5ms);
  auto write = node.SubmitAsync(Write(OpKind::kPut, "k", "v"));
  cluster.RunFor(5ms);
  cluster.Heal();
  EXPECT_EQ(Outcome(write.get()), "OK");
}

TEST(Refusals, OpenBugTakesALogThatStoodStillForAFreeze) {
  TestCluster cluster({.nodes = 2});
  TestNode& leader = cluster.leader();
  TestNode& starter = cluster.follower();
  starter.Kill();
  leader.Freeze();
  cluster.RunFor(10s);
  starter.options().may_lead = false;
  starter.Restart();
  cluster.RunFor(2s);
  auto write = starter.SubmitAsync(Write(OpKind::kPut, "k", "v"));
  cluster.RunFor(100ms);
  leader.Thaw();
  const std::string outcome = Outcome(write.get());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "OK"), "LAGGING");
}

TEST(Refusals, OpenBugGivesErrForAStepDownThatHasMovedTheLead) {
  TestCluster cluster;
  TestNode& leader = cluster.leader();
  TestNode& named = cluster.follower();
  const int64_t epoch = EpochOf(leader);
  named.Freeze();
  const Status stepped = leader.StepDown(named.name());
  ASSERT_GT(EpochOf(leader), epoch);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(Outcome(stepped), "ERR"), "ERR");
}

}  // namespace
}  // namespace varve::sim
