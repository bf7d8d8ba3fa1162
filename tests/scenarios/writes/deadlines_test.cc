// Once a write's deadline has passed for its client, no read shows it absent and is then proved
// wrong.
#include <gtest/gtest-spi.h>

#include "base/limits.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

struct Kind {
  friend void PrintTo(const Kind& kind, std::ostream* out) { *out << kind.name; }

  std::string name;
  uint32_t deputies = 0;
  bool trust_clock = false;
  bool host_clock = false;
  DeadlineKind deadline = DeadlineKind::kNotAfter;
};

class LateLanding : public testing::TestWithParam<Kind> {
 protected:
  // Only the first node may lead, so no successor settles what it leaves in doubt.
  LateLanding() {
    cluster_.store().conditions().dates = StoreDates::kWholeSeconds;
    for (int i = 0; i < 2; ++i) cluster_.AddNode(Options(/*may_lead=*/false));
    cluster_.RunFor(8s);
    cluster_.Put("k", "old");
  }

  static NodeOptions Options(bool may_lead) {
    return {.may_lead = may_lead,
            .host_clock = GetParam().host_clock,
            .trust_clock = GetParam().trust_clock};
  }

  Commit Booking(Duration left) {
    Commit commit = Write(OpKind::kPut, "k", "booked");
    AddDeadline(commit, {cluster_.Put("other", "v") + left, GetParam().deadline});
    return commit;
  }

  void Freeze() { GetParam().trust_clock ? leader_.Freeze() : leader_.FreezeWithClock(); }

  void ExpectOnEachNode(When when, const std::string& expected) {
    std::vector<Pending<std::string>> reads;
    for (TestNode& node : cluster_.nodes()) reads.push_back(node.GetAsync("k", when));
    for (Pending<std::string>& read : reads) EXPECT_EQ(read.get(), expected);
  }

  void ExpectNoReadAfterAFreeze(Duration left, Fate record, bool wall_stops) {
    const Commit booking = Booking(left);
    const SimStore::Trap stall(cluster_.store(), Creates("log/", leader_), record);
    auto write = leader_.SubmitAsync(booking);
    cluster_.RunFor(50ms);
    Freeze();
    cluster_.RunFor(left + kDeadlineSlack);
    if (wall_stops) leader_.process().StepWallClock(-left - kDeadlineSlack);
    leader_.Thaw();
    ExpectOnEachNode(When::Latest(), "LAGGING");
  }

  TestCluster cluster_{{.nodes = 1,
                        .settings = {.retention = 1h,
                                     .checkpoint_interval = 1h,
                                     .lease = 10s,
                                     .deputies = GetParam().deputies},
                        .node = Options(/*may_lead=*/true)}};
  TestNode& leader_ = cluster_.leader();
};

TEST_P(LateLanding, HoldsUpLatestReadsFromTheDeadlineOn) {
  const Commit booking = Booking(1s);
  SimStore::Trap stall(cluster_.store(), Creates("log/", leader_), Fate::kFail);
  auto write = leader_.SubmitAsync(booking);
  cluster_.RunFor(500ms);
  ExpectOnEachNode(When::Latest(), "old");
  cluster_.RunFor(500ms);
  ExpectOnEachNode(When::Latest(), "LAGGING");
  stall.Release();
  ExpectOnEachNode(When::Latest(), "booked");
}

TEST_P(LateLanding, EndsRecentReadsOnceTheDeadlineIsTooOld) {
  const Commit booking = Booking(1s);
  SimStore::Trap stall(cluster_.store(), Creates("log/", leader_), Fate::kFail);
  auto write = leader_.SubmitAsync(booking);
  cluster_.RunFor(1100ms + kMaxLag);
  ExpectOnEachNode(When::Recent(), "LAGGING");
  stall.Release();
  cluster_.RunFor(1s);
  ExpectOnEachNode(When::Recent(), "booked");
}

TEST_P(LateLanding, EndsRecentReadsOnAFollowerThatWasFrozenPastTheDeadline) {
  const Commit booking = Booking(1s);
  TestNode& follower = cluster_.follower();
  const SimStore::Trap stall(cluster_.store(), Creates("log/", leader_), Fate::kFail);
  auto write = leader_.SubmitAsync(booking);
  cluster_.RunFor(50ms);
  leader_.Freeze();
  GetParam().trust_clock ? follower.Freeze() : follower.FreezeWithClock();
  cluster_.RunFor(1100ms + kDeadlineSlack + kMaxLag);
  follower.Thaw();
  EXPECT_EQ(follower.Get("k", When::Recent()), "LAGGING");
}

