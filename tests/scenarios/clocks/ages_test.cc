// Reads by age, when the cluster's clock could lose time or step (F7, F9).

#include "base/limits.h"
#include "tests/scenarios/clocks/confirmations.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

using testing::AnyOf;

class Ages : public testing::Test {
 protected:
  explicit Ages(size_t nodes = 3)
      : cluster_({.nodes = nodes, .settings = {.retention = 24h, .checkpoint_interval = 1h}}) {}

  When TrueDate() { return When::Date(cluster_.outside().WallTime()); }
  Duration ClockError() { return std::chrono::abs(cluster_.leader().Now() - TrueDate().ts); }
  void StepAllClocks(Duration step) {
    for (TestNode& node : cluster_.nodes()) node.StepWallClock(step);
    cluster_.store().StepWallClock(step);
    cluster_.RunFor(3s);
  }

  TestCluster cluster_;
};

TEST_F(Ages, ChangesOfLeaderLoseNoTime) {
  cluster_.Set("lease", 2s);
  cluster_.store().conditions().least_latency = cluster_.store().conditions().most_latency = 200ms;
  for (int i = 0; i < 10; ++i) {
    cluster_.Promote(cluster_.follower());
    cluster_.RunFor(1s);
  }
  EXPECT_EQ(cluster_.times_reached("clock.majority_step"), 0);
  const Timestamp sent = TrueDate().ts;
  EXPECT_GT(cluster_.Put("k", "v"), sent - 100ms);
}

TEST_F(Ages, ThatReachPastAStepAreRefusedAndTheRestAreServed) {
  cluster_.Put("k", "old");
  cluster_.RunFor(1min);
  cluster_.Put("k", "new");
  StepAllClocks(1h);
  for (TestNode& node : cluster_.nodes()) EXPECT_EQ(node.Get("k", When::Ago(30s)), "ERR");
  cluster_.RunFor(30s);
  cluster_.Cycle();
  RestartAll(cluster_);
  EXPECT_EQ(cluster_.follower().Get("k", When::Ago(30s)), "new");
  EXPECT_EQ(cluster_.follower().Get("k", When::Ago(1min)), "ERR");
}

TEST_F(Ages, ReachPastAColdStartWithRightClocks) {
  cluster_.Put("k", "old");
  cluster_.RunFor(10s);
  cluster_.Put("k", "new");
  AwaitLoggedConfirmations(cluster_);
  cluster_.CutPower();
  cluster_.RunFor(1min);
  RestartAll(cluster_);
  EXPECT_EQ(cluster_.follower().Get("k", When::Ago(30s)), "new");
  EXPECT_EQ(cluster_.follower().Get("k", When::Ago(66s)), "old");
}

TEST_F(Ages, GainNothingFromAColdStartOfAClockThatWasALittleBehind) {
  cluster_.store().conditions().dates = StoreDates::kExact;
  RestartAll(cluster_);
  StepAllClocks(500ms);
  cluster_.Put("k", "old");
  cluster_.RunFor(1s);
  cluster_.Put("k", "new");
  const WorldTime written = cluster_.world().now();
  AwaitLoggedConfirmations(cluster_);
  cluster_.CutPower();
  cluster_.RunFor(2s);
  RestartAll(cluster_);
  const auto since = std::chrono::ceil<Duration>(cluster_.world().now() - written);
  EXPECT_EQ(cluster_.leader().Get("k", When::Ago(since + 100ms)), "old");
  EXPECT_EQ(cluster_.leader().Get("k", When::Ago(since - 100ms)), "new");
}

// Restarts one node only, after writes by another, and asks for an age that is 0.4 s past the last.
std::string ReadByAgeAcrossAColdStart(TestCluster& cluster, TestNode& writer, Duration fast_by) {
  writer.Put("k", "old");
  cluster.RunFor(2s);
  writer.Put("k", "new");
  const WorldTime written = cluster.world().now();
  AwaitLoggedConfirmations(cluster);
  cluster.CutPower();
  cluster.RunFor(2s);
  TestNode& first = cluster.nodes().back();
  first.StepWallClock(fast_by);
  first.Restart();
  cluster.WaitUntil([&] { return first.serving() && first.view()->leading; }, "it leads");
  const auto since = std::chrono::ceil<Duration>(cluster.world().now() - written);
  return first.Get("k", When::Ago(since + 400ms));
}

