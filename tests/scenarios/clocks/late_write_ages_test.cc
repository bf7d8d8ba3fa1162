// An age leaves out a late write for as long as it was under way, and no longer (F9).
#include "tests/scenarios/clocks/exact_dates.h"

namespace varve::sim {
namespace {

using testing::AnyOf;

// The cluster's clock is a minute ahead, so a successor does not make up the 15 s for which the
// last record was held. The parameter is the error of the store's clock, in seconds.
class LateWriteUnderAFastClock : public ExactDates, public testing::WithParamInterface<int> {
 protected:
  LateWriteUnderAFastClock() {
    cluster_.store().conditions().dates = StoreDates::kExact;
    TestNode& leader = AddNodes(3);
    for (const Duration step : {60s, -60s}) {
      for (TestNode& node : cluster_.nodes()) node.StepWallClock(step);
      cluster_.RunFor(10s);
    }
    cluster_.store().StepWallClock(GetParam() * 1s);
    cluster_.RunFor(10s);
    SimStore::Trap claims(cluster_.store(), {StoreOp::kCreate, "epochs/"}, Fate::kHold);
    SimStore::Trap records(cluster_.store(), Creates("log/", leader), Fate::kHold);
    auto write = leader.SubmitAsync(Write(OpKind::kPut, "k", "late"));
    cluster_.RunFor(15s);
    records.Release();
    cluster_.RunFor(100ms);
    leader.Kill();
    landed_ = TrueDate();
    cluster_.RunFor(10s);
    claims.Release();
  }

  std::string GetByAge(Timestamp date) {
    return cluster_.leader().Get("k", When::Ago(TrueDate() - date));
  }

  Timestamp landed_;
};

TEST_P(LateWriteUnderAFastClock, HidesNoLaterWriteFromAnAge) {
  ASSERT_EQ(cluster_.leader().Get("k"), "late");
  cluster_.Put("k", "new");
  const Timestamp written = TrueDate();
  for (int second = 0; second < 20; ++second) {
    cluster_.RunFor(1s);
    EXPECT_EQ(GetByAge(written + 500ms), "new");
  }
}

TEST_P(LateWriteUnderAFastClock, IsShownByAnAgeFromWhenNobodyLed) {
  cluster_.leader();
  cluster_.RunFor(5s);
  EXPECT_THAT(GetByAge(landed_ + 8s), AnyOf("late", "ERR"));
  EXPECT_THAT(GetByAge(landed_ - 2s), AnyOf("old", "ERR"));
}

INSTANTIATE_TEST_SUITE_P(ByStoreError, LateWriteUnderAFastClock, testing::Values(0, 3));

TEST(LateLine, IsNotContinuedByAPromptBatchOnAClockThatLostTheDelay) {
  const Timestamp start = World::kGenesis;
  Calendar calendar;
  calendar.Add({.first = start, .last = start + 1ms, .acknowledged_after = 15s});
  const Duration lead = calendar.lines.back().lead;
  calendar.Add({start + 1s, start + 1001ms, lead - 10ms, lead + 10ms});
  EXPECT_EQ(calendar.InEffectAt(start + 20s, start + 20s), start + 20s);
}

}  // namespace
}  // namespace varve::sim
