// With right clocks, a date shows what was acknowledged before it and nothing sent after it (F9).
#include <gtest/gtest-spi.h>

#include "tests/scenarios/clocks/exact_dates.h"
#include "tests/scenarios/crowd.h"

namespace varve::sim {
namespace {

using testing::AnyOf;
using testing::Contains;
using testing::Each;

TEST_F(ExactDates, SurviveCrashesOfEveryNode) {
  AddNodes(3);
  CrashAtEachPhaseOfASecond();
  EXPECT_THAT(Answers(), Each("exact"));
}

TEST_F(ExactDates, AreRefusedOnlyFromAWriteThatACrashFollowedAtOnce) {
  AddNodes(3);
  for (int i = 0; i < 8; ++i) {
    WriteFor(3s + i * 125ms);
    cluster_.Put("k", "last");
    cluster_.CutPower();
    cluster_.RunFor(1500ms);
    const When in_outage = When::Date(TrueDate() - 1s);
    RestartAll(cluster_);
    TestNode& leader = cluster_.leader();
    states_.emplace_back(TrueDate(), "last");
    EXPECT_EQ(leader.Get("k", in_outage), "ERR");
  }
  EXPECT_THAT(Answers(), Each("exact"));
}

TEST_F(ExactDates, SurviveFailoversAndHandoversOnASlowStore) {
  AddNodes(3);
  cluster_.store().conditions() = {.least_latency = 20ms, .most_latency = 80ms};
  for (int i = 0; i < 4; ++i) {
    WriteFor(2s);
    cluster_.Promote(cluster_.follower());
    WriteFor(2s);
    cluster_.leader().Restart();
    cluster_.RunFor(5s);
  }
  EXPECT_THAT(Answers(), Each("exact"));
}

TEST_F(ExactDates, SurviveAStoreThatRoundsItsDatesUp) {
  cluster_.store().conditions().dates = StoreDates::kRoundedUp;
  AddNodes(3);
  WriteFor(5s);
  EXPECT_THAT(Answers(), Each("exact"));
  CrashAtEachPhaseOfASecond();
  EXPECT_THAT(Answers(), Each(AnyOf("exact", "ERR")));
}

TEST_F(ExactDates, SurviveDriftAPauseAndACrash) {
  TestNode& node = AddNodes(1, {.drift_ppm = 20'000});
  WriteFor(3s);
  node.Freeze();
  cluster_.RunFor(30s);
  node.Thaw();
  cluster_.RunFor(100ms);
  WriteFor(500ms);
  AwaitLoggedConfirmations(cluster_);
  node.Restart();
  EXPECT_THAT(Answers(), Each("exact"));
}

TEST_F(ExactDates, SurviveMinutesOfAFastMonotonicClock) {
  AddNodes(1, {.drift_ppm = 40'000});
  WriteFor(5min, 100ms);
  EXPECT_THAT(Answers(), Each("exact"));
}

TEST_F(ExactDates, SurviveASlowListingAtARestart) {
  TestNode& node = AddNodes(1);
  cluster_.Set("checkpoint-interval", 1h);
  WriteFor(2s);
  AwaitLoggedConfirmations(cluster_);
  node.Kill();
  cluster_.RunFor(20s);
  states_.emplace_back(TrueDate() - 10s, states_.back().second);
  cluster_.store().conditions().list_delay = 2500ms;
  node.Start();
  cluster_.RunFor(1min);
  EXPECT_THAT(Answers(), Each("exact"));
}

TEST_F(ExactDates, AreNotGuessedIfASuccessorCheckpointsAndDiesBeforeItHasDatedThem) {
  TestNode& node = AddNodes(1, {.drift_ppm = 20'000});
  WriteFor(3s);
  cluster_.store().conditions().list_delay = 2500ms;
  node.Restart();
  while (Outcome(node.Submit(CutNow{})) != "OK") cluster_.RunFor(100ms);
  cluster_.RunFor(1s);
  cluster_.store().conditions().list_delay = {};
  node.Restart();
  EXPECT_THAT(Answers(), testing::AllOf(Contains("exact"), Each(AnyOf("exact", "ERR"))));
}

TEST_F(ExactDates, AreTooOldAndNotInDoubtOnceTheHorizonIsAmongWrongClocks) {
  cluster_.store().conditions().dates = StoreDates::kWholeSeconds;
  AddNodes(1);
  CrashAtEachPhaseOfASecond();
  cluster_.RunFor(5s);
  cluster_.store().StepWallClock(1h);
  cluster_.Set("retention", 1s);
  cluster_.RunFor(5s);
  EXPECT_THAT(Answers(), Each("TOOOLD"));
}

TEST_F(ExactDates, LeaveOutAWriteThatLandedLongAfter) {
  TestNode& node = AddNodes(1);
  const Timestamp date = LandLate(6s);
  for (const Timestamp then : {date, date + 3100ms}) {
    EXPECT_EQ(node.Get("k", When::Date(then)), then == date ? "old" : "new");
    EXPECT_EQ(node.Get("k", When::Ago(TrueDate() - then)), then == date ? "old" : "new");
  }
}

TEST_F(ExactDates, LeaveALateWriteOutOfAnAgeBeforeItIsDated) {
  AddNodes(3);
  cluster_.Set("checkpoint-interval", 1h);
  WriteFor(1100ms);
  const Timestamp date = LandLate(4s, [] {}, Fate::kHold, 0s);
  for (int i = 0; i < 30; ++i, cluster_.RunFor(50ms)) {
    EXPECT_THAT(cluster_.nodes()[i % 3].Get("k", When::Ago(TrueDate() - date)),
                testing::MatchesRegex("old|[0-9]+"))
        << i;
  }
}

TEST_F(ExactDates, LeaveALateWriteOutOfAnAgeThatWaitedThroughTheStall) {
  TestNode& leader = AddNodes(3);
  cluster_.Set("checkpoint-interval", 1h);
  for (TestNode& node : cluster_.nodes()) {
    cluster_.RunFor(5s);
    std::optional<Pending<std::string>> read;
    LandLate(3s, [&] {
      read = node.GetAsync("k", When::Ago(2s));
      leader.SubmitAsync(Write(OpKind::kPut, "other", "v"));
      cluster_.RunFor(1s);
    });
    EXPECT_EQ(read.value().get(), "old");
  }
}

TEST_F(ExactDates, LeaveALateWriteOutOfAnAgeAfterAShortStallOrASecondOne) {
  TestNode& node = AddNodes(1);
  cluster_.Set("checkpoint-interval", 1h);
  for (const auto& [first, second] : {std::pair{700ms, 4000ms}, {20ms, 1100ms}}) {
    std::set<std::string> found;
    for (Duration gap = 20ms; gap < 1s; gap += 100ms, cluster_.RunFor(5s)) {
      LandLate(first, [] {}, Fate::kHold, gap);
      const Timestamp date = LandLate(second, [] {}, Fate::kHold, 0s) - second / 2 + 200ms;
      for (int i = 0; i < 50; ++i, cluster_.RunFor(20ms)) {
        found.insert(node.Get("k", When::Ago(TrueDate() - date)));
      }
    }
    EXPECT_THAT(found, Each("old"));
  }
}

TEST_F(ExactDates, OpenBugShowAWriteThatLandedSoonAfter) {
  TestNode& node = AddNodes(1);
  const std::string found = node.Get("k", When::Date(LandLate(300ms)));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(found, "old"), "new");
}

TEST_F(ExactDates, OpenBugAreRefusedBesideACrashIfTheStoreListsWholeSeconds) {
  cluster_.store().conditions().dates = StoreDates::kWholeSeconds;
  AddNodes(3);
  CrashAtEachPhaseOfASecond();
  const std::set<std::string> answers = Answers();
  EXPECT_THAT(answers, Each(AnyOf("exact", "ERR")));
  EXPECT_THAT(answers, Contains("exact"));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(answers, Each("exact")), "ERR");
}

TEST_F(ExactDates, LeaveOutAWriteThatLandedAsItsLeaderDied) {
  TestNode& leader = AddNodes(3);
  const Timestamp date = LandLate(4s, [&] { leader.Freeze(); });
  leader.Restart();
  cluster_.RunFor(30s);
  EXPECT_EQ(leader.Get("k"), "new");
  EXPECT_EQ(leader.Get("k", When::Date(date)), "old");
}

TEST_F(ExactDates, LeaveOutAWriteThatWasConfirmedLateBeforeAFailover) {
  TestNode& leader = AddNodes(3);
  cluster_.Set("checkpoint-interval", 1h);
  WriteFor(1100ms);
  const auto pause = [&] {
    leader.Freeze();
    cluster_.RunFor(2s);
    leader.Thaw();
  };
  const Timestamp date = LandLate(20ms, pause, Fate::kHoldReply, 600ms) + 1s;
  leader.Restart();
  cluster_.RunFor(30s);
  EXPECT_EQ(leader.Get("k", When::Date(date)), "old");
  EXPECT_EQ(leader.Get("k", When::Ago(TrueDate() - date)), "old");
  EXPECT_EQ(leader.Get("k", When::Date(date + 1100ms)), "new");
}

TEST(DatesAtAHandover, LeaveOutWritesThatASlowStoreConfirmedLongAfter) {
  TestCluster cluster({.node = {.trust_clock = false}, .like_minio = true});
  cluster.Put("k", "0");
  SetStoreLatency(cluster, 600ms);
  cluster.RunFor(20s);
  TestNode& leader = cluster.leader();
  std::vector<std::pair<Timestamp, Pending<std::string>>> latest;
  for (int i = 1; i <= 45; ++i, cluster.RunFor(100ms)) {
    if (i <= 30) leader.SubmitAsync(Write(OpKind::kPut, "k", std::to_string(i)));
    if (i == 30) leader.SubmitAsync(HandOver{});
    latest.emplace_back(cluster.outside().WallTime(), leader.GetAsync("k"));
  }
  SetStoreLatency(cluster, 1ms);
  cluster.RunFor(10s);
  EXPECT_FALSE(leader.view()->leading);
  int too_soon = 0;
  for (auto& [sent, read] : latest) {
    const When earlier = When::Date(sent - kLongestUnderWay - kClockGrain);
    if (std::stoi(leader.Get("k", earlier)) > std::stoi(read.get())) ++too_soon;
  }
  EXPECT_EQ(too_soon, 0);
}

class WrongSuccessor : public ExactDates, public testing::WithParamInterface<int> {};

TEST_P(WrongSuccessor, LeavesEarlierDatesExact) {
  cluster_.store().conditions().dates = StoreDates::kExact;
  TestNode& leader = AddNodes(1);
  cluster_.AddNode({.may_lead = false});
  cluster_.AddNode({.clock = {.wall_offset = GetParam() * 1ms}});
  WriteFor(3s);
  leader.Kill();
  for (int i = 0; i < 20; ++i) states_.emplace_back(TrueDate() + i * 50ms, states_.back().second);
  EXPECT_THAT(Answers(), Each("exact"));
}

INSTANTIATE_TEST_SUITE_P(ByMilliseconds, WrongSuccessor,
                         testing::Values(-3'600'000, -300, 300, 3'600'000));

// The parameter is the error of the store's clock, in milliseconds.
class FullCalendar : public ExactDates, public testing::WithParamInterface<int> {};

TEST_P(FullCalendar, ShowsNoLateWriteTooSoonInAnAge) {
  cluster_.store().conditions().dates = StoreDates::kExact;
  cluster_.store().StepWallClock(GetParam() * 1ms);
  TestNode& node = AddNodes(1);
  cluster_.Set("checkpoint-interval", 1min);
  std::vector<Timestamp> dates(Calendar::kMostLines + 50);
  for (Timestamp& date : dates) date = LandLate(2s);
  ASSERT_EQ(node.view()->state->calendar.lines.size(), Calendar::kMostLines);
  std::set<std::string> answers;
  for (const Timestamp date : dates) answers.insert(node.Get("k", When::Ago(TrueDate() - date)));
  EXPECT_THAT(answers, testing::ElementsAre("ERR", "old"));
  EXPECT_EQ(node.Get("k", When::Ago(TrueDate() - dates.back())), "old");
}

INSTANTIATE_TEST_SUITE_P(Clocks, FullCalendar, testing::Values(0, 100));

TEST_F(ExactDates, OpenBugAreRefusedOnceHundredsOfLaterLinesCrowdThemOut) {
  TestNode& node = AddNodes(1);
  cluster_.Set("checkpoint-interval", 1min);
  CrashAtEachPhaseOfASecond();
  for (size_t i = 0; i < Calendar::kMostLines; ++i) {
    states_.emplace_back(LandLate(1s), "old");
    states_.emplace_back(TrueDate() - 1950ms, "new");
    states_.emplace_back(TrueDate() - kClockGrain, "new");
  }
  ASSERT_EQ(node.view()->state->calendar.lines.size(), Calendar::kMostLines);
  const std::set<std::string> answers = Answers();
  EXPECT_THAT(answers, Each(AnyOf("exact", "ERR")));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(answers, Each("exact")), "ERR");
}

}  // namespace
}  // namespace varve::sim
