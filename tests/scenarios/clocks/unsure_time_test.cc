// Reads by date and by age, when the node cannot be sure of the time (F9, F10).
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

using testing::AnyOf;

constexpr Settings kKeepsHistory{.retention = 24h, .checkpoint_interval = 1h};

class SlowFirstNode : public testing::Test {
 protected:
  // Gives a true date that is 10 s before "new" was written.
  When WriteWhileBehind() {
    cluster_.Put("k", "old");
    cluster_.CutPower();
    cluster_.RunFor(30s);
    first_.StepWallClock(-5min);
    first_.Restart();
    cluster_.RunFor(1min);
    const When date = When::Date(cluster_.outside().WallTime());
    cluster_.RunFor(10s);
    cluster_.Put("k", "new");
    return date;
  }

  TestCluster cluster_{{.settings = kKeepsHistory}};
  TestNode& first_ = cluster_.nodes().front();
};

TEST_F(SlowFirstNode, ShowsNoLaterWriteAtADate) {
  const When date = WriteWhileBehind();
  cluster_.RunFor(1min);
  EXPECT_THAT(first_.Get("k", date), AnyOf("old", "ERR"));
}

TEST_F(SlowFirstNode, SpoilsNoDateUnnoticedOnceItsClockIsSetAndItRestarts) {
  const When date = WriteWhileBehind();
  cluster_.CutPower();
  first_.StepWallClock(5min);
  for (TestNode& node : cluster_.nodes()) node.Restart();
  cluster_.RunFor(1min);
  for (TestNode& node : cluster_.nodes()) EXPECT_THAT(node.Get("k", date), AnyOf("old", "ERR"));
}

// The parameter is whether the machine's clock stops with it.
class ThawedFollower : public testing::TestWithParam<bool> {};

TEST_P(ThawedFollower, CountsAnAgeFromTheTrueTime) {
  TestCluster cluster({.settings = kKeepsHistory, .node = {.host_clock = true}});
  TestNode& frozen = cluster.follower();
  cluster.Put("k", "old");
  cluster.RunFor(10s);
  GetParam() ? frozen.FreezeWithClock() : frozen.Freeze();
  cluster.RunFor(10s);
  cluster.Put("k", "new");
  cluster.RunFor(1min);
  auto read = frozen.GetAsync("k", When::Ago(2s));
  frozen.Thaw();
  EXPECT_THAT(read.get(), AnyOf("new", "LAGGING"));
}

TEST_P(ThawedFollower, CountsNoAgeFromAReplyThatWaitedForIt) {
  TestCluster cluster({.settings = kKeepsHistory, .node = {.host_clock = true}});
  TestNode& frozen = cluster.follower();
  cluster.Put("k", "old");
  // So that some reply is always on its way.
  cluster.network().conditions() = {.least_latency = 150ms, .most_latency = 160ms};
  cluster.RunFor(10s);
  GetParam() ? frozen.FreezeWithClock() : frozen.Freeze();
  cluster.RunFor(1s);
  frozen.Isolate();
  frozen.CutOffFromStore();
  cluster.Put("k", "new");
  cluster.RunFor(1min);
  frozen.Thaw();
  cluster.RunFor(10ms);
  EXPECT_EQ(frozen.Get("k", When::Ago(2s)), "LAGGING");
}

TEST(ThawedFollowerWithNoHostClock, CountsTheAgeOfAWaitingReadAgainOnceItKnowsTheTime) {
  TestCluster cluster({.settings = {.retention = 24h, .checkpoint_interval = 1s}});
  TestNode& frozen = cluster.follower();
  cluster.Put("k", "old");
  cluster.RunFor(10s);
  frozen.FreezeWithClock();
  frozen.Isolate();
  frozen.CutOffFromStore();
  cluster.RunFor(10s);
  cluster.Put("k", "new");
  // The log is collected meanwhile, so the first news that the node gets shows the freeze.
  cluster.RunFor(1min);
  frozen.Thaw();
  cluster.RunFor(100ms);
  auto read = frozen.GetAsync("k", When::Ago(1ms));
  cluster.RunFor(10ms);

  Pause woken("read.before_view", frozen.name());
  cluster.store().SetCutOff(frozen.name(), false);
  woken.WaitUntilReached();
  cluster.Heal();
  cluster.RunFor(1s);
  woken.Release();
  EXPECT_EQ(read.get(), "new");
}

INSTANTIATE_TEST_SUITE_P(All, ThawedFollower, testing::Bool());

}  // namespace
}  // namespace varve::sim
