// While the clocks disagree, a date is exact or refused (F9).
#include <gtest/gtest-spi.h>

#include "tests/scenarios/captured_log.h"
#include "tests/scenarios/clocks/exact_dates.h"

namespace varve::sim {
namespace {

using testing::AnyOf;
using testing::Each;

auto ExactOrRefused() { return Each(AnyOf("exact", "ERR")); }

class DisputedDates : public ExactDates {
 protected:
  DisputedDates() { cluster_.store().conditions().dates = StoreDates::kExact; }

  void StepNodes(Duration step) {
    for (TestNode& node : cluster_.nodes()) node.StepWallClock(step);
  }
};

// The parameter is how many milliseconds the wrong clocks are ahead.
class DatesByWrongClocks : public DisputedDates, public testing::WithParamInterface<int> {};

TEST_P(DatesByWrongClocks, AreNotGuessedAmongWrites) {
  AddNodes(3);
  WriteFor(2s);
  StepNodes(GetParam() * 1ms);
  WriteFor(5s);
  StepNodes(GetParam() * -1ms);
  WriteFor(3s);
  EXPECT_THAT(Answers(), testing::ElementsAre("ERR", "exact"));
}

TEST_P(DatesByWrongClocks, AreServedBetweenWritesThatAreFarApart) {
  AddNodes(1, {.wall_offset = GetParam() * 1ms});
  for (const std::string value : {"a", "b", "c"}) {
    cluster_.Put("k", value);
    states_.emplace_back(TrueDate() + 3s, value);
    cluster_.RunFor(6s);
    if (value == "b") RestartAll(cluster_);
  }
  EXPECT_THAT(Answers(), Each("exact"));
}

TEST_P(DatesByWrongClocks, AreExactIfOnlyTheLeadersIsWrong) {
  AddNodes(3).StepWallClock(GetParam() * 1ms);
  WriteFor(2500ms);
  EXPECT_THAT(Answers(), ExactOrRefused());
  states_.clear();
  WriteFor(10s);
  cluster_.leader().Kill();
  EXPECT_THAT(Answers(), Each("exact"));
}

INSTANTIATE_TEST_SUITE_P(ByMilliseconds, DatesByWrongClocks,
                         testing::Values(-1800, -300, 300, 1800));

TEST_F(DisputedDates, AreWarnedOfThoughTheErrorIsSmall) {
  AddNodes(1, {.wall_offset = 100ms});
  EXPECT_THAT(CaptureLog([&] { cluster_.RunFor(15s); }),
              testing::HasSubstr("Reads by date are refused"));
}

TEST_F(DisputedDates, StayDisputedThroughAPauseAndAHandover) {
  TestNode& leader = AddNodes(2);
  cluster_.Set("lease", 20s);
  WriteFor(3s);
  StepNodes(-30s);
  cluster_.RunFor(3s);
  leader.Freeze();
  auto handover = leader.SubmitAsync(HandOver{});
  cluster_.RunFor(2s);
  leader.Thaw();
  EXPECT_THAT(Answers(), ExactOrRefused());
  EXPECT_FALSE(leader.view()->leading);
}

TEST_F(DisputedDates, LackNoWriteAfterAFreezeInWhichAFastClockWasSetRight) {
  TestNode& node = AddNodes(1, {.drift_ppm = -10'000});
  for (const Duration freeze : {3600ms, 600ms}) {
    node.StepWallClock(27s);
    cluster_.RunFor(300ms);
    node.FreezeWithClock();
    cluster_.RunFor(freeze);
    node.StepWallClock(-27s);
    node.Thaw();
    WriteFor(3s);
    cluster_.RunFor(3s);
  }
  EXPECT_THAT(Answers(), testing::ElementsAre("ERR", "exact"));
}

TEST_F(DisputedDates, LeaveOutAWriteThatLandedLongAfter) {
  TestNode& node = AddNodes(1, {.wall_offset = 100ms});
  const Timestamp date = LandLate(6s);
  EXPECT_THAT(node.Get("k", When::Date(date)), AnyOf("old", "ERR"));
  EXPECT_EQ(node.Get("k", When::Ago(TrueDate() - date)), "old");
}

TEST_F(DisputedDates, LeaveOutAWriteThatWaitedBehindAStalledHeartbeat) {
  TestNode& node = AddNodes(1, {.wall_offset = 400ms});
  SimStore::Trap records(cluster_.store(), Creates("log/", node), Fate::kHold);
  cluster_.RunFor(600ms);
  auto write = node.SubmitAsync(Write(OpKind::kPut, "k", "new"));
  const Timestamp date = TrueDate() + 1500ms;
  cluster_.RunFor(2400ms);
  records.Release();
  cluster_.RunFor(3s);
  EXPECT_EQ(node.Get("k"), "new");
  EXPECT_EQ(node.Get("k", When::Ago(TrueDate() - date)), "old");
}

TEST_F(DisputedDates, LeaveOutALateWriteIfItsLeaderEndsSoonAfter) {
  TestNode& leader = AddNodes(3, {.wall_offset = 400ms});
  cluster_.Set("checkpoint-interval", 1h);
  const Timestamp date = LandLate(6s, [] {}, Fate::kHold, 100ms);
  leader.Restart();
  cluster_.RunFor(30s);
  EXPECT_THAT(leader.Get("k", When::Date(date)), AnyOf("old", "ERR"));
}

TEST_F(DisputedDates, OpenBugAreAllRefusedOnABusyClusterIfTheStoresClockIsALittleOff) {
  cluster_.store().StepWallClock(50ms);
  AddNodes(3);
  WriteFor(5s);
  const std::set<std::string> answers = Answers();
  EXPECT_THAT(answers, ExactOrRefused());
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(answers, Each("exact")), "ERR");
}

TEST_F(DisputedDates, OpenBugAreWrongIfOnlyOneFollowersClockIsRight) {
  cluster_.store().StepWallClock(3s);
  AddNodes(2, {.wall_offset = 3s});
  cluster_.AddNode();
  WriteFor(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(Answers(), ExactOrRefused()), "Answers");
}

TEST_F(DisputedDates, OpenBugShowALaterWriteIfTheStoresClockStoppedWithItsLeaders) {
  TestNode& node = AddNodes(1);
  const When date = When::Date(TrueDate() + 15s);
  node.FreezeWithClock();
  cluster_.RunFor(30s);
  node.StepWallClock(-30s);
  cluster_.store().StepWallClock(-30s);
  node.Thaw();
  node.Put("k", "new");
  AwaitLoggedConfirmations(cluster_);
  node.Kill();
  node.StepWallClock(30s);
  cluster_.store().StepWallClock(30s);
  node.Start();
  cluster_.RunFor(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(node.Get("k", date), AnyOf("old", "ERR")), "new");
}

TEST_F(DisputedDates, OpenBugAreAllRefusedOnceEveryClockIsSetBack) {
  AddNodes(3);
  WriteFor(1s);
  cluster_.RunFor(30s);
  cluster_.store().StepWallClock(-10s);
  StepNodes(-10s);
  const std::set<std::string> answers = Answers();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(answers, Each("exact")), "ERR");
}

}  // namespace
}  // namespace varve::sim
