// With right clocks, a date shows what was acknowledged before it and nothing sent after it (F9).
#include <gtest/gtest-spi.h>

#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

using testing::AnyOf;
using testing::Contains;
using testing::Each;

class ExactDates : public testing::Test {
 protected:
  Timestamp TrueDate() { return cluster_.outside().WallTime(); }
  TestNode& AddNodes(int count, ClockError clock = {}) {
    for (int i = 0; i < count; ++i) cluster_.AddNode({.clock = clock, .trust_clock = false});
    cluster_.Put("k", "old");
    cluster_.RunFor(3s);
    return cluster_.leader();
  }
  // Notes the date of each acknowledgement, and one shortly before the next write.
  void WriteFor(Duration time, Duration spacing = 30ms) {
    for (const Timestamp end = TrueDate() + time; TrueDate() < end;) {
      const std::string value = std::to_string(states_.size());
      cluster_.Put("k", value);
      states_.emplace_back(TrueDate(), value);
      cluster_.RunFor(spacing);
      states_.emplace_back(TrueDate() - kClockGrain, value);
    }
  }
  std::set<std::string> Answers() {
    cluster_.RunFor(5s);
    std::set<std::string> answers;
    for (const auto& [date, value] : states_) {
      const std::string found = cluster_.leader().Get("k", When::Date(date));
      answers.insert(found == value ? "exact" : found);
    }
    return answers;
  }
  void CrashAtEachPhaseOfASecond() {
    for (int i = 0; i < 8; ++i) {
      WriteFor(3s + i * 125ms - Duration(TrueDate().value) % 1s);
      cluster_.CutPower();
      cluster_.RunFor(1500ms);
      states_.emplace_back(TrueDate(), states_.back().second);
      RestartAll(cluster_);
    }
  }
  // Holds "new" back in the store. Gives a date halfway through, at which LATEST gave "old".
  Timestamp LandLate(
      Duration hold, Callback at_end = [] {}, Fate fate = Fate::kHold, Duration after = 2s) {
    cluster_.Set("lease", 20s);
    cluster_.Put("k", "old");
    TestNode& leader = cluster_.leader();
    SimStore::Trap records(cluster_.store(), Creates("log/", leader), fate);
    auto write = leader.SubmitAsync(Write(OpKind::kPut, "k", "new"));
    cluster_.RunFor(hold / 2);
    const Timestamp date = TrueDate();
    EXPECT_EQ(leader.Get("k"), "old");
    cluster_.RunFor(hold / 2);
    at_end();
    records.Release();
    cluster_.RunFor(after);
    return date;
  }

  TestCluster cluster_{{.nodes = 0, .settings = {.retention = 24h, .checkpoint_interval = 700ms}}};
  std::vector<std::pair<Timestamp, std::string>> states_;
};

TEST_F(ExactDates, SurviveCrashesOfEveryNode) {
  AddNodes(3);
  CrashAtEachPhaseOfASecond();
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

TEST_F(ExactDates, SurviveDriftAPauseAndACrash) {
  TestNode& node = AddNodes(1, {.drift_ppm = 20'000});
  WriteFor(3s);
  node.Freeze();
  cluster_.RunFor(30s);
  node.Thaw();
  cluster_.RunFor(100ms);
  WriteFor(500ms);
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