TEST_P(LateLanding, EndsRecentReadsThoughAThawedLeaderRepliesBeforeItKnowsOfItsFreeze) {
  const Commit booking = Booking(1s);
  TestNode& follower = cluster_.follower();
  const SimStore::Trap stall(cluster_.store(), Creates("log/", leader_), Fate::kFail);
  auto write = leader_.SubmitAsync(booking);
  cluster_.RunFor(50ms);
  Freeze();
  cluster_.store().SetCutOff(leader_.name(), true);
  cluster_.RunFor(1min);
  leader_.process().StepWallClock(-1min);
  leader_.Thaw();
  cluster_.RunFor(800ms);
  leader_.Kill();
  EXPECT_EQ(follower.Get("k", When::Recent()), "LAGGING");
}

TEST_P(LateLanding, HoldsUpReadsOnALeaderThatWasFrozenPastTheDeadline) {
  ExpectNoReadAfterAFreeze(5s, Fate::kFail, /*wall_stops=*/false);
}

TEST_P(LateLanding, HoldsUpReadsThoughTheWallClockWasFrozenToo) {
  ExpectNoReadAfterAFreeze(1s, Fate::kHold, /*wall_stops=*/true);
}

TEST_P(LateLanding, IsRefusedByALeaderThatWasFrozenPastTheDeadline) {
  const Commit booking = Booking(1s);
  Freeze();
  cluster_.RunFor(1s + kDeadlineSlack);
  auto newer = leader_.SubmitAsync(Write(OpKind::kPut, "k", "newer"));
  auto write = leader_.SubmitAsync(booking);
  leader_.Thaw();
  EXPECT_THAT(Outcome(write.get()), testing::AnyOf("LATE", "OVERLOADED"));
  EXPECT_NE(leader_.Get("k"), "booked");
  cluster_.RunFor(80s);
  EXPECT_EQ(Outcome(leader_.Submit(Booking(1s))), "OK");
}

TEST_P(LateLanding, IsNotJudgedByADateFromBeforeAReadThatLackedIt) {
  const Commit booking = Booking(1s);
  SimStore::Trap date(cluster_.store(),
                      {.op = StoreOp::kGet, .prefix = "cluster", .process = leader_.name()},
                      Fate::kHoldReply);
  auto write = leader_.SubmitAsync(booking);
  cluster_.RunFor(5ms);
  for (TestNode& node : cluster_.nodes()) {
    GetParam().trust_clock ? node.Freeze() : node.FreezeWithClock();
  }
  cluster_.RunFor(1s + kDeadlineSlack);
  for (TestNode& node : cluster_.nodes()) {
    node.process().StepWallClock(-1s - kDeadlineSlack);
    node.Thaw();
  }
  // After such a freeze only its timestamp settles a MAXTS that deputies have dated.
  const bool by_timestamp = GetParam().deadline == DeadlineKind::kMaxTs && GetParam().deputies > 0;
  const std::string seen =
      leader_.Get("k", by_timestamp ? When::At(*booking.not_after) : When::Latest());
  date.Release();
  EXPECT_EQ(seen, write.get().ok() ? "booked" : "old");
}

TEST_P(LateLanding, IsRefusedThoughTheFreezeHasMadeFastClocksRight) {
  for (TestNode& node : cluster_.nodes()) node.process().StepWallClock(6s);
  cluster_.RunFor(80s);
  const Commit booking = Booking(1s);
  Freeze();
  cluster_.RunFor(6s);
  for (TestNode& node : cluster_.nodes()) node.process().StepWallClock(-6s);
  auto write = leader_.SubmitAsync(booking);
  leader_.Thaw();
  EXPECT_THAT(Outcome(write.get()), testing::AnyOf("LATE", "OVERLOADED", "LAGGING"));
  cluster_.RunFor(20s);
  EXPECT_EQ(leader_.Get("k"), "old");
}

TEST_P(LateLanding, OfASettingIsRefusedAfterAFreezeToo) {
  const auto shorten = [this] {
    return WithDeadline(Configure{{{"retention", 20s}}}, DeadlineOf(Booking(1s)));
  };
  const Configure held = shorten();
  Freeze();
  cluster_.RunFor(1s + kDeadlineSlack);
  auto change = leader_.SubmitAsync(held);
  leader_.Thaw();
  EXPECT_THAT(Outcome(change.get()), testing::AnyOf("LATE", "OVERLOADED"));
  cluster_.RunFor(80s);
  EXPECT_EQ(leader_.view()->state->settings.retention, 1h);
  EXPECT_EQ(Outcome(cluster_.nodes()[1].Submit(shorten())), "OK");
}

TEST_P(LateLanding, OfASettingHoldsUpLatestReadsToo) {
  const Configure change = WithDeadline(Configure{{{"retention", 20s}}}, DeadlineOf(Booking(1s)));
  const SimStore::Trap stall(cluster_.store(), Creates("log/", leader_), Fate::kFail);
  auto verdict = leader_.SubmitAsync(change);
  cluster_.RunFor(1s);
  ExpectOnEachNode(When::Latest(), "LAGGING");
}

