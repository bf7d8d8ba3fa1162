// Reads by date, when wall clocks are wrong (F7, F9).
#include "base/limits.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

class Dates : public testing::Test {
 protected:
  When TrueDate() { return When::Date(cluster_.outside().WallTime()); }
  void StepAllClocks(Duration step) {
    for (TestNode& node : cluster_.nodes()) node.StepWallClock(step);
    cluster_.RunFor(3s);
  }
  // The first node is alone for a minute.
  void StartColdWith(Duration first_clock_error) {
    cluster_.CutPower();
    cluster_.RunFor(30s);
    cluster_.nodes().front().StepWallClock(first_clock_error);
    cluster_.nodes().front().Restart();
    cluster_.RunFor(1min);
  }
  void StartTheRest() {
    for (TestNode& node : cluster_.nodes()) {
      if (!node.running()) node.Restart();
    }
    cluster_.RunFor(3s);
  }
  void ExpectEverywhere(When when, const std::string& expected) {
    for (TestNode& node : cluster_.nodes()) EXPECT_EQ(node.Get("k", when), expected);
  }

  TestCluster cluster_{{.settings = {.retention = 24h, .checkpoint_interval = 1h}}};
};

TEST_F(Dates, ReadAtTheirOwnTimestampsWhileTheClocksAreRight) {
  cluster_.Put("k", "old");
  const Timestamp written = cluster_.Put("k", "new");
  ExpectEverywhere(When::Date(written - 1us), "old");
  ExpectEverywhere(When::Date(written), "new");
}

TEST_F(Dates, AFastFirstNodeDoesNotMoveTheClock) {
  StartColdWith(5min);
  cluster_.Put("k", "alone");
  cluster_.RunFor(100ms);
  const When near = TrueDate();
  cluster_.RunFor(1s);  // Only the store's clock is right, and it may give whole seconds.
  const When alone = TrueDate();
  StartTheRest();
  cluster_.Put("k", "together");
  cluster_.RunFor(100ms);

  ExpectEverywhere(TrueDate(), "together");
  ExpectEverywhere(alone, "alone");
  for (TestNode& node : cluster_.nodes()) {
    EXPECT_THAT(node.Get("k", near), testing::AnyOf("alone", "ERR"));
  }
}

TEST_F(Dates, ThoseThatASlowFirstNodeSpoiledAreRefused) {
  cluster_.Put("k", "before");
  cluster_.RunFor(100ms);
  const When before = TrueDate();
  cluster_.RunFor(2s);
  StartColdWith(-5min);
  const When before_the_write = When::Date(TrueDate().ts - 10s);
  cluster_.Put("k", "alone");
  StartTheRest();

  ExpectEverywhere(before, "before");
  ExpectEverywhere(before_the_write, "ERR");
  ExpectEverywhere(TrueDate(), "alone");
}

TEST_F(Dates, OneWrongClockAmongThreeSpoilsNone) {
  for (const Duration error : {Duration(1h), Duration(-2h)}) {
    cluster_.leader().StepWallClock(error);
    cluster_.RunFor(5min);
    cluster_.Put("k", "v");
    cluster_.RunFor(100ms);
    ExpectEverywhere(TrueDate(), "v");
    EXPECT_LT(std::chrono::abs(cluster_.leader().Now() - TrueDate().ts), kClockTolerance);
  }
}

TEST_F(Dates, ASlowNodeThatLeadsAfterAnOutageSpoilsNone) {
  TestNode& slow = cluster_.leader();
  for (TestNode& node : cluster_.nodes()) {
    if (&node == &slow) continue;
    node.options().may_lead = false;
    node.Restart();
  }
  cluster_.Put("k", "v");
  slow.StepWallClock(-1h);
  cluster_.store().SetStalled(true);
  cluster_.RunFor(15s);
  const When in_the_outage = TrueDate();
  cluster_.RunFor(5s);
  cluster_.store().SetStalled(false);
  cluster_.RunFor(10s);

  ASSERT_GT(EpochOf(slow), 1);
  ExpectEverywhere(in_the_outage, "v");
}

TEST_F(Dates, LateProbesDoNotMakeTheClockSeemAhead) {
  cluster_.Set("lease", 1min);
  cluster_.Put("k", "v");
  cluster_.RunFor(3s);
  const When before = TrueDate();
  TestNode& leader = cluster_.leader();
  leader.StepWallClock(-1h);
  leader.Freeze();
  cluster_.RunFor(8s);
  leader.Thaw();
  cluster_.RunFor(5s);
  ExpectEverywhere(before, "v");
}

TEST_F(Dates, AreRefusedFromWhenEveryClockWasAheadEvenAfterItIsRight) {
  const auto step = [&](Duration by) {
    cluster_.store().StepWallClock(by);
    StepAllClocks(by);
  };
  step(10s);
  const Timestamp written = cluster_.Put("k", "v");
  const When after_the_write = TrueDate();
  cluster_.RunFor(2s);
  step(-10s);
  ExpectEverywhere(after_the_write, "ERR");
  ExpectEverywhere(TrueDate(), "v");
  ExpectEverywhere(When::At(written), "v");

  cluster_.RunFor(40min);
  cluster_.Cycle();
  RestartAll(cluster_);
  ExpectEverywhere(after_the_write, "ERR");
  ExpectEverywhere(TrueDate(), "v");
}

TEST_F(Dates, AreRightWhileTheClustersClockIsAheadOfAllOthers) {
  StepAllClocks(1h);
  StepAllClocks(-1h);
  const Timestamp written = cluster_.Put("k", "old");
  cluster_.RunFor(100ms);
  const When date = TrueDate();
  ASSERT_GT(written, date.ts + 59min);
  cluster_.Put("k", "new");
  ExpectEverywhere(date, "old");
}

// The successor times the failover, and what it gains in that could hide a short freeze.
TEST(DateBeforeAFailover, IsNotTooNewIfTheSuccessorsClockIsFast) {
  TestCluster cluster({.nodes = 1, .settings = {.lease = 8s}});
  TestNode& old = cluster.leader();
  TestNode& next = cluster.AddNode({.clock = {.drift_ppm = 10'000}});
  cluster.Put("k", "old");
  cluster.RunFor(20s);
  old.FreezeWithClock();
  cluster.RunFor(60ms);
  old.Thaw();
  const When date = When::Date(cluster.outside().WallTime());
  cluster.RunFor(20ms);
  cluster.Put("k", "new");
  cluster.RunFor(300ms);
  SimStore::Trap last(cluster.store(), Creates("log/", old), Fate::kHold);
  auto write = old.SubmitAsync(Write(OpKind::kPut, "other", "v"));
  WaitUntilCaught(cluster, last);
  old.Freeze();
  last.Release();
  cluster.RunFor(30s);
  ASSERT_TRUE(next.view()->leading);
  EXPECT_EQ(next.Get("k", date), "old");
}

}  // namespace
}  // namespace varve::sim
