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

// A commit at 1 s of which the store's confirmation came at 4 s.
bool ShowsTheLateCommit(const Calendar& calendar, Duration date, Timestamp horizon = {}) {
  const Timeline timeline{.spans = {{kStart, kStart + 1h, {-20ms, 20ms}, {-20ms, 20ms}}}};
  const Result<Timestamp> ts = calendar.AtDate(kStart + date, timeline, horizon, kStart + 1h);
  return ts.ok() && *ts >= std::max(kStart + 1s, horizon);
}

TEST(Dispute, KeepsALateCommitHiddenThoughTheWallClockLeapsWhileItWaits) {
  const auto read = [](Duration time, Duration error) {
    return WallReading{kStart + time + error, Instant(time)};
  };
  WallReadings readings(kStart, read(0s, 1min));
  Calendar calendar{.lines = {Calendar::Line::Quiet(kStart)}};
  readings.Close(kStart + 1s, kStart + 1001ms, read(1001ms, 1min));
  readings.HearStore(kStart + 4s, 1s, read(4s, 9min));
  readings.Confirm(read(4s, 9min));
  readings.Close(kStart + 5s, kStart + 5s, read(5s, 9min));
  readings.Settle(kStart + 5s, calendar);
  EXPECT_FALSE(ShowsTheLateCommit(calendar, 3s));
  EXPECT_TRUE(ShowsTheLateCommit(calendar, 6s));
}

// The leap is seen before anybody disputes it, so it only puts the commits' dates in doubt.
TEST(Leap, KeepsLateCommitsFromAges) {
  const auto read = [](Duration time, Duration error) {
    return WallReading{kStart + time + error, Instant(time)};
  };
  WallReadings readings(kStart, read(0s, 0s));
  Calendar calendar{.lines = {Calendar::Line::Quiet(kStart)}};
  for (const Duration at : {1000ms, 1100ms}) {
    readings.Close(kStart + at, kStart + at + 1ms, read(at + 1ms, 0s));
  }
  readings.Confirm(read(4s, 7h));
  readings.Confirm(read(4s, 7h));
  readings.Settle(kStart + 1101ms, calendar);
  const auto shows = [&](Duration age_ends_at) {
    const Timestamp ts = kStart + age_ends_at;
    return calendar.InEffectAt(calendar.BlurredFrom(ts).value_or(ts + 1us) - 1us,
                               kStart + 1101ms) >= kStart + 1s;
  };
  EXPECT_FALSE(shows(2s));
  EXPECT_FALSE(shows(3s));
  EXPECT_TRUE(shows(5s));
}

// The two share a line, since the leap puts the dates of both in doubt.
TEST(Leap, DelaysNoAgeForAPromptBatchThatFollowsALateOne) {
  Calendar calendar{.lines = {Calendar::Line::Quiet(kStart)}};
  calendar.Add({.first = kStart + 1s, .last = kStart + 1001ms, .sent_by = 7h, .awaited = 2s});
  calendar.Add({.first = kStart + 3s, .last = kStart + 3001ms, .sent_by = 7h, .awaited = 1ms});
  ASSERT_EQ(calendar.lines.size(), 2U);
  EXPECT_EQ(calendar.BlurredFrom(kStart + 2s), kStart + 1s);
  EXPECT_EQ(calendar.BlurredFrom(kStart + 4s), std::nullopt);
  EXPECT_EQ(calendar.InEffectAt(kStart + 4s, kStart + 3001ms), kStart + 4s);
}

