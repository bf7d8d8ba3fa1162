// Reads by date and by age, when the nodes' own clocks do not show that they are wrong (F9).
#include "base/limits.h"
#include "tests/scenarios/captured_log.h"
#include "tests/scenarios/clocks/confirmations.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

using testing::AnyOf;

// The parameter is how far the wrong clocks are ahead.
class StoreClockAndDates : public testing::TestWithParam<Duration> {
 protected:
  When TrueDate() { return When::Date(cluster_.outside().WallTime()); }
  void StepNodes(Duration step) {
    for (TestNode& node : cluster_.nodes()) node.StepWallClock(step);
  }
  // Gives the true date between "old" and "new". A date is exact only to within 1 s.
  When WriteAroundADate() {
    cluster_.RunFor(10s);
    cluster_.Put("k", "older");
    cluster_.RunFor(10s);
    cluster_.Put("k", "old");
    cluster_.RunFor(1100ms);
    const When date = TrueDate();
    cluster_.RunFor(1100ms);
    cluster_.Put("k", "new");
    cluster_.RunFor(10s);
    return date;
  }

  TestCluster cluster_;
};

TEST_P(StoreClockAndDates, AreRefusedWhileEveryNodeIsWrong) {
  cluster_.Put("k", "before");
  const When before = TrueDate();
  cluster_.RunFor(2s);
  cluster_.CutPower();
  cluster_.RunFor(10s);
  StepNodes(GetParam());
  RestartAll(cluster_);
  const When date = WriteAroundADate();
  for (int i = 0; i < 3; ++i, cluster_.Promote(cluster_.follower())) {
    for (TestNode& node : cluster_.nodes()) {
      EXPECT_EQ(node.Get("k", date), "ERR");
      EXPECT_EQ(node.Get("k", before), "before");
      EXPECT_EQ(node.Get("k", When::Ago(1s)), "new");
    }
  }
  StepNodes(-GetParam());
  cluster_.RunFor(20min);
  EXPECT_EQ(cluster_.follower().Get("k", date), GetParam() > 0s ? "old" : "ERR");
  EXPECT_EQ(cluster_.follower().Get("k", TrueDate()), "new");
}

TEST_P(StoreClockAndDates, AreServedAgainOnceAWrongStoreIsSetRight) {
  cluster_.RunFor(3s);
  cluster_.store().StepWallClock(GetParam());
  const When date = WriteAroundADate();
  EXPECT_EQ(cluster_.follower().Get("k", date), "ERR");
  EXPECT_EQ(cluster_.follower().Get("k", When::Ago(11s)), "old");
  EXPECT_LT(std::chrono::abs(cluster_.leader().Now() - TrueDate().ts), kClockTolerance);

  cluster_.store().StepWallClock(-GetParam());
  cluster_.RunFor(5s);
  EXPECT_EQ(cluster_.follower().Get("k", date), "old");
}

TEST_P(StoreClockAndDates, StayRefusedOnceWrongNodesAreSlewedRight) {
  const auto slew_nodes = [&](Duration change) {
    for (int i = 0; i < 30; ++i, cluster_.RunFor(25s)) {
      StepNodes(change / 30);
      if (i % 4 == 0) cluster_.Promote(cluster_.follower());
    }
  };
  slew_nodes(GetParam());
  const When date = WriteAroundADate();
  EXPECT_EQ(cluster_.follower().Get("k", date), "ERR");
  slew_nodes(-GetParam());
  EXPECT_EQ(cluster_.follower().Get("k", date), "ERR");
  EXPECT_EQ(cluster_.follower().Get("k", WriteAroundADate()), "old");
}

INSTANTIATE_TEST_SUITE_P(All, StoreClockAndDates, testing::Values(-3s, 3s));

