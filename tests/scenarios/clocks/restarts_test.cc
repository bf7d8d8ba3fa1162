// Dates, ages and the horizon across the death of a leader, and of every node (F9).
#include "base/limits.h"
#include "tests/scenarios/clocks/confirmations.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

using testing::AnyOf;

class Restarts : public testing::TestWithParam<StoreDates> {
 protected:
  Restarts() { cluster_.store().conditions().dates = GetParam(); }

  When TrueDate() { return When::Date(cluster_.outside().WallTime()); }
  When AgeOf(When date) { return When::Ago(TrueDate().ts - date.ts); }
  TestNode& AddNodes(int count) {
    for (int i = 0; i < count; ++i) cluster_.AddNode({.trust_clock = false});
    cluster_.Put("k", "old");
    cluster_.RunFor(5s);
    return cluster_.leader();
  }

  TestCluster cluster_{{.nodes = 0, .settings = {.retention = 24h, .checkpoint_interval = 1s}}};
};

TEST_P(Restarts, ShowNoWriteOfALeaderThatDiedAsItThawedAtAnEarlierDate) {
  TestNode& leader = AddNodes(1);
  const When frozen = TrueDate();
  leader.FreezeWithClock();
  leader.StepWallClock(-30s);
  cluster_.RunFor(30s);
  leader.Thaw();
  ASSERT_LT(leader.Put("k", "new"), frozen.ts + 1s);
  leader.Kill();
  TestNode& heir = cluster_.AddNode();
  cluster_.RunFor(5s);
  for (Duration since = 0s; since < 30s; since += 500ms) {
    EXPECT_THAT(heir.Get("k", When::Date(frozen.ts + since)), AnyOf("old", "ERR"));
  }
  EXPECT_EQ(heir.Get("k", When::Date(frozen.ts + 33s)), "new");
}

// The listing of the last record then shows as much time since as there would be with no freeze.
TEST_P(Restarts, ShowNoWriteFromAfterAFreezeIfASlowStoreIsSetRightMeanwhile) {
  cluster_.store().StepWallClock(-30s);
  TestNode& leader = AddNodes(1);
  cluster_.RunFor(5s);
  const When frozen = TrueDate();
  leader.FreezeWithClock();
  cluster_.RunFor(20s);
  leader.Thaw();
  leader.Put("k", "new");
  leader.Kill();
  cluster_.store().StepWallClock(30s);
  leader.Restart();
  cluster_.RunFor(5s);
  for (Duration since = 0s; since < 20s; since += 500ms) {
    ASSERT_THAT(leader.Get("k", When::Date(frozen.ts + since)), AnyOf("old", "ERR"));
    ASSERT_THAT(leader.Get("k", AgeOf(When::Date(frozen.ts + since))), AnyOf("old", "ERR"));
  }
}

TEST_P(Restarts, LeaveTheTimeWithNoLeaderReadableHoweverSoonEachDies) {
  TestNode& node = AddNodes(1);
  std::vector<When> dates;
  for (int i = 0; i < 10; ++i) {
    node.Put("k", std::to_string(i));
    AwaitLoggedConfirmations(cluster_);
    node.Kill();
    cluster_.RunFor(30s);
    dates.push_back(TrueDate());
    cluster_.RunFor(30s);
    node.Restart();
    node.Put("other", "v");
    cluster_.RunFor(300ms);
  }
  for (size_t i = 0; i < dates.size(); ++i) {
    EXPECT_EQ(node.Get("k", dates[i]), std::to_string(i));
    EXPECT_EQ(node.Get("k", AgeOf(dates[i])), std::to_string(i));
  }
}

TEST_P(Restarts, DoNotMakeAPastDateSeemFuture) {
  TestNode& node = AddNodes(1);
  node.Kill();
  cluster_.RunFor(1min);
  const When date = TrueDate();
  cluster_.store().SetDelay(node.name(), 100ms);
  node.Restart();
  std::vector<Pending<std::string>> reads;
  for (int i = 0; i < 300; ++i, cluster_.RunFor(20ms)) reads.push_back(node.GetAsync("k", date));
  for (auto& read : reads) ASSERT_THAT(read.get(), AnyOf("old", "LAGGING"));
  EXPECT_EQ(node.Get("k", date), "old");
}