TEST(Dispute, KeepsALateCommitHiddenOnceItsLineIsJoinedToOthers) {
  for (const bool by_horizon : {true, false}) {
    Calendar calendar{.lines = {Calendar::Line::Quiet(kStart)}};
    calendar.Add({kStart + 1s, kStart + 1001ms, 0s, 3s, /*disputed=*/true});
    for (size_t later = 0; later < (by_horizon ? 1 : Calendar::kMostLines); ++later) {
      const Timestamp ts = kStart + (by_horizon ? 5s : 2s) + static_cast<int>(later) * 1s;
      calendar.Add({ts, ts + 1ms, 0s, 0s, /*disputed=*/true});
    }
    calendar.Append(Calendar::Line::Quiet(kStart + 30min));
    const Timestamp horizon = by_horizon ? kStart + 2s : Timestamp{};
    calendar.Forget(horizon);
    EXPECT_FALSE(ShowsTheLateCommit(calendar, 2500ms, horizon)) << by_horizon;
    EXPECT_TRUE(ShowsTheLateCommit(calendar, 10500ms, horizon)) << by_horizon;
  }
}

TEST(Dispute, ThatLastsDoesNotCarryAFailoversDoubtAlong) {
  Calendar calendar{.lines = {Calendar::Line::Quiet(kStart)}};
  calendar.Add({.first = kStart + 1s, .last = kStart + 1001ms, .disputed = true, .blur = 15s});
  for (Timestamp ts = kStart + 16s; ts < kStart + 1min; ts = ts + 1s) {
    calendar.Add({ts, ts + 1ms, 0s, 0s, /*disputed=*/true});
    calendar.Forget(ts - 2s);
    EXPECT_EQ(calendar.BlurredFrom(ts + 2ms), std::nullopt);
  }
}

TEST(Dispute, LeavesASuccessorInDoubtOfAConfirmationThatALeapCameBefore) {
  for (const Duration leap : {0s, 3s}) {
    const auto fast = [](Duration time, Duration more) {
      return WallReading{kStart + time + 1min + more, Instant(time)};
    };
    WallReadings readings(kStart - 1s, fast(0s, 0s));
    readings.HearStore(kStart, kClockGrain, kStart + 1min, fast(0s, 0s));
    ASSERT_FALSE(readings.Close(kStart + 1ms, kStart + 2ms, fast(2ms, 0s)));
    readings.Confirm(fast(5ms, leap));
    const UndatedBatches batches{{.closed = {kStart}},
                                 {.closed = {kStart + 3ms}},
                                 {.closed = {kStart + 6ms},
                                  .confirmed_late = readings.TakeLateConfirmations(),
                                  .confirmed_ts = kStart + 3ms}};
    EXPECT_TRUE(TellsOfConfirmation(batches, batches[0]));
    EXPECT_EQ(TellsOfConfirmation(batches, batches[1]), leap == 0s);
  }
}

TEST(Dispute, CorrectsAClockByNoReadingFromBeforeItWasSet) {
  const auto slow = [](Duration time, Duration more = 0s) {
    return WallReading{kStart + time - 1min - more, Instant(time)};
  };
  WallReadings readings(kStart, slow(0s));
  readings.Close(kStart, kStart, slow(0s));
  readings.HearStore(kStart, kClockGrain, slow(0s));
  readings.HearNodes({1min + 13ms, 1min + 90ms}, 0s, slow(10ms, 70ms));
  Duration time = 20ms;
  for (; time < 2s; time += 200ms) {
    readings.HearNodes({1min - 20ms, 1min + 15ms}, 0s, slow(time));
    readings.HearStore(kStart + time, kClockGrain, kStart + time, slow(time));
  }
  EXPECT_FALSE(readings.Close(kStart + time, kStart + time, slow(time)));
}

TEST(Dispute, ThatEndsAllowsForDriftSinceItBegan) {
  Timeline timeline{.spans = {{kStart, kStart + 1s}}};
  timeline.Add({kStart + 200s, kStart + 201s, {-1s, 10s}, {-2s, -1900ms}});
  timeline.Add({kStart + 202s, kStart + 203s, {5s, 5s}, {5s, 5s}});
  EXPECT_FALSE(timeline.LacksNothing(kStart + 200s, kStart + 199s));
}

}  // namespace
}  // namespace varve