// No node can tell this run from one with right clocks 3 s later (journal/dates-and-ages.md).
TEST_F(StoreClockAndDates, GoByTheClocksIfTheStoreIsAsWrongAsEveryNode) {
  cluster_.CutPower();
  StepNodes(3s);
  cluster_.store().StepWallClock(3s);
  RestartAll(cluster_);
  const When date = WriteAroundADate();
  EXPECT_EQ(cluster_.leader().Get("k", date), "older");
  EXPECT_EQ(cluster_.leader().Get("k", When::Date(date.ts + 3s)), "old");
}

enum class Frozen : uint8_t { kOnlyNode, kEveryNode, kOnlyNodeThatMayLead };

// The other parameter is whether the machines have a host's clock.
class FreezeWithNoTakeover : public testing::TestWithParam<std::tuple<Frozen, bool>> {
 protected:
  // Past the age, and the 5 s by which it may be older.
  static constexpr Duration kFreeze = 6500ms;

  FreezeWithNoTakeover() {
    if (frozen() == Frozen::kOnlyNode) return;
    for (int i = 0; i < 2; ++i) {
      cluster_.AddNode(Options(frozen() == Frozen::kEveryNode));
    }
  }

  static Frozen frozen() { return std::get<Frozen>(GetParam()); }
  static NodeOptions Options(bool may_lead) {
    return {.may_lead = may_lead, .host_clock = std::get<bool>(GetParam()), .trust_clock = false};
  }

  // Writes "old" and "new", and freezes the machines with their wall clocks too.
  void WriteAndFreeze(Duration phase) {
    cluster_.Put("k", "old");
    cluster_.RunFor(1500ms);
    cluster_.Put("k", "new");
    cluster_.RunFor(phase);
    for (TestNode& node : cluster_.nodes()) {
      if (node.options().may_lead) node.FreezeWithClock();
      if (node.options().may_lead) node.StepWallClock(-kFreeze);
    }
    cluster_.RunFor(kFreeze);
  }
  // Reads by age on every node, from just before the thaw until well after it.
  std::vector<std::string> ThawAndRead() {
    std::vector<Pending<std::string>> reads;
    for (Duration gap = 100us; gap < 2s; gap = gap * 3 / 2) {
      for (TestNode& node : cluster_.nodes()) {
        reads.push_back(node.GetAsync("k", When::Ago(1s)));
        node.Thaw();
      }
      cluster_.RunFor(gap);
    }
    std::vector<std::string> found;
    std::ranges::transform(reads, std::back_inserter(found), &Pending<std::string>::get);
    return found;
  }

  TestCluster cluster_{{.nodes = 1, .node = Options(/*may_lead=*/true)}};
};

TEST_P(FreezeWithNoTakeover, IsLeftOutOfNoAge) {
  // The freeze comes at each point between two records, and the clock is in doubt after the first.
  for (Duration phase = 0ms; phase < 300ms; phase += 20ms) {
    WriteAndFreeze(phase);
    EXPECT_THAT(ThawAndRead(), testing::Each(AnyOf("new", "ERR", "LAGGING"))) << phase / 1ms;
    for (TestNode& node : cluster_.nodes()) EXPECT_EQ(node.Get("k", When::Ago(1s)), "new");
  }
}

TEST_P(FreezeWithNoTakeover, MakesNoPastDateSeemFuture) {
  for (Duration phase = 0ms; phase < 300ms; phase += 100ms) {
    WriteAndFreeze(phase);
    const When date = When::Date(cluster_.outside().WallTime() - 1s);
    std::vector<Pending<std::string>> reads;
    for (int i = 0; i < 100; ++i, cluster_.RunFor(10ms)) {
      for (TestNode& node : cluster_.nodes()) {
        if (i == 0 && node.options().may_lead) node.StepWallClock(kFreeze);
        node.Thaw();
        reads.push_back(node.GetAsync("k", date));
      }
    }
    for (auto& read : reads) ASSERT_THAT(read.get(), AnyOf("new", "ERR", "LAGGING"));
    cluster_.RunFor(5s);
    EXPECT_EQ(cluster_.leader().Get("k", When::Date(cluster_.outside().WallTime() + 4s)), "FUTURE");
  }
}

