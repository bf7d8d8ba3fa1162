// Machines that are frozen together with their monotonic clocks (F10).
#include "base/counter.h"
#include "base/limits.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

constexpr Settings kForgetsTokens{.retention = 1h, .checkpoint_interval = 5s};

Commit PutWithToken(std::string value) {
  Commit commit = Write(OpKind::kPut, "k", std::move(value));
  commit.token = "t";
  return commit;
}

struct Frozen {
  bool leads = false;
  bool host_clock = false;
};

class LongFreeze : public testing::TestWithParam<Frozen> {
 protected:
  TestCluster cluster_{{.settings = kForgetsTokens, .node = {.host_clock = GetParam().host_clock}}};
  TestNode& frozen_ = GetParam().leads ? cluster_.leader() : cluster_.follower();
};

TEST_P(LongFreeze, DoesNotApplyAWriteAgainAfterItsTokenIsForgotten) {
  TestClient client = frozen_.Connect();
  ASSERT_EQ(client.Get("k"), kAbsent);
  frozen_.FreezeWithClock();
  auto first_copy = client.SubmitAsync(PutWithToken("old"));
  cluster_.RunFor(5s);
  ASSERT_EQ(Outcome(cluster_.leader().Submit(PutWithToken("old"))), "OK");
  cluster_.Put("k", "newer");
  cluster_.RunFor(kTokenLifetime + 30s);
  frozen_.Thaw();

  EXPECT_NE(Outcome(first_copy.get()), "OK");
  cluster_.CatchUp();
  EXPECT_EQ(Outcome(client.Submit(Write(OpKind::kPut, "other", "v"))), "OK");
  EXPECT_EQ(client.Get("k"), "newer");
}

INSTANTIATE_TEST_SUITE_P(All, LongFreeze,
                         testing::Values(Frozen{}, Frozen{.leads = true},
                                         Frozen{.host_clock = true}, Frozen{true, true}),
                         [](const auto& info) {
                           return std::string(info.param.leads ? "Leader" : "Follower") +
                                  (info.param.host_clock ? "WithHostClock" : "");
                         });

TEST(Freeze, RecentReadsAreRefusedOnceTheLogShowsIt) {
  TestCluster cluster;
  TestNode& frozen = cluster.follower();
  const Timestamp before = cluster.Put("k", "old");
  cluster.CatchUp();
  frozen.Isolate();
  frozen.FreezeWithClock();
  cluster.RunFor(1min);
  cluster.Put("k", "new");
  frozen.Thaw();
  cluster.WaitUntil([&] { return frozen.view()->applied_ts() > before + 10s; }, "a later record");
  frozen.CutOffFromStore();

  EXPECT_EQ(frozen.Get("k", When::Recent()), "LAGGING");
  cluster.Heal();
  cluster.CatchUp();
  EXPECT_EQ(frozen.Get("k", When::Recent()), "new");
}

TEST(Freeze, TheHostsClockShowsItBeforeTheFirstRead) {
  for (const bool leads : {false, true}) {
    TestCluster cluster({.node = {.host_clock = true}});
    TestNode& frozen = leads ? cluster.leader() : cluster.follower();
    cluster.Put("k", "old");
    cluster.CatchUp();
    frozen.Isolate();
    frozen.CutOffFromStore();
    frozen.FreezeWithClock();
    cluster.RunFor(1min);
    cluster.Put("k", "new");
    auto latest = frozen.GetAsync("k");
    auto recent = frozen.GetAsync("k", When::Recent());
    frozen.Thaw();

    EXPECT_EQ(latest.get(), "LAGGING");
    EXPECT_EQ(recent.get(), "LAGGING");
  }
}

TEST(Freeze, IsNotSuspectedAfterAPauseOrAStepOfTheClustersClock) {
  TestCluster cluster({.node = {.host_clock = true}});
  TestNode& paused = cluster.follower();
  paused.Freeze();
  cluster.RunFor(1min);
  paused.Thaw();
  for (TestNode& node : cluster.nodes()) node.StepWallClock(1h);
  cluster.RunFor(5s);

  ASSERT_EQ(cluster.times_reached("clock.majority_step"), 1);
  for (TestNode& node : cluster.nodes()) EXPECT_EQ(node.node().freezes().noticed_at(), kLongAgo);
}

TEST(Freeze, CountsOnceThoughBothTheLeaderAndTheHostShowIt) {
  TestCluster cluster({.node = {.host_clock = true}});
  TestNode& frozen = cluster.follower();
  frozen.FreezeWithClock();
  cluster.RunFor(kLongPause * 4 / 5);
  frozen.Thaw();
  cluster.RunFor(2s);

  EXPECT_NE(frozen.node().freezes().noticed_at(), kLongAgo);
  EXPECT_EQ(frozen.node().freezes().long_noticed_at(), kLongAgo);
}

// The parameter says whether the nodes have a host clock.
class StartWhileTheLogStandsStill : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(HostClock, StartWhileTheLogStandsStill, testing::Bool());

TEST_P(StartWhileTheLogStandsStill, IsNotReportedAsAFreeze) {
  const bool host_clock = GetParam();
  TestCluster cluster({.nodes = 2, .node = {.host_clock = host_clock, .trust_clock = false}});
  TestNode& leader = cluster.leader();
  TestNode& starter = cluster.follower();
  const Counter& noticed = **std::ranges::find(Counter::All(), "freezes_noticed", &Counter::name);
  const uint64_t before = noticed.total();
  starter.Kill();
  leader.Freeze();
  cluster.RunFor(10s);
  starter.options().may_lead = false;
  starter.Restart();
  cluster.RunFor(2s);
  leader.Thaw();
  cluster.CatchUp();

  // Only a node with no host clock has to allow for one.
  EXPECT_EQ(cluster.times_reached("freezes.shown_by_stamp") > 0, !host_clock);
  EXPECT_EQ(noticed.total(), before);
}

}  // namespace
}  // namespace varve::sim
