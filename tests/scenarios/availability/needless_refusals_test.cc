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

// Pauses the node with one of its leader's replies unread, and sends it a write as it wakes.
std::string WriteAfterAReplyHasWaited(TestCluster& cluster, TestNode& node, Duration pause) {
  TestNode& leader = cluster.leader();
  cluster.Block(leader, node);
  cluster.RunFor(150ms);
  node.Freeze();
  cluster.Heal();
  cluster.RunFor(5ms);
  cluster.Block(leader, node);
  cluster.RunFor(pause);
  // No newer reply comes before the write leaves, and no record shows the time.
  const SimStore::Trap unread(cluster.store(), {.process = node.name()}, Fate::kHold);
  cluster.Block(node, leader);
  node.Thaw();
  cluster.RunFor(5ms);
  auto write = node.SubmitAsync(Write(OpKind::kPut, "k", "v"));
  cluster.RunFor(5ms);
  cluster.Heal();
  return Outcome(write.get());
}

TEST(Refusals, SpareAWriteJustAfterAReplyHasWaitedOutAPause) {
  NodeOptions patient;
  patient.tuning.upstream.silence_limit = 1min;
  TestCluster cluster({.nodes = 2, .node = patient});
  EXPECT_EQ(WriteAfterAReplyHasWaited(cluster, cluster.follower(), 4s), "OK");
}

TEST(Refusals, SpareAWriteJustAfterAPauseOfMinutes) {
  // The leader keeps the link all that time.
  TestCluster cluster({.nodes = 2, .node = {.tuning = {.retire_patience = 1h}}});
  EXPECT_EQ(WriteAfterAReplyHasWaited(cluster, cluster.follower(), 2min), "OK");
}

// No earlier reply of this leader shows for how long its first one has waited.
TEST(Refusals, SpareAWriteThatWaitedOutAPauseWithALeadersFirstReply) {
  TestCluster cluster;
  TestNode& node = cluster.follower(0);
  TestNode& heir = cluster.follower(1);
  cluster.Block(node, heir);
  cluster.Block(heir, node);
  std::ignore = cluster.leader().SubmitAsync(HandOver{heir.name()});
  cluster.RunFor(100ms);
  const SimStore::Trap unread(cluster.store(), {.process = node.name()}, Fate::kHold);
  auto write = node.SubmitAsync(Write(OpKind::kPut, "k", "v"));
  cluster.RunFor(5ms);
  node.Freeze();
  cluster.Heal();
  cluster.RunFor(50ms);
  cluster.Block(heir, node);
  cluster.RunFor(1600ms);
  node.Thaw();
  cluster.RunFor(5ms);
  cluster.Heal();
  EXPECT_EQ(Outcome(write.get()), "OK");
}

TEST(Refusals, SpareAWriteBehindOneThatWasGivenUpInAFailover) {
  TestCluster cluster({.node = {.tuning = {.queue_bytes = 1}}});
  TestNode& node = cluster.follower();
  cluster.leader().Freeze();
  {
    Connection impatient(node);
    std::ignore = impatient.Submit(Write(OpKind::kPut, "given up", "v"));
    cluster.RunFor(10ms);
  }
  cluster.CatchUp();
  cluster.RunFor(200ms);
  EXPECT_EQ(Outcome(node.Submit(Write(OpKind::kPut, "k", "v"))), "OK");
  EXPECT_EQ(node.Get("given up"), kAbsent);
}

TEST(Refusals, SpareAStepDownJustAfterTheOnlyFollowerWasDropped) {
  TestCluster cluster({.nodes = 2, .node = {.tuning = {.queue_bytes = 1, .backlog_bytes = 1}}});
  TestNode& leader = cluster.leader();
  TestNode& follower = cluster.follower();
  cluster.network().conditions().socket_bytes = 0;
  cluster.Block(leader, follower);
  while (cluster.times_reached("downstream.slow_follower_dropped") == 0) leader.Put("k", "v");
  EXPECT_EQ(Outcome(leader.StepDown()), "OK");
  EXPECT_TRUE(follower.view()->leading);
}