INSTANTIATE_TEST_SUITE_P(All, FreezeWithNoTakeover,
                         testing::Combine(testing::Values(Frozen::kOnlyNode, Frozen::kEveryNode,
                                                          Frozen::kOnlyNodeThatMayLead),
                                          testing::Bool()));

class FreezeOfTheStoreToo : public FreezeWithNoTakeover {};

TEST_P(FreezeOfTheStoreToo, IsShownByTheHostsClock) {
  WriteAndFreeze(0ms);
  cluster_.store().StepWallClock(-kFreeze);
  EXPECT_THAT(ThawAndRead(), testing::Each(AnyOf("new", "ERR", "LAGGING")));
}

INSTANTIATE_TEST_SUITE_P(All, FreezeOfTheStoreToo,
                         testing::Values(std::tuple(Frozen::kOnlyNode, true),
                                         std::tuple(Frozen::kEveryNode, true)));

struct Onlooker {
  bool hears_leader = false;
  bool host_clock = false;
  bool frozen = false;
};

// The leader has no host's clock, so only the store's shows it the freeze, a round trip late.
class OnlookerOfAFreeze : public testing::TestWithParam<Onlooker> {
 protected:
  OnlookerOfAFreeze() {
    cluster_.store().SetDelay(leader_.name(), 40ms);
    if (!GetParam().hears_leader) onlooker_.Isolate();
    onlooker_.Restart();
  }

  // If `busy`, a write waits for the thaw, so that the leader's first record comes at once.
  void Freeze(Duration time, bool busy) {
    std::vector<TestNode*> frozen = {&leader_};
    if (GetParam().frozen) frozen.push_back(&onlooker_);
    for (TestNode* node : frozen) node->FreezeWithClock();
    for (TestNode* node : frozen) node->StepWallClock(-time);
    if (busy) leader_.SubmitAsync(Write(OpKind::kPut, "other", "v"));
    cluster_.RunFor(time);
    for (TestNode* node : frozen) node->Thaw();
  }

  TestCluster cluster_{{.nodes = 1, .node = {.trust_clock = false}}};
  TestNode& leader_ = cluster_.leader();
  TestNode& onlooker_ = cluster_.AddNode(
      {.may_lead = false, .host_clock = GetParam().host_clock, .trust_clock = false});
};

TEST_P(OnlookerOfAFreeze, LeavesItOutOfNoAge) {
  for (Duration phase = 0ms; phase < 300ms; phase += 7ms) {
    leader_.Put("k", "old");
    cluster_.RunFor(1500ms);
    leader_.Put("k", "new");
    cluster_.RunFor(phase);
    Freeze(6500ms, /*busy=*/phase / 1ms % 2 == 1);
    std::vector<Pending<std::string>> reads;
    for (int i = 0; i < 100; ++i, cluster_.RunFor(10ms)) {
      reads.push_back(onlooker_.GetAsync("k", When::Ago(1s)));
    }
    for (auto& read : reads) ASSERT_THAT(read.get(), AnyOf("new", "ERR", "LAGGING")) << phase / 1ms;
    cluster_.RunFor(2s);
    ASSERT_EQ(onlooker_.Get("k", When::Ago(1s)), "new");
  }
}

INSTANTIATE_TEST_SUITE_P(All, OnlookerOfAFreeze,
                         testing::Values(Onlooker{}, Onlooker{.frozen = true},
                                         Onlooker{.host_clock = true},
                                         Onlooker{.host_clock = true, .frozen = true},
                                         Onlooker{.hears_leader = true, .host_clock = true},
                                         Onlooker{true, true, true}));