TEST_P(LateLanding, StarvesNoReadThoughEveryWriteIsOverdue) {
  cluster_.store().conditions().least_latency = cluster_.store().conditions().most_latency = 100ms;
  std::vector<Pending<Result<Receipt>>> writes;
  std::vector<Pending<std::string>> reads;
  for (int i = 0; i < 300; ++i, cluster_.RunFor(20ms)) {
    Commit commit = Write(OpKind::kPut, "other", "v");
    commit.not_after = leader_.view()->EstimateTime(leader_.process().Now()).ts + 250ms;
    commit.deadline_kind = GetParam().deadline;
    writes.push_back(leader_.SubmitAsync(commit));
    reads.push_back(cluster_.nodes()[i % 3].GetAsync("k"));
  }
  for (auto& write : writes) EXPECT_EQ(Outcome(write.get()), "OK");
  for (Pending<std::string>& read : reads) EXPECT_EQ(read.get(), "old");
}

TEST(Deadline, HoldsUpLatestReadsThoughTheTurnCameInItsVeryMicrosecond) {
  TestCluster cluster({.nodes = 1, .settings = {.lease = 10s}, .node = {.trust_clock = true}});
  TestNode& leader = cluster.leader();
  cluster.RunFor(8s);
  int exact = 0;
  for (int i = 0; i < 5000 && exact < 3; ++i, cluster.RunFor(1ms)) {
    SimStore::Trap slow(cluster.store(), Creates("log/", leader), Fate::kHold);
    Commit commit = Write(OpKind::kPut, "k", std::to_string(i));
    commit.not_after = leader.process().WallTime() + (i % 100) * 1us;
    auto write = leader.SubmitAsync(commit);
    cluster.RunFor(5ms);
    auto read = leader.GetAsync("k");
    cluster.RunFor(5ms);
    slow.Release();
    const Result<Receipt> receipt = write.get();
    const std::string seen = read.get();
    if (!receipt.ok()) continue;
    exact += receipt->ts == commit.not_after;
    ASSERT_EQ(seen, std::to_string(i));
  }
  EXPECT_EQ(exact, 3);
}

TEST(FirstLeader, CountsTheTimeThatItsSlowClockHasLostSinceInit) {
  TestCluster cluster({.nodes = 0});
  Commit booking = Write(OpKind::kPut, "k", "booked");
  booking.not_after = World::kGenesis + 10s;
  cluster.RunFor(20s);
  TestNode& node = cluster.AddNode({.clock = {.wall_offset = -1h}});
  cluster.Put("k", "newer");
  EXPECT_EQ(Outcome(node.Submit(booking)), "OVERLOADED");
}

// Either the next leader's fast clock shows the loss, or the store's date for a commit does.
void ExpectRefusalAfterAnUndatedStep(bool still_fast) {
  TestCluster cluster({.nodes = 3});
  cluster.RunFor(10s);
  for (TestNode& node : cluster.nodes()) node.process().StepWallClock(20s);
  Timestamp seen;
  for (; seen < World::kGenesis + 30s; cluster.RunFor(10ms)) {
    seen = still_fast ? cluster.leader().view()->applied_ts() : cluster.Put("k", "old");
  }
  Commit booking = Write(OpKind::kPut, "k", "booked");
  booking.not_after = seen + 10s;
  for (TestNode& node : cluster.nodes()) node.Kill();
  cluster.RunFor(11s + kDeadlineSlack);
  TestNode& node = cluster.nodes().front();
  if (still_fast) node.options().clock.wall_offset = 20s;
  node.Restart();
  cluster.Put("k", "newer");
  EXPECT_THAT(Outcome(node.Submit(booking)), testing::AnyOf("LATE", "OVERLOADED"));
  EXPECT_EQ(node.Get("k"), "newer");
}

TEST(NextLeader, CountsTheTimeLostSinceAStepThatWasNeverDated) {
  ExpectRefusalAfterAnUndatedStep(/*still_fast=*/true);
  ExpectRefusalAfterAnUndatedStep(/*still_fast=*/false);
}

// The first restart makes up for the outage by a step. The second must not take it for a gain on
// the store.
TEST(NextLeader, TakesNoUndatedStepForLostTimeThoughItsOwnClockIsFast) {
  TestCluster cluster({.nodes = 1, .node = {.clock = {.wall_offset = 1h}}});
  TestNode& node = cluster.leader();
  cluster.RunFor(5s);
  node.Kill();
  cluster.RunFor(20s);
  node.Restart();
  cluster.WaitUntil(
      [&] { return node.view() && node.view()->applied_ts() > World::kGenesis + 20s; },
      "the first batch");
  node.Kill();
  node.Restart();
  Commit booking = Write(OpKind::kPut, "k", "booked");
  booking.not_after = cluster.Put("k", "old") + 5s;
  EXPECT_EQ(Outcome(node.Submit(booking)), "OK");
}