// A node starts while its leader is paused, and is sent a write.
class StalledLog : public testing::Test {
 protected:
  Pending<Result<Receipt>> StartAndWrite(NodeOptions options) {
    starter_.Kill();
    leader_.Freeze();
    cluster_.RunFor(stall_);
    options.may_lead = false;
    starter_.options() = options;
    starter_.Restart();
    cluster_.RunFor(2s);
    auto write = starter_.SubmitAsync(Write(OpKind::kPut, "k", "v"));
    cluster_.RunFor(100ms);
    return write;
  }

  std::string OutcomeOnceTheLogMoves(Pending<Result<Receipt>> write) {
    leader_.Thaw();
    return Outcome(write.get());
  }

  Duration stall_ = 10s;
  TestCluster cluster_{{.nodes = 2}};
  TestNode& leader_ = cluster_.leader();
  TestNode& starter_ = cluster_.follower();
};

TEST_F(StalledLog, IsNoFreezeToANodeThatTrustsItsClock) {
  EXPECT_EQ(OutcomeOnceTheLogMoves(StartAndWrite({.trust_clock = true})), "OK");
}

TEST_F(StalledLog, IsNoFreezeToANodeWithAHostClock) {
  EXPECT_EQ(OutcomeOnceTheLogMoves(StartAndWrite({.host_clock = true, .trust_clock = false})),
            "OK");
}

TEST_F(StalledLog, OpenBugIsTakenForAFreezeByAnyOtherNode) {
  const std::string outcome = OutcomeOnceTheLogMoves(StartAndWrite({.trust_clock = false}));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "OK"), "LAGGING");
}

// The node sees the same log and the same monotonic clock as in the last test.
TEST_F(StalledLog, HidesNoFreeze) {
  const Duration freeze = std::exchange(stall_, 0s);
  auto write = StartAndWrite({.trust_clock = false});
  starter_.FreezeWithClock();
  cluster_.RunFor(freeze);
  starter_.Thaw();
  EXPECT_EQ(OutcomeOnceTheLogMoves(std::move(write)), "LAGGING");
}

TEST(Refusals, SpareTheWritesOfANodeThatIsSlowToFindItsLeader) {
  TestCluster cluster({.nodes = 2});
  TestNode& node = cluster.follower();
  node.Kill();
  node.Isolate();
  SimStore::Trap unread(cluster.store(), {StoreOp::kGet, "log/", node.name()}, Fate::kHold);
  node.Restart();
  cluster.RunFor(1500ms);
  auto write = node.SubmitAsync(Write(OpKind::kPut, "k", "v"));
  cluster.RunFor(100ms);
  unread.Release();
  cluster.Heal();
  EXPECT_EQ(Outcome(write.get()), "OK");
}

// Failures have made the node pause between its tries, but a collected manifest is no failure.
TEST(Refusals, EndAtOnceThoughTheCheckpointToJumpToIsCollected) {
  TestCluster cluster({.node = {.tuning = {.backlog_bytes = 1, .retire_patience = 10ms}}});
  TestNode& node = cluster.follower();
  node.Isolate();
  node.CutOffFromStore();
  for (int i = 0; i < 5; ++i) {
    cluster.Put("k", "v");
    cluster.Cycle();
    cluster.RunFor(2s);
  }
  const StoreFilter manifests{StoreOp::kGet, "manifests/", node.name()};
  SimStore::Trap failing(cluster.store(), manifests, Fate::kFail);
  cluster.store().SetCutOff(node.name(), false);
  cluster.RunFor(3s);
  failing.Release();
  // The search for the newest root ends by seeing that its manifest is there.
  SimStore::Trap slow(cluster.store(), manifests, Fate::kHoldReply);
  cluster.RunFor(1s);
  const size_t jumps = cluster.times_reached("pickup.jumped");
  cluster.Put("k", "newer");
  cluster.Cycle(2);
  for (const std::string& name : std::vector(slow.caught())) WaitUntilCollected(cluster, name);
  slow.Release();
  cluster.RunFor(100ms);
  EXPECT_GT(cluster.times_reached("pickup.jumped"), jumps);
}

}  // namespace
}  // namespace varve::sim