TEST(FollowerThatWasCutOffBeforeAFreeze, DoesNotCountOnFromWhatTheLeaderLastTold) {
  TestCluster cluster({.nodes = 1, .node = {.trust_clock = false}});
  TestNode& leader = cluster.leader();
  TestNode& follower = cluster.AddNode({.may_lead = false});
  cluster.RunFor(1s);
  follower.Isolate();
  leader.FreezeWithClock();
  leader.StepWallClock(-10s);
  cluster.RunFor(10s);
  leader.Thaw();
  cluster.RunFor(5s);
  leader.Put("k", "old");
  cluster.RunFor(20s);
  leader.Put("k", "new");
  cluster.RunFor(10s);
  EXPECT_EQ(follower.Get("k", When::Ago(15s)), "old");
}

// Too short for the store's clock to show, or for the cluster's to step.
TEST(FollowerThatWasCutOffBeforeAFreeze, GivesNoAgeTooYoungIfTheFreezeWasShort) {
  for (const bool trust_clock : {false, true}) {
    TestCluster cluster({.nodes = 1, .node = {.trust_clock = false}});
    TestNode& leader = cluster.leader();
    TestNode& follower = cluster.AddNode({.may_lead = false, .trust_clock = trust_clock});
    cluster.RunFor(1s);
    follower.Isolate();
    leader.FreezeWithClock();
    cluster.RunFor(800ms);
    leader.Thaw();
    leader.Put("k", "old");
    cluster.RunFor(10s);
    leader.Put("k", "new");
    cluster.RunFor(9500ms);
    // A busy log, so that the read does not wait until the write is that old.
    auto read = follower.GetAsync("k", When::Ago(10s));
    while (!read.ready()) leader.Put("other", "v");
    EXPECT_EQ(read.get(), "old") << trust_clock;
  }
}

TEST(FreezeJustAfterAWrongStep, IsLeftOutOfNoAge) {
  TestCluster cluster({.node = {.trust_clock = false}});
  TestNode& leader = cluster.leader();
  cluster.RunFor(5s);
  for (TestNode& node : cluster.nodes()) node.StepWallClock(1h);
  cluster.WaitUntil([&] { return cluster.times_reached("clock.majority_step") > 0; }, "a step");
  leader.Put("k", "old");
  cluster.RunFor(300ms);
  leader.Put("k", "new");
  for (TestNode& node : cluster.nodes()) node.FreezeWithClock();
  cluster.RunFor(10s);
  for (TestNode& node : cluster.nodes()) node.Thaw();
  EXPECT_THAT(leader.Get("k", When::Ago(200ms)), AnyOf("new", "ERR", "LAGGING"));
}

TEST(TakeoverWhileClocksDisagree, LeavesAFreezeOutOfNoAge) {
  TestCluster cluster({.node = {.trust_clock = false}});
  cluster.store().StepWallClock(4s);
  cluster.RunFor(5s);
  TestNode& leader = cluster.leader();
  TestNode& follower = cluster.follower();
  leader.Put("k", "old");
  cluster.RunFor(8s);
  leader.Put("k", "new");
  cluster.RunFor(100ms);
  for (TestNode& node : cluster.nodes()) {
    node.FreezeWithClock();
    node.StepWallClock(-20s);
  }
  cluster.RunFor(20s);
  follower.Thaw();
  cluster.RunFor(2s);
  EXPECT_EQ(follower.Get("k", When::Ago(6s)), "ERR");
  cluster.RunFor(6s);
  EXPECT_EQ(follower.Get("k", When::Ago(6s)), "new");
}

TEST(TakeoverWhileClocksDisagree, DoesNotForgiveShortFreezes) {
  TestCluster cluster({.node = {.trust_clock = false}});
  const auto freeze = [&](Duration time) {
    for (TestNode& node : cluster.nodes()) {
      node.FreezeWithClock();
      node.StepWallClock(-time);
    }
    cluster.RunFor(time);
    for (TestNode& node : cluster.nodes()) node.Thaw();
    cluster.RunFor(400ms);
    cluster.Promote(cluster.follower());
  };
  freeze(3s);
  cluster.Put("k", "old");
  cluster.RunFor(15s);
  cluster.Put("k", "new");
  for (int i = 0; i < 16; ++i) freeze(900ms);
  for (TestNode& node : cluster.nodes()) {
    EXPECT_THAT(node.Get("k", When::Ago(14s)), AnyOf("new", "ERR"));
  }
  cluster.RunFor(15s);
  for (int i = 0; i < 6; ++i) cluster.Promote(cluster.follower());
  EXPECT_EQ(cluster.leader().Get("k", When::Ago(14s)), "new");
}

