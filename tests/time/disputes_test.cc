// What a dispute between the clocks leaves of the evidence beside it (F9).
#include <gmock/gmock.h>

#include "time/readings/wall_readings.h"

namespace varve {
namespace {

constexpr Timestamp kStart{1'800'000'000'000'000};

TEST(Dispute, ReachesALineThatWasDrawnOnOneSlowReadingOfTheStore) {
  const auto fast = [](Duration time) {
    return WallReading{kStart + time + 2400ms, Instant(time)};
  };
  WallReadings readings(kStart - 1s, fast(0s));
  Calendar calendar;
  readings.Close(kStart, kStart, fast(0s));
  readings.HearStore(kStart + 1s, 2s, fast(1700ms));
  readings.Confirm(fast(1700ms));
  readings.Close(kStart + 1700ms, kStart + 1700ms, fast(1700ms));
  readings.Settle(kStart - 2us, calendar);
  readings.HearStore(kStart + 1s, 2s, fast(1710ms));
  readings.Confirm(fast(1710ms));
  EXPECT_TRUE(readings.Settle(kStart + 1us, calendar));
  EXPECT_THAT(calendar.lines, testing::Each(testing::Field(&Calendar::Line::disputed, true)));
}

TEST(Dispute, LeavesACommitBeyondAStepThatIsNotDatedInDoubt) {
  const Timeline timeline{.spans = {{kStart, kStart + 10s, {0s, 1h}, {0s, 20ms}}}};
  Calendar calendar{.lines = {Calendar::Line::Quiet(kStart - 2h)}};
  calendar.Add({.first = kStart + 1h, .last = kStart + 1h + 1ms, .disputed = true});
  const Result<Timestamp> ts = calendar.AtDate(kStart + 11s, timeline, {}, kStart + 11s);
  EXPECT_TRUE(!ts.ok() || *ts > kStart + 11s);
}

TEST(Dispute, ThatEndsAllowsForDriftSinceItBegan) {
  Timeline timeline{.spans = {{kStart, kStart + 1s}}};
  timeline.Add({kStart + 200s, kStart + 201s, {-1s, 10s}, {-2s, -1900ms}});
  timeline.Add({kStart + 202s, kStart + 203s, {5s, 5s}, {5s, 5s}});
  EXPECT_FALSE(timeline.LacksNothing(kStart + 200s, kStart + 199s));
}

}  // namespace
}  // namespace varve
