// A write that the store held up is shown from when it took effect, and not from its timestamp
// (F9).
#include <list>
#include <map>

#include <gtest/gtest-spi.h>

#include "tests/scenarios/clocks/exact_dates.h"
#include "tests/scenarios/crowd.h"

namespace varve::sim {
namespace {

using testing::AnyOf;

constexpr Duration kTooSoon = kLongestUnderWay + 100ms;

enum class End : uint8_t { kCrash, kHandover, kPowerCut };

// The parameters are the error of the nodes' clocks, how the leader ends, and how long after the
// stall. Times are in milliseconds.
class LeaderEndsAfterAStall : public ExactDates,
                              public testing::WithParamInterface<std::tuple<int, End, int>> {
 protected:
  // Gives a date that was too soon to show the write.
  Timestamp Stall(Duration hold) {
    const auto [error, end, after] = GetParam();
    TestNode& leader = cluster_.leader();
    const Timestamp landed = LandLate(hold, [] {}, Fate::kHold, after * 1ms) + hold / 2;
    if (end == End::kCrash) leader.Restart();
    if (end == End::kHandover) cluster_.Promote(cluster_.follower());
    if (end == End::kPowerCut) {
      cluster_.CutPower();
      cluster_.RunFor(1s);
      RestartAll(cluster_);
    }
    cluster_.leader();
    // Dates are in doubt until the next leader only if no batch has logged the confirmation.
    // With clocks at odds, they are for as long again as the write was held.
    const bool in_doubt = end == End::kPowerCut && after < 500;
    led_by_ = in_doubt ? TrueDate() + (error == 0 ? 0s : hold + kTooSoon) : landed + 5s - kTooSoon;
    cluster_.RunFor(30s);
    return landed - kTooSoon;
  }

  void Check(Duration checkpoint_interval) {
    cluster_.store().conditions().dates = StoreDates::kExact;
    AddNodes(3, {.wall_offset = std::get<0>(GetParam()) * 1ms});
    cluster_.Set("checkpoint-interval", checkpoint_interval);
    for (const Duration hold : {1200ms, 3000ms}) {
      const Timestamp date = Stall(hold);
      TestNode& node = cluster_.leader();
      EXPECT_THAT(node.Get("k", When::Date(date)), AnyOf("old", "ERR")) << hold / 1ms;
      EXPECT_EQ(node.Get("k", When::Ago(TrueDate() - date)), "old") << hold / 1ms;
      EXPECT_EQ(node.Get("k", When::Date(led_by_)), node.Get("k"));
    }
  }

  Timestamp led_by_;  // A date after the stall and the change of leader.
};

TEST_P(LeaderEndsAfterAStall, AndItsWriteIsNotShownTooSoon) { Check(1h); }
TEST_P(LeaderEndsAfterAStall, AndItsWriteIsNotShownTooSoonFromACheckpoint) { Check(700ms); }

INSTANTIATE_TEST_SUITE_P(Ends, LeaderEndsAfterAStall,
                         testing::Combine(testing::Values(0, 100, -400),
                                          testing::Values(End::kCrash, End::kHandover,
                                                          End::kPowerCut),
                                          testing::Values(0, 100, 600)));

// The parameter is the number of nodes. A lone leader succeeds itself.
class NeverConfirmed : public ExactDates, public testing::WithParamInterface<int> {
 protected:
  // Lands "new" unknown to its leader, which lasts until `end` returns. Gives a date that was too
  // soon to show it.
  Timestamp LandUnheard(Callback end) {
    cluster_.Set("checkpoint-interval", 1h);
    cluster_.Set("lease", 5s);
    cluster_.RunFor(3s);
    TestNode& leader = cluster_.leader();
    SimStore::Trap records(cluster_.store(), Creates("log/", leader), Fate::kHoldReply);
    auto write = leader.SubmitAsync(Write(OpKind::kPut, "k", "new"));
    cluster_.RunFor(3s);
    const Timestamp date = TrueDate() - kTooSoon;
    EXPECT_EQ(leader.Get("k"), "old");
    end();
    records.Release();
    return date;
  }
};

TEST_P(NeverConfirmed, AWriteIsNotShownWhileLatestLackedIt) {
  cluster_.store().conditions().dates = StoreDates::kExact;
  TestNode& leader = AddNodes(GetParam());
  const Epoch epoch = leader.view()->leadership->epoch;
  const Timestamp date = LandUnheard([&] {
    while (leader.view()->leadership->epoch == epoch) cluster_.RunFor(10ms);
  });
  for (const Duration wait : {300ms, 10'000ms}) {
    cluster_.RunFor(wait);
    for (TestNode& node : cluster_.nodes()) {
      EXPECT_EQ(node.Get("k", When::Ago(TrueDate() - date)), "old");
    }
  }
  EXPECT_EQ(leader.Get("k", When::Date(date)), "ERR");
  EXPECT_EQ(leader.Get("k"), "new");
}

TEST_P(NeverConfirmed, OnlyTheDatesUntilTheNextLeaderAreRefusedIfEveryNodeRestarts) {
  cluster_.store().conditions().dates = StoreDates::kExact;
  TestNode& node = AddNodes(GetParam());
  const Timestamp date = LandUnheard([this] { cluster_.CutPower(); });
  const Timestamp sent = TrueDate() - 3s;
  RestartAll(cluster_);
  cluster_.leader();
  const Timestamp led = TrueDate();
  cluster_.RunFor(30s);
  EXPECT_EQ(node.Get("k", When::Date(sent - kClockGrain)), "old");
  EXPECT_EQ(node.Get("k", When::Date(date)), "ERR");
  EXPECT_EQ(node.Get("k", When::Date(led)), "new");
  EXPECT_EQ(node.Get("k", When::Ago(TrueDate() - date)), "old");
  EXPECT_EQ(node.Get("k", When::Ago(TrueDate() - led - 100ms)), "new");
}

TEST_P(NeverConfirmed, OpenBugRefusesTheDatesUntilTheNextLeader) {
  cluster_.store().conditions().dates = StoreDates::kExact;
  TestNode& node = AddNodes(GetParam());
  const Timestamp date = LandUnheard([this] { cluster_.CutPower(); });
  RestartAll(cluster_);
  cluster_.RunFor(30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(node.Get("k", When::Date(date)), "old"), "ERR");
}

TEST_F(ExactDates, AreRefusedThroughAStallThatDeputiesOutlast) {
  cluster_.store().conditions().dates = StoreDates::kExact;
  TestNode& leader = AddNodes(3);
  ASSERT_EQ(Outcome(leader.Submit(Configure{.deputies = 2})), "OK");
  cluster_.RunFor(5s);
  SimStore::Trap records(cluster_.store(), Creates("log/", leader), Fate::kHoldReply);
  SimStore::Trap others(cluster_.store(), {.op = StoreOp::kCreate}, Fate::kFail);
  const Timestamp sent = TrueDate();
  auto write = leader.SubmitAsync(Write(OpKind::kPut, "k", "new"));
  for (int second = 0; second < 20; ++second) {
    cluster_.RunFor(1s);
    for (TestNode& node : cluster_.nodes()) ASSERT_EQ(node.Get("k"), "old");
  }
  for (TestNode& node : cluster_.nodes()) node.Kill();
  others.Release();
  records.Release();
  RestartAll(cluster_);
  cluster_.RunFor(1min);
  ASSERT_EQ(leader.Get("k"), "new");
  for (Duration since = 500ms; since < 20s; since += 1s) {
    EXPECT_EQ(leader.Get("k", When::Date(sent + since)), "ERR");
    // The write may have been acknowledged, and an age is at most 5 s too old.
    EXPECT_EQ(leader.Get("k", When::Ago(TrueDate() - sent - since)), since < 4s ? "old" : "ERR");
  }
}

INSTANTIATE_TEST_SUITE_P(Nodes, NeverConfirmed, testing::Values(1, 3));

TEST_F(ExactDates, AreRefusedThoughALaterBatchChangedNoRow) {
  cluster_.store().conditions().dates = StoreDates::kExact;
  TestNode& node = AddNodes(1);
  SimStore::Trap records(cluster_.store(), Creates("log/", node), Fate::kHoldReply);
  auto write = node.SubmitAsync(Write(OpKind::kPut, "k", "new"));
  cluster_.RunFor(10ms);
  auto pin = node.SubmitAsync(AddPin{AddPin::kNow, 1min});
  cluster_.RunFor(3s);
  const Timestamp date = TrueDate() - kTooSoon;
  ASSERT_EQ(node.Get("k"), "old");
  node.Kill();
  records.Release();
  node.Start();
  cluster_.RunFor(10s);
  ASSERT_EQ(node.view()->state->pins.size(), 1);
  EXPECT_EQ(node.Get("k", When::Date(date)), "ERR");
}

TEST(DatesOfALargeBatch, LeaveItOutUntilItsLastRecordIsConfirmed) {
  TestCluster cluster({.nodes = 1,
                       .settings = {.checkpoint_interval = 1h, .lease = 20s},
                       .node = {.tuning = {.record_bytes = 2000}}});
  TestNode& node = cluster.leader();
  cluster.Put("k", "old");
  cluster.RunFor(3s);
  AwaitLoggedConfirmations(cluster);
  cluster.RunFor(450ms);
  SimStore::Trap first(cluster.store(), Creates("log/", node, 1), Fate::kHold);
  SimStore::Trap rest(cluster.store(), Creates("log/", node), Fate::kHold);
  auto write = node.SubmitAsync(Write(OpKind::kPut, "k", std::string(3000, 'x')));
  WaitUntilCaught(cluster, rest);
  first.Release();
  cluster.RunFor(3s);
  const When date = When::Date(cluster.outside().WallTime() - kTooSoon);
  ASSERT_EQ(node.Get("k"), "old");
  rest.Release();
  ASSERT_EQ(Outcome(write.get()), "OK");
  cluster.RunFor(5s);
  EXPECT_TRUE(node.Get("k", date) == "old");
}

// By the clock that stood still, the write was confirmed at once, and the log says so.
class ConfirmedAtAThaw : public ExactDates, public testing::WithParamInterface<bool> {};

TEST_P(ConfirmedAtAThaw, AWriteIsNotShownFromBeforeTheFreezeIfItsLeaderDiesSoonAfter) {
  cluster_.store().conditions().dates = StoreDates::kExact;
  TestNode& node = AddNodes(1);
  cluster_.Set("checkpoint-interval", 1h);
  cluster_.RunFor(3s);
  SimStore::Trap records(cluster_.store(), Creates("log/", node), Fate::kHoldReply);
  auto write = node.SubmitAsync(Write(OpKind::kPut, "k", "new"));
  cluster_.RunFor(20ms);
  node.FreezeWithClock();
  cluster_.RunFor(3s);
  if (GetParam()) node.StepWallClock(-3s);
  node.Thaw();
  const Timestamp date = TrueDate() - kTooSoon;
  ASSERT_EQ(node.Get("k"), "old");
  records.Release();
  ASSERT_EQ(Outcome(write.get()), "OK");
  AwaitLoggedConfirmations(cluster_);
  node.Kill();
  if (GetParam()) node.StepWallClock(3s);
  node.Start();
  cluster_.RunFor(10s);
  EXPECT_THAT(node.Get("k", When::Date(date)), AnyOf("old", "ERR"));
  EXPECT_THAT(node.Get("k", When::Ago(TrueDate() - date)), AnyOf("old", "ERR"));
}

TEST_F(ExactDates, CountBothAFreezeAndTheStallThatFollowsIt) {
  TestNode& node = AddNodes(1);
  const Timestamp date = LandLate(20ms, [&] {
    node.FreezeWithClock();
    cluster_.RunFor(3s);
    node.Thaw();
    cluster_.RunFor(1500ms);
    EXPECT_EQ(node.Get("k"), "old");
  });
  EXPECT_THAT(node.Get("k", When::Date(date + 4500ms - kTooSoon)), AnyOf("old", "ERR"));
  EXPECT_EQ(node.Get("k", When::Date(date + 4600ms)), "new");
}

INSTANTIATE_TEST_SUITE_P(WallClockStops, ConfirmedAtAThaw, testing::Bool());

// The leader stops answering its followers a lease into the stall, and gives up only after 8 s.
TEST_F(ExactDates, LeaveOutAWriteThatItsLeaderLackedThroughAStallOfCreates) {
  cluster_.store().conditions().dates = StoreDates::kExact;
  TestNode& leader = AddNodes(3);
  SimStore::Trap records(cluster_.store(), Creates("log/", leader), Fate::kHoldReply);
  SimStore::Trap others(cluster_.store(), {.op = StoreOp::kCreate}, Fate::kFail);
  auto write = leader.SubmitAsync(Write(OpKind::kPut, "k", "new"));
  Timestamp lacked_at = TrueDate();
  for (const Timestamp end = lacked_at + 6s; TrueDate() < end; cluster_.RunFor(100ms)) {
    lacked_at = TrueDate();
    ASSERT_EQ(leader.Get("k"), "old");
  }
  leader.Kill();
  others.Release();
  records.Release();
  cluster_.RunFor(10s);
  ASSERT_EQ(cluster_.leader().Get("k"), "new");
  const std::string found = cluster_.leader().Get("k", When::Date(lacked_at - kTooSoon));
  EXPECT_THAT(found, AnyOf("old", "ERR"));
}

// Its leader answers no probe. See journal/bugs/slow-leader-serves-reads-unheard.md.
class DatesOnATooSlowStore : public ExactDates {
 protected:
  DatesOnATooSlowStore() {
    cluster_.store().conditions().dates = StoreDates::kExact;
    AddNodes(3);
  }

  // Gives the leader. TestCluster::leader would wait for one that answers.
  TestNode& SlowDown() {
    SetStoreLatency(cluster_, 1100ms);
    cluster_.RunFor(90s);
    for (TestNode& node : cluster_.nodes()) {
      if (node.view()->leading) return node;
    }
    return cluster_.leader();
  }

  // Lands "new" unknown to the leader. Gives the date of its last LATEST read that lacked it.
  Timestamp StallAndKill(TestNode& leader) {
    SimStore::Trap records(cluster_.store(), Creates("log/", leader), Fate::kHoldReply);
    SimStore::Trap others(cluster_.store(), {.op = StoreOp::kCreate}, Fate::kFail);
    auto write = leader.SubmitAsync(Write(OpKind::kPut, "k", "new"));
    Timestamp lacked_at = TrueDate();
    cluster_.RunFor(2500ms);
    SetStoreLatency(cluster_, 1ms);
    for (const Timestamp end = lacked_at + 6s; TrueDate() < end; cluster_.RunFor(100ms)) {
      const Timestamp sent = TrueDate();
      if (leader.Get("k") == "old") lacked_at = sent;
    }
    leader.Kill();
    return lacked_at;
  }

  // What a date shows, under the next leader, if LATEST lacked "new" at `lacked_at`.
  std::string ShownBefore(Timestamp lacked_at) {
    cluster_.RunFor(30s);
    EXPECT_EQ(cluster_.leader().Get("k"), "new");
    return cluster_.leader().Get("k", When::Date(lacked_at - kTooSoon));
  }
};

TEST_F(DatesOnATooSlowStore, LeaveOutAWriteThatItsLeaderLackedThroughAStall) {
  EXPECT_THAT(ShownBefore(StallAndKill(SlowDown())), AnyOf("old", "ERR"));
}

TEST_F(DatesOnATooSlowStore, LeaveOutAWriteThatDeputiesLetItsLeaderLackThroughAStall) {
  ASSERT_EQ(Outcome(cluster_.leader().Submit(Configure{.deputies = 2})), "OK");
  cluster_.RunFor(5s);
  EXPECT_THAT(ShownBefore(StallAndKill(SlowDown())), AnyOf("old", "ERR"));
}

// The look that follows an earlier record proves reads too. No record says that it was late.
TEST_F(DatesOnATooSlowStore, LeaveOutAWriteThatLandedLongBeforeAnEarlierRecordsReply) {
  TestNode& leader = SlowDown();
  SimStore::Trap earlier(cluster_.store(), Creates("log/", leader, 1), Fate::kHoldReply);
  WaitUntilCaught(cluster_, earlier);
  SimStore::Trap later(cluster_.store(), Creates("log/", leader, 3), Fate::kHoldReply);
  SimStore::Trap others(cluster_.store(), {.op = StoreOp::kCreate}, Fate::kFail);
  auto write = leader.SubmitAsync(Write(OpKind::kPut, "k", "new"));
  cluster_.RunFor(3s);
  SetStoreLatency(cluster_, 1ms);
  const Timestamp lacked_at = TrueDate();
  auto read = leader.GetAsync("k");
  cluster_.RunFor(100ms);
  earlier.Release();
  ASSERT_EQ(read.get(), "old");
  leader.Kill();
  others.Release();
  later.Release();
  EXPECT_THAT(ShownBefore(lacked_at), AnyOf("old", "ERR"));
}

TEST(DatesAfterAPause, LeaveOutWhatATrustedLeadersLeaseServedLatestWithout) {
  TestCluster cluster({.node = {.trust_clock = true}});
  cluster.store().conditions().dates = StoreDates::kExact;
  cluster.Set("lease", 3s);
  cluster.Put("k", "old");
  cluster.RunFor(3s);
  TestNode& leader = cluster.leader();
  SimStore::Trap records(cluster.store(), Creates("log/", leader), Fate::kHoldReply);
  auto write = leader.SubmitAsync(Write(OpKind::kPut, "k", "new"));
  cluster.RunFor(1300ms);
  const Timestamp date = cluster.outside().WallTime() - kTooSoon;
  ASSERT_EQ(leader.Get("k"), "old");
  leader.Freeze();
  records.Release();
  cluster.RunFor(6s);
  leader.Thaw();
  cluster.RunFor(2s);
  ASSERT_FALSE(leader.view()->leading);
  EXPECT_EQ(leader.Get("k"), "new");
  EXPECT_EQ(leader.Get("k", When::Date(date)), "ERR");
}

TEST(DatesOnASlowStore, ShowNoWriteTooSoonThatWaitedInAnOpenBatch) {
  for (const Duration latency : {200ms, 400ms}) {
    TestCluster cluster({.nodes = 1, .node = {.trust_clock = false}});
    cluster.Put("k", "0");
    SetStoreLatency(cluster, latency);
    cluster.RunFor(20s);
    TestNode& leader = cluster.leader();
    std::vector<std::pair<Timestamp, Timestamp>> applied;
    for (int i = 0; i < 1000; ++i, cluster.RunFor(10ms)) {
      if (i % 3 == 0) leader.SubmitAsync(Write(OpKind::kPut, "k", std::to_string(i)));
      applied.emplace_back(cluster.outside().WallTime(), leader.view()->applied_ts());
    }
    SetStoreLatency(cluster, 1ms);
    cluster.RunFor(5s);
    int too_soon = 0;
    for (const auto& [date, ts] : applied) {
      const When earlier = When::Date(date - kLongestUnderWay - kClockGrain);
      if (std::stoi(leader.Get("k", earlier)) > std::stoi(leader.Get("k", When::At(ts))))
        ++too_soon;
    }
    EXPECT_EQ(too_soon, 0);
    EXPECT_LT(leader.view()->state->calendar.lines.size(), 20);
  }
}

// Releases up to 0.3.0 drew no lines, and dropped those of others.
TEST_F(ExactDates, AgesFromBeforeTheFirstLineAreRefused) {
  AddNodes(3);
  const Timestamp date = LandLate(4s);
  cluster_.RunFor(10s);
  View view = *cluster_.leader().view();
  const auto read = [&](Duration ago) {
    return ChooseTimestamp({When::Ago(ago), view.applied_by - 1s}, view, view.applied_by, false);
  };
  ASSERT_TRUE(read(view.applied_ts() - date).ok());
  ClusterState state = *view.state;
  state.calendar = {};
  state.calendar.Add({.first = date + 5s, .last = date + 5s});
  view.state = std::make_shared<const ClusterState>(state);
  EXPECT_TRUE(read(view.applied_ts() - date).Is(ErrorCode::kInvalid));
  EXPECT_TRUE(read(view.applied_ts() - date - 6s).ok());
}

TEST(AgesOnASlowStore, AreServedAndShowNoWriteTooSoon) {
  TestCluster cluster({.node = {.trust_clock = false}, .like_minio = true});
  cluster.Put("k", "0");
  SetStoreLatency(cluster, 700ms);
  cluster.RunFor(20s);
  TestNode& leader = cluster.leader();
  struct Read {
    Duration age;
    Pending<std::string> answer;
  };
  std::list<Read> reads;
  std::map<std::string, int> outcomes;
  std::vector<Pending<Result<Receipt>>> writes;
  std::vector<Timestamp> acknowledged{{}};
  for (int i = 1; i <= 150 || !reads.empty(); ++i, cluster.RunFor(100ms)) {
    const Timestamp now = cluster.outside().WallTime();
    writes.push_back(leader.SubmitAsync(Write(OpKind::kPut, "k", std::to_string(i))));
    while (writes[acknowledged.size() - 1].ready()) acknowledged.push_back(now);
    reads.remove_if([&](Read& read) {
      if (!read.answer.ready()) return false;
      const std::string found = read.answer.get();
      if (std::isdigit(found.front()) == 0) {
        ++outcomes[found];
      } else if (const size_t shown = std::stoul(found);
                 shown >= acknowledged.size() || acknowledged[shown] > now - read.age + kTooSoon) {
        ++outcomes["too soon"];
      }
      return true;
    });
    if (i > 150) continue;
    for (TestNode* node : {&leader, &cluster.follower()}) {
      for (const Duration age : {100ms, 1000ms, 2000ms, 4000ms, 10'000ms}) {
        reads.push_back({age, node->GetAsync("k", When::Ago(age))});
      }
    }
  }
  EXPECT_THAT(outcomes, testing::IsEmpty());
}

}  // namespace
}  // namespace varve::sim