// The parameter is whether the leader's wall clock stops too. The other nodes' clocks are right.
class DateDuringAFreeze : public testing::TestWithParam<bool> {};

TEST_P(DateDuringAFreeze, ShowsNoWriteFromAfterTheThaw) {
  for (const Duration freeze : {1800ms, 4000ms}) {
    TestCluster cluster({.nodes = 1, .node = {.trust_clock = false}});
    TestNode& leader = cluster.leader();
    for (int i = 0; i < 2; ++i) cluster.AddNode({.may_lead = false, .trust_clock = false});
    cluster.store().SetDelay(leader.name(), 40ms);
    for (Duration phase = 0ms; phase < 250ms; phase += 25ms) {
      cluster.RunFor(5s + phase);
      leader.Put("k", "old");
      cluster.RunFor(kClockTolerance);
      leader.Put("k", "old");  // The date may miss this one, which the freeze follows at once.
      const When date = When::Date(cluster.outside().WallTime() + 30ms);
      leader.FreezeWithClock();
      if (GetParam()) leader.StepWallClock(-freeze);
      std::vector<Pending<std::string>> reads;
      for (TestNode& node : cluster.nodes()) {
        leader.SubmitAsync(Write(OpKind::kPut, "k", "new"));
        reads.push_back(node.GetAsync("k", date));
      }
      cluster.RunFor(freeze);
      leader.Thaw();
      for (int i = 0; i < 20; ++i, cluster.RunFor(10ms)) {
        leader.SubmitAsync(Write(OpKind::kPut, "k", "new"));
        for (TestNode& node : cluster.nodes()) reads.push_back(node.GetAsync("k", date));
      }
      for (auto& read : reads) ASSERT_THAT(read.get(), AnyOf("old", "ERR", "LAGGING"));
      if (GetParam()) leader.StepWallClock(freeze);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(All, DateDuringAFreeze, testing::Bool());

class DateAtTheEndOfTheLog : public testing::Test {
 protected:
  static constexpr auto kFreeze = 1800ms;

  // Puts "old" before a freeze of the leader and "new" after it. Gives the date that is likeliest
  // to show "new", of those that are too early for it by over the tolerance.
  When WriteAtAThaw(Duration wall_loss) {
    follower_.Put("k", "old");  // The date may miss the next, which the freeze follows at once.
    cluster_.RunFor(3s);
    // The leader compares clocks with a heartbeat, and so not again for a while.
    const Timestamp before = leader_.view()->applied_ts();
    cluster_.WaitUntil([&] { return leader_.view()->applied_ts() > before; }, "a heartbeat");
    follower_.Put("k", "old");
    leader_.FreezeWithClock();
    leader_.StepWallClock(-wall_loss);
    cluster_.RunFor(kFreeze);
    leader_.Thaw();
    const Timestamp too_early = cluster_.outside().WallTime() - 1100ms;
    return When::Date(std::min(leader_.Put("k", "new"), too_early));
  }

  TestCluster cluster_{{.nodes = 1, .node = {.trust_clock = false}}};
  TestNode& leader_ = cluster_.leader();
  TestNode& follower_ = cluster_.AddNode({.may_lead = false, .trust_clock = false});
};

TEST_F(DateAtTheEndOfTheLog, NeedsALeaderOnlyIfItIsInTheLastMoments) {
  const When early = When::Date(follower_.Put("k", "early"));
  cluster_.RunFor(1250ms);
  const When late = When::Date(follower_.Put("k", "late") + kClockTolerance);
  AwaitLoggedConfirmations(cluster_);
  leader_.Kill();
  for (int i = 0; i < 2; ++i, cluster_.RunFor(10s)) {
    EXPECT_EQ(follower_.Get("k", early), "early");
    const WorldTime asked = cluster_.world().now();
    EXPECT_EQ(follower_.Get("k", late), "LAGGING");
    EXPECT_LT(cluster_.world().now() - asked, 4s);
  }
  leader_.Restart();
  cluster_.RunFor(3s);
  EXPECT_EQ(follower_.Get("k", late), "late");
}

TEST_F(DateAtTheEndOfTheLog, ShowsNoLaterWriteIfTheLeaderFreezesAgain) {
  for (const Duration wall_loss : {0ms, kFreeze}) {
    const When date = WriteAtAThaw(wall_loss);
    cluster_.RunFor(80ms);
    leader_.FreezeWithClock();
    EXPECT_THAT(follower_.Get("k", date), AnyOf("old", "ERR", "LAGGING"));
    leader_.Thaw();
    cluster_.RunFor(10s);
  }
}

TEST_F(DateAtTheEndOfTheLog, ShowsNoLaterWriteIfTheLeaderDiesAsItThaws) {
  // Like a date that is cut to whole seconds, the store's then does not show the freeze.
  cluster_.store().StepWallClock(-900ms);
  const When date = WriteAtAThaw(0s);
  cluster_.RunFor(10ms);
  leader_.Kill();
  EXPECT_THAT(follower_.Get("k", date), AnyOf("old", "ERR", "LAGGING"));
}

TEST_F(DateAtTheEndOfTheLog, ShowsNoLaterWriteIfTheLeadersWallClockStoppedToo) {
  cluster_.store().StepWallClock(-900ms);
  const When date = WriteAtAThaw(kFreeze);
  cluster_.RunFor(10ms);
  leader_.Kill();
  EXPECT_THAT(follower_.Get("k", date), AnyOf("old", "ERR", "LAGGING"));
  leader_.Restart();
  cluster_.RunFor(3s);
  EXPECT_THAT(follower_.Get("k", date), AnyOf("old", "ERR"));
}

// The freeze is too short for a step, so the cluster's clock stays behind.
TEST(ColdStartAfterAShortFreeze, GivesNoAgeTooYoungIfTheFollowersStoppedFirst) {
  TestCluster cluster({.node = {.trust_clock = false}});
  TestNode& leader = cluster.leader();
  cluster.RunFor(3s);
  for (TestNode& node : cluster.nodes()) node.FreezeWithClock();
  cluster.RunFor(800ms);
  for (TestNode& node : cluster.nodes()) node.Thaw();
  leader.Put("k", "old");
  cluster.RunFor(3s);
  leader.Put("k", "new");
  const WorldTime written = cluster.world().now();
  for (TestNode& node : cluster.nodes()) {
    if (&node != &leader) node.Kill();
  }
  cluster.RunFor(700ms);
  leader.Kill();
  cluster.RunFor(5s);
  RestartAll(cluster);
  const auto age = std::chrono::ceil<Duration>(cluster.world().now() - written);
  EXPECT_EQ(cluster.leader().Get("k", When::Ago(age + 200ms)), "old");
}

TEST(StoreWhoseServersDisagree, DoesNotFloodTheLog) {
  TestCluster cluster({.nodes = 1});
  const std::string log = CaptureLog([&] {
    for (int i = 0; i < 80; ++i) {
      cluster.store().StepWallClock(i % 2 == 0 ? 3s : -3s);
      cluster.Put("k", "v");
      cluster.Put("k", "v");
      if (i >= 40) cluster.RunFor(1s);
    }
  });
  EXPECT_THAT(log, testing::HasSubstr("Reads by date are refused"));
  EXPECT_LE(std::ranges::count(log, '\n'), 2);
}

}  // namespace
}  // namespace varve::sim
