// Wall clocks that are wrong by an hour.
#include "base/limits.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

// The pin, the token and the history would each be gone if an hour had really passed.
class WrongClock : public testing::TestWithParam<Duration> {
 protected:
  void SetUp() override {
    cluster_.Put("k", "new");
    newest_ = cluster_.Put("k", "newer");
    cluster_.Pin(newest_, 10min);
    cluster_.Cycle();
  }

  void ExpectNothingLost() {
    for (int i = 0; i < 5; ++i, cluster_.RunFor(2s)) {
      const Timestamp ts = cluster_.Put("other", "v");
      EXPECT_GT(ts, std::exchange(newest_, ts));
      cluster_.Cycle();
    }
    EXPECT_EQ(CountPins(cluster_.leader()), 1);
    EXPECT_EQ(cluster_.leader().Submit(Increment("n", "token"))->ts, tokened_);
    EXPECT_EQ(cluster_.leader().Get("k", history_), "old");
  }

  TestCluster cluster_{{.settings = {.retention = 10min, .checkpoint_interval = 1h}}};
  Timestamp history_ = cluster_.Put("k", "old");
  Timestamp tokened_ = cluster_.leader().Submit(Increment("n", "token"))->ts;
  Timestamp newest_;
};

TEST_P(WrongClock, OnTheNextLeaderLosesNothing) {
  TestNode& next = cluster_.follower(0);
  cluster_.follower(1).options().may_lead = false;
  cluster_.follower(1).Restart();
  next.StepWallClock(GetParam());
  cluster_.leader().Kill();
  ASSERT_EQ(&cluster_.leader(), &next);
  ExpectNothingLost();
  EXPECT_LT(next.Now() - history_, 1min);
}

TEST_P(WrongClock, SteppedOnTheLeaderLosesNothing) {
  cluster_.leader().StepWallClock(GetParam());
  ExpectNothingLost();
  EXPECT_LT(cluster_.leader().Now() - history_, 1min);
}

TEST_P(WrongClock, SteppedOnEveryNodeLosesNothing) {
  for (TestNode& node : cluster_.nodes()) node.StepWallClock(GetParam());
  ExpectNothingLost();
  EXPECT_EQ(cluster_.times_reached("clock.majority_step"), GetParam() > 0s ? 1 : 0);
}

TEST_P(WrongClock, OnTheFirstNodeUpAfterAPowerCutLosesNothing) {
  cluster_.CutPower();
  TestNode& first = cluster_.nodes().front();
  first.StepWallClock(GetParam());
  first.Restart();
  ExpectNothingLost();
  EXPECT_LT(first.Now() - history_, 1min);
  RestartAll(cluster_);
  ExpectNothingLost();
}

INSTANTIATE_TEST_SUITE_P(All, WrongClock, testing::Values(-1h, 1h),
                         [](const auto& info) { return info.param < 0s ? "Slow" : "Fast"; });

TEST(ClockStep, RefusesNothingThatIsOnItsWay) {
  TestCluster cluster;
  const int64_t pin = cluster.Pin(cluster.Put("k", "v"));
  cluster.store().conditions().least_latency = cluster.store().conditions().most_latency = 20ms;
  for (TestNode& node : cluster.nodes()) node.StepWallClock(1h);
  std::vector<Pending<Result<Receipt>>> answers;
  for (int i = 0; i < 1000; ++i, cluster.RunFor(5ms)) {
    TestNode& node = cluster.nodes()[i % 3];
    answers.push_back(node.SubmitAsync(Write(OpKind::kPut, "k", "v")));
    answers.push_back(node.SubmitAsync(RenewPin{.id = pin, .lifetime = 1min}));
  }
  ASSERT_EQ(cluster.times_reached("clock.majority_step"), 1);
  for (auto& answer : answers) ASSERT_EQ(Outcome(answer.get()), "OK");
}

TEST(ClockStep, ClosesNoTicketThatIsInUse) {
  TestCluster cluster;
  cluster.RunFor(3s);
  Pause pause("write.uploaded");
  auto write = cluster.follower().SubmitAsync(Write(OpKind::kPut, "k", Large('x')));
  pause.WaitUntilReached();
  for (TestNode& node : cluster.nodes()) node.StepWallClock(1h);
  cluster.WaitUntil([&] { return cluster.times_reached("clock.majority_step") > 0; }, "a step");
  cluster.Cycle();
  pause.Release();

  EXPECT_EQ(Outcome(write.get()), "OK");
  CollectWithoutStragglers(cluster);
  cluster.ExpectMatchesOracle();
}

// Whether or not its node had heard of the step when it sent it.
TEST(ClockStep, GivesALateWriteNoMoreTime) {
  for (const Duration since_step : {0ms, 1000ms}) {
    TestCluster cluster({.settings = {.lease = 10s}});
    TestNode& leader = cluster.leader();
    TestNode& follower = cluster.follower();
    for (TestNode& node : cluster.nodes()) node.StepWallClock(1h);
    cluster.WaitUntil([&] { return cluster.times_reached("clock.majority_step") > 0; }, "a step");
    cluster.RunFor(since_step);
    cluster.Block(follower, leader);
    auto answer = follower.SubmitAsync(Write(OpKind::kPut, "k", "v"));
    cluster.RunFor(kRequestTimeout - 500ms);
    cluster.Heal();
    EXPECT_NE(Outcome(answer.get()), "OK");
    cluster.RunFor(5s);
    EXPECT_GT(cluster.times_reached("admission.deadline_passed"), 0);
    EXPECT_EQ(leader.Get("k"), kAbsent);
  }
}

TEST(ReviewFindings, LeaderThatBrieflyHearsNobodyDoesNotStepToItsOwnWrongClock) {
  TestCluster cluster;
  TestNode& leader = cluster.leader();
  leader.StepWallClock(1h);
  cluster.RunFor(3s);
  const Timestamp before = cluster.Put("k", "v");
  leader.Isolate();
  cluster.RunFor(1500ms);
  cluster.Heal();
  EXPECT_LT(cluster.Put("k", "v") - before, 1min);
}

TEST(SimulationFindings, ReturningLeaderDoesNotExpirePinsByResumingItsOwnOldClock) {
  TestCluster cluster({.nodes = 2});
  TestNode& first = cluster.leader();
  TestNode& second = cluster.follower();
  // The log stands still for a minute, which the restarted node's slow wall clock hides from it.
  first.Freeze();
  second.Kill();
  cluster.RunFor(1min);
  second.StepWallClock(-1h);
  second.Restart();
  const int64_t id = cluster.Pin(cluster.Put("k", "v"), 30s);
  second.Kill();
  first.Thaw();
  cluster.RunFor(5s);
  EXPECT_EQ(Outcome(cluster.leader().Submit(RenewPin{id, 1h})), "OK");
}

TEST(SimulationFindings, FollowerThatMissedAStepOfTheClockDoesNotCallTheNewTimeFuture) {
  TestCluster cluster;
  TestNode& follower = cluster.follower();
  cluster.RunFor(3s);
  follower.Isolate();
  follower.CutOffFromStore();
  for (TestNode& node : cluster.nodes()) node.StepWallClock(1h);
  cluster.RunFor(500ms);
  const Timestamp ts = cluster.Put("k", "v");
  ASSERT_GT(cluster.times_reached("clock.majority_step"), 0);
  auto read = follower.GetAsync("k", ts);
  cluster.RunFor(100ms);
  cluster.Heal();
  EXPECT_EQ(read.get(), "v");
}

}  // namespace
}  // namespace varve::sim