TEST_F(Ages, GainNothingFromAColdStartWithRightClocks) {
  EXPECT_EQ(ReadByAgeAcrossAColdStart(cluster_, cluster_.leader(), 0s), "old");
}

TEST_F(Ages, GainNothingFromAColdStartByAClockThatIsALittleFast) {
  EXPECT_EQ(ReadByAgeAcrossAColdStart(cluster_, cluster_.leader(), 900ms), "old");
}

TEST_F(Ages, GainNothingFromAColdStartAfterASlowNodeHasRunAlone) {
  TestNode& slow = cluster_.nodes().front();
  cluster_.CutPower();
  cluster_.RunFor(5s);
  slow.StepWallClock(-900ms);
  slow.Restart();
  cluster_.WaitUntil([&] { return slow.serving() && slow.view()->leading; }, "it leads");
  EXPECT_EQ(ReadByAgeAcrossAColdStart(cluster_, slow, 0s), "old");
}

TEST_F(Ages, AreRightOrRefusedAfterAColdStartWithASlowClock) {
  TestNode& first = cluster_.nodes().front();
  cluster_.Put("k", "older");
  first.StepWallClock(-1h);
  for (const std::string value : {"old", "new"}) {
    cluster_.RunFor(20s);
    cluster_.Put("k", value);
    cluster_.CutPower();
    cluster_.RunFor(30s);
    first.Restart();
    cluster_.RunFor(3s);
    EXPECT_THAT(first.Get("k", When::Ago(10s)), AnyOf(value, "ERR"));
    EXPECT_EQ(first.Get("k", When::Ago(1s)), value);
  }
  cluster_.Put("k", "newest");
  cluster_.nodes()[1].Restart();
  cluster_.RunFor(3s);
  EXPECT_THAT(first.Get("k", When::Ago(10s)), AnyOf("new", "ERR"));
}

TEST_F(Ages, DatesBetweenTwoStepsStayReadable) {
  StepAllClocks(5s);
  cluster_.Put("k", "between");
  cluster_.RunFor(5s);
  const When between = When::Date(cluster_.leader().Now());
  cluster_.RunFor(5s);
  const When skipped = When::Date(cluster_.leader().Now() + 2s);
  StepAllClocks(5s);
  cluster_.Put("k", "after");
  for (int i = 1; i < 40; ++i) StepAllClocks(5s);
  cluster_.Cycle();
  RestartAll(cluster_);
  EXPECT_EQ(cluster_.follower().Get("k", between), "between");
  EXPECT_EQ(cluster_.follower().Get("k", skipped), "between");
}

// Only its last record tells that the time for which every node was down is unknown.
TEST(AgesAtAColdStart, AreNotCountedBeforeAllOfTheFirstBatchIsIn) {
  TestCluster cluster(
      {.nodes = 1, .node = {.tuning = {.record_bytes = 64, .records_in_flight = 1}}});
  TestNode& node = cluster.leader();
  node.Put("k", "old");
  cluster.RunFor(20s);
  node.Put("k", "new");
  cluster.CutPower();
  cluster.RunFor(1min);
  node.StepWallClock(-1h);
  cluster.store().conditions().least_latency = cluster.store().conditions().most_latency = 50ms;
  node.Restart();
  cluster.WaitUntil([&] { return node.serving(); }, "the node serves");
  int too_old = 0;
  for (int i = 0; i < 100; ++i) {
    if (node.Get("k", When::Ago(15s)) == "old") ++too_old;
    cluster.RunFor(20ms);
  }
  EXPECT_EQ(too_old, 0);
  EXPECT_EQ(node.Get("k", When::Ago(100ms)), "new");
}

TEST(AgesAtAColdStart, AreNotCountedByAFollowerBeforeAllOfTheFirstBatchIsIn) {
  TestCluster cluster(
      {.nodes = 1, .node = {.tuning = {.record_bytes = 16, .records_in_flight = 1}}});
  TestNode& leader = cluster.leader();
  TestNode& follower = cluster.AddNode({.may_lead = false});
  leader.Put("k", "old");
  cluster.RunFor(20s);
  leader.Put("k", "new");
  cluster.CutPower();
  cluster.RunFor(1min);
  leader.StepWallClock(-1h);
  follower.Restart();
  cluster.WaitUntil([&] { return follower.serving(); }, "the follower serves");
  cluster.store().SetDelay(leader.name(), 100ms);
  leader.Start();
  std::vector<Pending<std::string>> reads;
  for (int i = 0; i < 1000; ++i, cluster.RunFor(20ms)) {
    reads.push_back(follower.GetAsync("k", When::Ago(15s)));
  }
  for (auto& read : reads) ASSERT_THAT(read.get(), AnyOf("new", "ERR", "LAGGING"));
  // With the delay, any later batch that has the cluster's state outlasts a read too.
  cluster.store().SetDelay(leader.name(), 0s);
  EXPECT_EQ(follower.Get("k", When::Ago(100ms)), "new");
}