TEST(NextLeader, MakesUpForTheDriftOfALongOutage) {
  TestCluster cluster({.nodes = 1, .node = {.clock = {.drift_ppm = -10'000}}});
  TestNode& node = cluster.leader();
  cluster.RunFor(5s);
  cluster.store().SetCutOff(node.name(), true);
  cluster.RunFor(5min);
  cluster.store().SetCutOff(node.name(), false);
  cluster.WaitUntil([&] { return node.view()->applied_ts() > World::kGenesis + 1min; }, "a batch");
  Commit booking = Write(OpKind::kPut, "k", "booked");
  booking.not_after = node.view()->applied_ts() + 2s;
  EXPECT_EQ(Outcome(node.Submit(booking)), "OK");
}

class SlowReplies : public testing::Test {
 protected:
  SlowReplies() {
    cluster_.store().conditions().dates = StoreDates::kWholeSeconds;
    cluster_.RunFor(8s);
  }

  // A reply that is held brings a date that is as much out of date.
  void HoldReplies(Duration hold) {
    StoreConditions& conditions = cluster_.store().conditions();
    conditions.least_latency = conditions.most_latency = hold + 1ms;
    cluster_.store().StepWallClock(std::exchange(hold_, hold) - hold);
  }

  Commit Booking(Duration left) {
    Commit commit = Write(OpKind::kPut, "k", "booked");
    commit.not_after = leader_.view()->EstimateTime(leader_.process().Now()).ts + left;
    return commit;
  }

  // No clock of the leader's machine shows it.
  void Freeze(Duration time) {
    leader_.FreezeWithClock();
    cluster_.RunFor(time);
    leader_.process().StepWallClock(-time);
    leader_.Thaw();
  }

  TestCluster cluster_{{.nodes = 1, .settings = {.lease = 10s}}};
  TestNode& leader_ = cluster_.leader();
  Duration hold_{};
};

TEST_F(SlowReplies, OpenBugAreTakenForLostTime) {
  HoldReplies(3s);
  cluster_.RunFor(20s);
  HoldReplies(0s);
  cluster_.RunFor(5s);
  const std::string outcome = Outcome(leader_.Submit(Booking(2s)));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "OK"), "OVERLOADED");
  EXPECT_EQ(EpochOf(leader_), 1);
}

TEST_F(SlowReplies, HideNoFreezeOnceTheyAreOver) {
  HoldReplies(3s);
  cluster_.RunFor(70s);
  const Commit booking = Booking(4s);
  Freeze(4s + kDeadlineSlack);
  HoldReplies(0s);
  cluster_.RunFor(3500ms);
  EXPECT_EQ(Outcome(leader_.Submit(booking)), "OVERLOADED");
}

// Readings from before and after the freeze are equally low, so neither may be corrected alone.
TEST_F(SlowReplies, HideNoFreezeWhileTheyLast) {
  HoldReplies(3s);
  cluster_.RunFor(20s);
  const Commit booking = Booking(4s);
  Freeze(4s);
  auto write = leader_.SubmitAsync(booking);
  cluster_.RunFor(15s);
  HoldReplies(0s);
  cluster_.RunFor(5s);
  EXPECT_EQ(leader_.Get("k"), kAbsent);
}

// The store's clock is set back by far more than a delay can explain, and a freeze undoes that.
TEST_F(SlowReplies, AreToldFromAClockThatIsSetBack) {
  cluster_.store().StepWallClock(-10s);
  HoldReplies(3s);
  cluster_.RunFor(20s);
  const Commit booking = Booking(6s);
  Freeze(10s);
  HoldReplies(0s);
  cluster_.RunFor(4s);
  EXPECT_EQ(Outcome(leader_.Submit(booking)), "OVERLOADED");
}

INSTANTIATE_TEST_SUITE_P(ProofBy, LateLanding,
                         testing::Values(Kind{"Store"}, Kind{.name = "Deputies", .deputies = 2},
                                         Kind{.name = "TrustedClock", .trust_clock = true},
                                         Kind{.name = "HostClock", .host_clock = true},
                                         Kind{.name = "StoreForMaxTs",
                                              .deadline = DeadlineKind::kMaxTs},
                                         Kind{.name = "DeputiesForMaxTs",
                                              .deputies = 2,
                                              .deadline = DeadlineKind::kMaxTs}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace varve::sim