TEST_P(Restarts, NeitherStopTheHorizonNorHurryIt) {
  TestNode& node = AddNodes(1);
  cluster_.Set("retention", 7s);
  std::vector<Timestamp> written;
  for (size_t i = 0; i < 100; ++i) {
    written.push_back(node.Put("k", "v"));
    cluster_.RunFor(2s);
    if (i >= 2) ASSERT_LE(node.view()->horizon(), written[i - 2]);
    // Leaders have run for 8.2 s since then, and the horizon moves once a second.
    if (i >= 4) ASSERT_GT(node.view()->horizon(), written[i - 4] + 1800ms);
    node.Kill();
    cluster_.RunFor(1min);
    node.Restart();
  }
}

TEST_P(Restarts, OnAStoreThatIsALittleSlowCostNoAgeOrQuietDate) {
  for (const Duration slower : {1050ms, 150ms}) {
    cluster_.store().StepWallClock(-slower);
    AddNodes(cluster_.nodes().empty() ? 3 : 0);
    const When before = TrueDate();
    cluster_.CutPower();
    cluster_.RunFor(10s);
    RestartAll(cluster_);
    for (int i = 0; i < 100; ++i, cluster_.RunFor(100ms)) cluster_.Put("other", "v");
    EXPECT_LT(TrueDate().ts - cluster_.Put("other", "v"), kClockTolerance);
    for (Duration since = 0s; since < 20s; since += 250ms) {
      const When date = When::Date(before.ts + since);
      // Either clock may be the right one, so no date near a write can be served.
      const bool is_quiet = since <= 9500ms && GetParam() == StoreDates::kExact;
      const std::string found = cluster_.follower().Get("k", date);
      EXPECT_THAT(found, AnyOf("old", is_quiet ? "old" : "ERR")) << since / 1ms;
      EXPECT_EQ(cluster_.follower().Get("k", AgeOf(date)), "old") << since / 1ms;
    }
  }
}

TEST_P(Restarts, OnAStoreThatIsALittleSlowCostNoAgeAtAnyPhaseOfItsSeconds) {
  AddNodes(3);
  cluster_.store().StepWallClock(-1200ms);
  for (Duration down = 10s; down < 12s; down += 70ms) {
    cluster_.RunFor(down - 5s);
    cluster_.Put("other", "v");
    const When before = TrueDate();
    AwaitLoggedConfirmations(cluster_);
    cluster_.CutPower();
    cluster_.RunFor(down);
    RestartAll(cluster_);
    for (int i = 0; i < 30; ++i, cluster_.RunFor(100ms)) {
      cluster_.Put("other", "v");
      for (Duration since = 0s; since < down; since += 500ms) {
        ASSERT_EQ(cluster_.follower().Get("k", AgeOf(When::Date(before.ts + since))), "old")
            << down / 1ms << " " << i << " " << since / 1ms;
      }
    }
  }
}

TEST_P(Restarts, AreNotNeededToForgetOneWrongDateFromTheStore) {
  const Duration doubt = GetParam() == StoreDates::kExact ? 100ms : kClockTolerance;
  TestNode& leader = AddNodes(3);
  for (const Duration error : {1h, -1h}) {
    const When before = TrueDate();
    cluster_.store().StepWallClock(error);
    leader.Put("other", "v");
    cluster_.store().StepWallClock(-error);
    for (Duration since = -2s; since < 3s; since += 100ms, cluster_.RunFor(100ms)) {
      ASSERT_EQ(cluster_.follower().Get("k", AgeOf(before)), "old");
      const bool is_near = std::chrono::abs(since) < doubt;
      ASSERT_THAT(cluster_.follower().Get("k", When::Date(before.ts + since)),
                  AnyOf("old", is_near ? "ERR" : "old"));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(All, Restarts,
                         testing::Values(StoreDates::kExact, StoreDates::kWholeSeconds));

}  // namespace
}  // namespace varve::sim