// The leader's word has the step from the batch's first record on, and the state from its last.
TEST(AgesAtAStep, GainNothingFromItBeforeAllOfItsBatchIsIn) {
  TestCluster cluster(
      {.nodes = 1, .node = {.tuning = {.record_bytes = 64, .records_in_flight = 1}}});
  TestNode& node = cluster.leader();
  cluster.store().SetDelay(node.name(), 20ms);
  node.Put("k", "old");
  cluster.RunFor(20s);
  node.Put("k", "new");
  cluster.RunFor(10s);
  node.StepWallClock(3s);
  cluster.store().StepWallClock(3s);
  std::vector<Pending<std::string>> reads;
  for (Duration age = 12s; age < 14s; age += 10ms, cluster.RunFor(10ms)) {
    reads.push_back(node.GetAsync("k", When::Ago(age)));
  }
  ASSERT_GT(cluster.times_reached("clock.majority_step"), 0);
  for (auto& read : reads) ASSERT_THAT(read.get(), AnyOf("old", "ERR"));
}

class LoneNode : public Ages {
 protected:
  LoneNode() : Ages(1) {}

  // S3's date is cut to whole seconds, and is earlier still if its answer was delayed.
  std::string ReadByDateAfterAnEarlyOne(Duration slow_by) {
    cluster_.Put("k", "v");
    cluster_.RunFor(5s);
    const When date = TrueDate();
    cluster_.RunFor(5s);
    cluster_.leader().StepWallClock(-slow_by);
    cluster_.store().StepWallClock(-1300ms);
    cluster_.RunFor(1s);
    cluster_.store().StepWallClock(1300ms);
    cluster_.RunFor(1s);
    return cluster_.leader().Get("k", date);
  }
};

TEST_F(LoneNode, WithASlowClockKeepsItsDatesThoughTheStoreGivesAnEarlyOne) {
  EXPECT_EQ(ReadByDateAfterAnEarlyOne(5s), "v");
}

TEST_F(LoneNode, KeepsItsDatesIfItsClockIsAboutAsSlow) {
  EXPECT_EQ(ReadByDateAfterAnEarlyOne(2s), "v");
}

class TwoNodes : public Ages {
 protected:
  TwoNodes() : Ages(2) {}
};

TEST_F(TwoNodes, AreNotDraggedBackByOneSlowClockAndACoarseDate) {
  const auto lag = [&] {
    const Timestamp written = cluster_.Put("k", "v");
    return TrueDate().ts - written;
  };
  cluster_.store().StepWallClock(-500ms);  // As S3's whole seconds are, on average.
  cluster_.RunFor(2min);
  ASSERT_LT(lag(), 100ms);
  cluster_.leader().StepWallClock(-5s);
  cluster_.RunFor(2min);
  EXPECT_LT(lag(), 100ms);
}

TEST_F(TwoNodes, APausedFollowerLeadsWithTheRightTime) {
  TestNode& leader = cluster_.leader();
  TestNode& paused = cluster_.follower();
  cluster_.Put("k", "old");
  // So that some reply is always on its way.
  cluster_.network().conditions() = {.least_latency = 150ms, .most_latency = 160ms};
  cluster_.RunFor(15s);
  paused.Freeze();
  leader.Put("k", "new");
  cluster_.RunFor(500ms);
  leader.Kill();
  cluster_.RunFor(20s);
  paused.Thaw();
  EXPECT_LT(ClockError(), kClockTolerance);
  EXPECT_EQ(paused.Get("k", When::Ago(10s)), "new");
}

TEST_F(TwoNodes, ADistantFollowerKeepsTheTimeThroughALeadInWhichItConfirmsNothing) {
  TestNode& leader = cluster_.leader();
  TestNode& distant = cluster_.follower();
  cluster_.Put("k", "v");
  cluster_.RunFor(30s);
  for (Duration latency = 100ms; latency <= 1500ms; latency += 100ms) {
    cluster_.network().conditions() = {.least_latency = latency, .most_latency = latency};
    cluster_.RunFor(500ms);
  }
  cluster_.RunFor(3s);
  ASSERT_GT(distant.view()->heard.slack, 2 * kClockTolerance);
  leader.Kill();
  cluster_.WaitUntil([&] { return distant.view()->leading; }, "it leads");
  cluster_.store().SetStalled(true);
  cluster_.WaitUntil([&] { return !distant.view()->leading; }, "it gives up");
  cluster_.store().SetStalled(false);
  cluster_.RunFor(10s);
  EXPECT_EQ(cluster_.times_reached("clock.at_odds"), 0);
  EXPECT_EQ(distant.Get("k", When::Ago(30s)), "v");
}

TEST_F(TwoNodes, AWrongClockThatComesBackAtOtherAddressesHasOneVote) {
  cluster_.RunFor(3s);
  cluster_.follower().Kill();
  for (int i = 0; i < 3; ++i) {
    TestNode& node = cluster_.AddNode({.clock = {.wall_offset = 1h}});
    cluster_.RunFor(1s);
    node.Kill();
  }
  EXPECT_LT(ClockError(), kClockTolerance);
}

TEST_F(TwoNodes, ALeaderThatIsALittleFastDoesNotBorrowTheStoresVote) {
  cluster_.RunFor(3s);
  cluster_.leader().StepWallClock(1400ms);
  cluster_.RunFor(5s);
  EXPECT_LT(ClockError(), kClockTolerance);
}

TEST(ReviewFindings, ReadOfAMomentAgoDoesNotChaseTheClock) {
  TestCluster cluster;
  cluster.Put("k", "v");
  cluster.store().conditions() = {.least_latency = 200ms, .most_latency = 210ms};
  cluster.RunFor(2s);
  EXPECT_EQ(cluster.follower().Get("k", When::Ago(10ms)), "v");
}

TEST(SimulationFindings, AgeOnAnIdleLeaderWaitsForNoRecord) {
  TestCluster cluster({.nodes = 1, .settings = {.lease = 3s}, .node = {.trust_clock = false}});
  cluster.Put("k", "v");
  cluster.RunFor(2s);
  for (int round = 0; round < 5; ++round, cluster.RunFor(130ms)) {
    const WorldTime began = cluster.world().now();
    ASSERT_EQ(cluster.leader().Get("k", When::Ago(1s)), "v");
    EXPECT_LT((cluster.world().now() - began) / 1ms, 20);
  }
}

TEST(AgeAfterAStall, IsServedIfItEndsWhileTheLastRecordWasHeld) {
  TestCluster cluster({.nodes = 1});
  TestNode& node = cluster.leader();
  cluster.RunFor(20s);
  cluster.Put("k", "v");
  {
    SimStore::Trap records(cluster.store(), Creates("log/", node), Fate::kHold);
    auto write = node.SubmitAsync(Write(OpKind::kPut, "other", "v"));
    WaitUntilCaught(cluster, records);
    node.Kill();
    cluster.RunFor(10s);
  }
  node.Restart();
  cluster.RunFor(5s);
  for (Duration age = 1s; age < 14s; age += 500ms) EXPECT_EQ(node.Get("k", When::Ago(age)), "v");
  EXPECT_EQ(node.Get("other", When::Ago(1s)), "v");
  EXPECT_NE(node.Get("other", When::Ago(16s)), "v");
}

TEST(AgeAfterAStall, IsServedFromItsEndThoughTheListingLacksTheRecord) {
  TestCluster cluster({.nodes = 1});
  TestNode& node = cluster.leader();
  cluster.RunFor(20s);
  cluster.Put("k", "v");
  SimStore::Trap record(cluster.store(), Creates("log/", node, 1), Fate::kHold);
  auto write = node.SubmitAsync(Write(OpKind::kPut, "other", "v"));
  WaitUntilCaught(cluster, record);
  const std::string name = record.caught().front();
  const SimStore::Trap later(cluster.store(), Creates(name.substr(0, name.rfind('/')), node),
                             Fate::kFail);
  cluster.WaitUntil([&] { return !node.view()->leading; }, "it gives up");
  const Timestamp applied = node.view()->applied_ts();
  record.Release();
  cluster.WaitUntil([&] { return node.view()->applied_ts() > applied; }, "it reads the record");
  cluster.store().SetUnreadable(name, true);
  cluster.RunFor(5s);
  // Its leader never logged the record's confirmation, so ages in the stall are in doubt.
  for (Duration age = 1s; age < 10s; age += 500ms) {
    EXPECT_THAT(node.Get("k", When::Ago(age)), testing::AnyOf("v", age < 5s ? "v" : "ERR"));
  }
}

// The second logs its step, and dies before it has dated the first one's last commits.
TEST(AgeAfterTwoLeaders, IsServedIfTheSecondDatedNothing) {
  TestCluster cluster({.nodes = 1});
  TestNode& node = cluster.leader();
  cluster.RunFor(20s);
  cluster.Put("k", "v");
  const int64_t epoch = EpochOf(node);
  AwaitLoggedConfirmations(cluster);
  node.Kill();
  cluster.RunFor(15s);
  node.Start();
  cluster.WaitUntil([&] { return node.serving() && node.view()->last_batch.epoch.number > epoch; },
                    "its first batch");
  node.Restart();
  cluster.RunFor(2s);
  for (Duration age = 1s; age < 14s; age += 500ms) EXPECT_EQ(node.Get("k", When::Ago(age)), "v");
}

// The only leader's clock is fast. It is lost before it logs the other nodes' clocks.
TEST(AgeWhileClocksDisagree, DoesNotWaitOutItsTimeForEvidence) {
  TestCluster cluster({.nodes = 1, .node = {.trust_clock = false}});
  TestNode& leader = cluster.leader();
  TestNode& follower = cluster.AddNode({.may_lead = false, .trust_clock = false});
  cluster.Put("k", "v");
  cluster.RunFor(20s);
  leader.StepWallClock(1h);
  leader.Restart();
  leader.Put("other", "v");
  cluster.RunFor(300ms);
  auto read = follower.GetAsync("k", When::Ago(10s));
  cluster.RunFor(400ms);
  leader.Kill();
  EXPECT_THAT(read.get(), AnyOf("v", "ERR"));
}

TEST(AgeOnAThawedFollower, DoesNotWaitIfTheStoresClockShowsTheFreeze) {
  TestCluster cluster({.node = {.host_clock = true, .trust_clock = false}});
  TestNode& follower = cluster.follower();
  cluster.Put("k", "v");
  cluster.RunFor(3s);
  follower.FreezeWithClock();
  cluster.RunFor(6s);
  follower.Thaw();
  cluster.RunFor(500ms);
  const WorldTime began = cluster.world().now();
  EXPECT_EQ(follower.Get("k", When::Ago(1s)), "v");
  EXPECT_LT((cluster.world().now() - began) / 1ms, 100);
}

TEST_F(Ages, AreServedOnceANewLeaderWithAFastClockHasHeardTheOthers) {
  cluster_.Put("k", "v");
  cluster_.RunFor(20s);
  TestNode& fast = cluster_.follower();
  fast.StepWallClock(1h);
  cluster_.Promote(fast);
  EXPECT_EQ(fast.Get("k", When::Ago(10s)), "v");
}

TEST_F(Ages, AreNotAllowedForSlewsFromBeforeThem) {
  for (int i = 0; i < 8; ++i, cluster_.RunFor(200s)) StepAllClocks(900ms);
  cluster_.Put("k", "old");
  cluster_.RunFor(1s);
  cluster_.Put("k", "new");
  cluster_.RunFor(20min + 500ms);
  EXPECT_EQ(cluster_.follower().Get("k", When::Ago(20min)), "new");
}

// So an age cannot also be counted on the timestamps, from those that its connection has seen.
TEST_F(Ages, LeaveOutWhatTheClockHasGainedBySlewing) {
  cluster_.Put("k", "old");
  StepAllClocks(900ms);
  const Timestamp written = cluster_.Put("k", "new");
  cluster_.RunFor(20s - 50ms);
  TestClient client = cluster_.leader().Connect();
  ASSERT_GT(client.Submit(Write(OpKind::kPut, "other", "v"))->ts - 20s, written);
  EXPECT_EQ(client.Get("k", When::Ago(20s)), "old");
}

}  // namespace
}  // namespace varve::sim
