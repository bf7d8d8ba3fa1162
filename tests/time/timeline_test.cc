// The timeline against true time (F9): made-up leaders feed it through Dater, among freezes,
// pauses, restarts and wrong clocks, and every answer is checked against when each commit was
// really made.
#include "time/evidence/timeline.h"

#include <map>
#include <random>
#include <ranges>

#include <gtest/gtest.h>

#include "base/limits.h"
#include "layers/format2.h"
#include "time/readings/dater.h"
#include "time/readings/wall_readings.h"

namespace varve {
namespace {

constexpr Timestamp kStart{1'800'000'000'000'000};

enum class Wrong : uint8_t { kNobody, kStore, kNodes };

class Story {
 public:
  Story(uint64_t seed, Wrong wrong, bool whole_seconds)
      : random_(seed), wrong_(wrong), whole_seconds_(whole_seconds) {
    timeline_.spans = {{.until = kStart}};
  }

  void Reign() {
    std::erase_if(batches_, [&](const auto& b) { return b.closed.ts <= timeline_.dated_ts(); });
    if (Chance(4)) HoldLastRecords();
    Pass(Draw(Chance(2) ? 2s : 1h), /*counted=*/false);
    const bool copied = Chance(10);
    if (copied) Pass(1min, /*counted=*/false);
    for (UndatedBatch& batch : batches_) batch.landed = copied ? StoreDate() : batch.landed;
    // One change of the store's clock can be told from a freeze, and two cannot.
    if (wrong_ == Wrong::kStore && set_at_ <= timeline_.dated_ts() && Chance(5)) SetClocks();
    // Nothing may rest on how far a leader steps.
    Gain(Chance(4) ? Draw(2h) : std::max(now_ - clock_.ts, {}));
    Pass(1us);
    timeline_.stepped = clock_;
    Dater dater(clock_, {}, whole_seconds_ ? 1s : kClockGrain);
    dater.Inherit(std::exchange(batches_, {}));
    for (int64_t left = Draw(60us).count(), round = 0; round <= left; ++round) {
      Round(dater, /*first=*/round == 0);
    }
  }

  int asked = 0;
  int dates_served = 0;
  int ages_served = 0;

 private:
  Duration Draw(Duration most) { return Duration(random_() % most.count()); }
  bool Chance(uint64_t one_in) { return random_() % one_in == 0; }
  void Pass(Duration time, bool counted = true) {
    now_ = now_ + time;
    if (counted) clock_.ts = clock_.ts + time;
  }
  void Gain(Duration time) { clock_ = {clock_.ts + time, clock_.gained + time}; }
  Timestamp StoreDate() const {
    const Timestamp date = now_ + (wrong_ == Wrong::kStore ? error_ : 0s);
    return whole_seconds_ ? date - Duration(date.value) % 1s : date;
  }

  void SetClocks() {
    error_ = Chance(2) ? 0s : Draw(Chance(2) ? 2s : 1h) * (Chance(2) ? 1 : -1);
    set_at_ = clock_.ts;
  }
  // The store takes them long after their leader has died.
  void HoldLastRecords() {
    Pass(Draw(20s), /*counted=*/false);
    for (UndatedBatch& batch : batches_ | std::views::reverse | std::views::take(random_() % 4)) {
      batch.landed = StoreDate();
      held_until_[batch.closed.ts] = now_;
    }
  }

  void Round(Dater& dater, bool first) {
    const ClusterTime from = clock_;
    for (int i = 0; i < 4 && !first; ++i) {
      if (Chance(150)) Pass(Draw(Chance(2) ? 1s : 1min), /*counted=*/Chance(2));
      Pass(Draw(120ms) + 1us);
      made_[clock_.ts] = now_;
      batches_.push_back({.closed = clock_, .landed = StoreDate()});
    }
    if (!first && Chance(100)) SetClocks();
    const auto listen = [&](Duration delay) {
      const ClusterTime asked_at = clock_;
      Pass(delay);
      const Timestamp date = StoreDate();
      Pass(delay);
      dater.HearStore(date, asked_at, clock_);
      const Duration lead = now_ + (wrong_ == Wrong::kNodes ? error_ : 0s) - clock_.steady();
      dater.HearNodes({lead, lead}, asked_at.ts);
    };
    if (first) listen({});
    dater.Close(from, clock_, {});
    listen(Draw(20ms) + 1us);
    dater.Settle(clock_, /*more=*/true, timeline_);
    batches_.push_back({.closed = clock_, .has_commits = false, .landed = StoreDate()});
    ASSERT_TRUE(IsSound(ClusterState{.timeline = timeline_}));
    for (int i = 0; i < 10; ++i, ++asked) {
      const Timestamp near =
          std::prev(made_.end(),
                    1 + static_cast<ptrdiff_t>(random_() % std::min<size_t>(made_.size() - 1, 300)))
              ->second;
      CheckDate(near + Draw(4s) - 2s);
      CheckAge(now_ - near + Draw(2s));
    }
  }

  // When the newest commit that a read at `ts` sees was made, and when the oldest that it does not
  // see took effect.
  Timestamp Seen(Timestamp ts) const { return std::prev(made_.upper_bound(ts))->second; }
  Timestamp Missed(Timestamp ts) const {
    const auto next = made_.upper_bound(ts);
    if (next == made_.end()) return Timestamp::Max();
    return held_until_.contains(next->first) ? held_until_.at(next->first) : next->second;
  }

  void CheckDate(Timestamp date) {
    const Timestamp ts = timeline_.MadeBy(date);
    if (ts > timeline_.dated_ts()) return;
    ASSERT_LE(Seen(ts).value, (date + kClockGrain).value);
    for (Duration earlier = 0s; earlier <= 2s; earlier += 20ms) {
      if (!timeline_.LacksNothing(ts, date - earlier)) continue;
      ASSERT_GT(Missed(ts).value, (date - earlier).value);
      ++dates_served;
      return;
    }
  }

  void CheckAge(Duration age) {
    ASSERT_LE(Seen(timeline_.Outlived(age, clock_)).value, (now_ - age).value);
    const Result<Timestamp> ts = timeline_.AtAge(age, clock_, StoreDate(), timeline_.dated_ts());
    if (!ts.ok()) return;
    ++ages_served;
    ASSERT_LE(Seen(*ts).value, (now_ - age).value);
    // Only the store's clock can tell of a freeze that has just ended.
    if (wrong_ != Wrong::kStore) ASSERT_GE(Missed(*ts).value, (now_ - age - kMaxLag).value);
  }

  std::mt19937_64 random_;
  const Wrong wrong_;
  const bool whole_seconds_;
  Timestamp now_ = kStart;
  Duration error_{};
  ClusterTime clock_{kStart};
  std::map<Timestamp, Timestamp> made_ = {{Timestamp{INT64_MIN}, Timestamp{}}, {kStart, kStart}};
  std::map<Timestamp, Timestamp> held_until_;
  Timestamp set_at_;
  UndatedBatches batches_;
  Timeline timeline_;
};

class TimelineAndTrueTime : public testing::TestWithParam<std::tuple<Wrong, bool>> {};

TEST_P(TimelineAndTrueTime, NoAnswerIsTooNewOrTooOldAndMostAreGiven) {
  int asked = 0;
  int dates = 0;
  int ages = 0;
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    Story story(seed, std::get<Wrong>(GetParam()), std::get<bool>(GetParam()));
    for (int reign = 0; reign < 30; ++reign) ASSERT_NO_FATAL_FAILURE(story.Reign()) << seed;
    asked += story.asked;
    dates += story.dates_served;
    ages += story.ages_served;
  }
  RecordProperty("dates_served_percent", 100 * dates / asked);
  RecordProperty("ages_served_percent", 100 * ages / asked);
  EXPECT_GT(dates, asked / 3);
  EXPECT_GT(ages, asked / 3);
}

INSTANTIATE_TEST_SUITE_P(All, TimelineAndTrueTime,
                         testing::Combine(testing::Values(Wrong::kNobody, Wrong::kStore,
                                                          Wrong::kNodes),
                                          testing::Bool()));

TEST(Timeline, NeedsNoNewStateWhileTheClocksKeepTime) {
  Timeline timeline;
  int changes = 0;
  for (Timestamp from = kStart; from < kStart + 1h; from = from + 250ms) {
    const Duration noise(from.value / 7 % 3000);
    changes += timeline.Add({from, from + 249ms, {-noise, noise}, {-200ms, 200ms + noise}}) ? 1 : 0;
  }
  EXPECT_LE(changes, 3);
  EXPECT_EQ(timeline.Estimate(kStart + 1min), kStart + 1min);
}

TEST(Timeline, KeepsRefusingDatesThatDriftTookPastTheLimit) {
  Timeline timeline;
  timeline.Add({kStart, kStart + 10s, {-900ms, 0s}});
  timeline.Add({kStart + 11s, kStart + 50s, {-1100ms, 0s}});
  timeline.Add({kStart + 51s, kStart + 60s});
  EXPECT_TRUE(timeline.LacksNothing(kStart + 5s, kStart + 4s));
  EXPECT_FALSE(timeline.LacksNothing(kStart + 40s, kStart + 39s));
}

TEST(Calendar, TakesNoEstimateForTheAnswerToADisputedDate) {
  Timeline timeline;
  timeline.Add({kStart, kStart + 2s, {3s, 3s}});
  Calendar calendar;
  calendar.Add({.first = kStart, .last = kStart + 1900ms, .disputed = true});
  calendar.Add({kStart + 2s, kStart + 2s, 3s, 3s});
  EXPECT_TRUE(calendar.AtDate(kStart + 4s, timeline, {}, kStart + 2s).Is(ErrorCode::kInvalid));
}

TEST(WallReadings, AreNotDisputedByADateFromBeforeTheElection) {
  const WallReading now{kStart, Instant{} + 1h};
  WallReadings readings({}, now);
  readings.HearStore(kStart - 3s, kClockGrain, now);
  EXPECT_TRUE(readings.Close(kStart, kStart, now));
  readings.HearStore(kStart - 3s, kClockGrain, now);
  EXPECT_FALSE(readings.Close(kStart + 1us, kStart + 1us, now));
}

TEST(WallReadings, GiveNoEarlyDateIfASlowClockIsSetRightDuringTheFirstBatch) {
  const WallReading slow{kStart - 10min, Instant{} + 1h};
  WallReadings readings({}, slow);
  readings.Close(kStart, kStart, slow);
  readings.Confirm({kStart, slow.at});
  Calendar calendar;
  ASSERT_TRUE(readings.Settle(kStart, calendar));
  EXPECT_GT(calendar.lines.at(0).DateOf(kStart), kStart - kClockGrain);
}

TEST(WallReadings, DisputeALeapThatTheStoreHasNotCheckedByTheHandover) {
  const WallReading now{kStart, Instant{} + 1h};
  WallReadings readings({}, now);
  readings.Close(kStart, kStart + 1us, {kStart + 6s, now.at});
  Calendar calendar;
  ASSERT_TRUE(readings.Settle(kStart, calendar));
  EXPECT_TRUE(calendar.lines.at(0).disputed);
}

// The commit follows a pause of 20 s, in which its leader's clock may have gained 1%.
TEST(Dater, AllowsForDriftBeforeAnInheritedBatch) {
  Timeline timeline{.spans = {{.until = kStart}}};
  const ClusterTime closed{kStart + 20s};
  const ClusterTime now{closed.ts + 1us};
  Dater dater(now, {}, kClockGrain);
  dater.Inherit({{.closed = closed}});
  for (const bool before : {true, false}) {
    dater.HearStore(now.ts + 300ms, now, now);
    dater.HearNodes({300ms, 300ms}, now.ts);
    if (before) dater.Close(now, now, {});
  }
  ASSERT_TRUE(dater.Settle(now, /*more=*/true, timeline));
  EXPECT_EQ(timeline.spans.at(1).date.least / 1ms, -200);
}

// The only reading of the store's clock before the freeze was slow, so it bounds it loosely.
TEST(Dater, TakesNoLowerBoundFromAFastNodeThatTheStoreCannotBearOut) {
  Timeline timeline{.spans = {{.until = kStart - 1us}}};
  const ClusterTime from{kStart};
  const ClusterTime now{kStart + 250ms};
  Dater dater(from, {}, kClockGrain);
  dater.HearStore(from.ts, {from.ts - 1500ms}, from);
  dater.HearNodes({1h, 1h}, from.ts);
  dater.Close(from, now, {});
  for (int i = 0; i < 2; ++i) {
    dater.HearStore(now.ts + 3s, now, now);
    dater.HearNodes({3s, 3s}, now.ts);
  }
  ASSERT_TRUE(dater.Settle(now, /*more=*/false, timeline));
  EXPECT_FALSE(timeline.spans.back().HasDates());
}

// Half of the nodes' clocks are an hour fast. A batch is closed at 1.3 s and lands at 9.3 s, and
// the next leader logs these bounds for it.
TEST(DatesAfterALateWrite, DoNotLackItIfHalfOfTheClocksAreFast) {
  const Timestamp before = kStart + 1s;
  const Timestamp closed = kStart + 1300ms;
  const Timestamp dated_ts = kStart + 12s;
  Timeline timeline;
  timeline.spans = {{kStart, before, /*date=*/{0s, 1h}, /*store=*/{0s, 10ms}},
                    {before + 1us, closed, /*date=*/{8950ms, 1h}, /*store=*/{300ms, 310ms}},
                    {kStart + 9400ms, dated_ts, /*date=*/{950ms, 1h}, /*store=*/{0s, 10ms}}};
  Calendar calendar;
  calendar.lines = {{kStart, kStart, before}};
  calendar.Add({closed - 1ms, closed, 0s, /*acknowledged_after=*/8s, /*disputed=*/true});
  const auto lacks_it = [&](Timestamp date) {
    const Result<Timestamp> ts = calendar.AtDate(date, timeline, kStart, dated_ts);
    return ts.ok() && *ts < closed - 1ms;
  };
  EXPECT_TRUE(lacks_it(kStart + 1100ms));
  EXPECT_FALSE(lacks_it(kStart + 10s));
}

// A batch lands 0.6 s after its close, and the next leader dates it.
bool SeemsUnwrittenAfterItsLanding(Duration nodes_fast) {
  const Timestamp before = kStart + 1s;
  const Timestamp closed = before + 10ms;
  const Timestamp landed = closed + 600ms;
  Timeline timeline;
  timeline.spans = {
      {kStart, before, /*date=*/{std::min<Duration>(nodes_fast, 1s), nodes_fast}, {0s, 10ms}}};
  UndatedBatch batch;
  batch.closed = {closed};
  batch.has_commits = true;
  batch.read_at = {};
  batch.landed = landed;
  batch.age_when_read = 600ms;
  UndatedBatch earlier = batch;
  earlier.closed = {before};
  earlier.landed = before + 1ms;
  const ClusterTime began{landed + 1ms, /*gained=*/600ms};
  const ClusterTime now{began.ts + 1ms, began.gained};
  Dater dater(began, {}, kClockGrain);
  dater.Inherit({earlier, batch});
  dater.Close(began, now, {});
  dater.HearStore(now.ts, now, now);
  dater.HearNodes({nodes_fast + now.gained, nodes_fast + now.gained}, now.ts);
  EXPECT_TRUE(dater.Settle(now, /*more=*/false, timeline));
  return timeline.LacksNothing(closed - 1ms, landed + 500ms);
}

TEST(DatesAfterALateWrite, DoNotLackItIfMostClocksAreUnderTwoSecondsFast) {
  EXPECT_FALSE(SeemsUnwrittenAfterItsLanding(0s));
  EXPECT_FALSE(SeemsUnwrittenAfterItsLanding(1h));
  EXPECT_FALSE(SeemsUnwrittenAfterItsLanding(1800ms));
}

TEST(LeadersWord, SaysNothingOfATimestampThatASlewCouldHaveMadeAfterIt) {
  View view;
  view.heard.time = ClusterTime{kStart};
  view.heard.at = {};
  EXPECT_TRUE(view.WritersTime(kStart - kClockGrain, {}));
  EXPECT_FALSE(view.WritersTime(kStart - 1ms, {}));
}

TEST(Timeline, KeepsTheDoubtsOfAnOldFormat) {
  format2::ClusterState old;
  old.added->earlier_doubts = {{kStart + 10s, kStart + 20s}};
  old.added->doubtful_dates = {kStart + 30s, kStart + 40s};
  old.added->disputed_since = kStart + 50s;
  Timeline timeline = format2::Upgrade(old, kStart + 1min).timeline;
  const Timestamp now = kStart + 2min;
  timeline.Add({kStart + 61s, now});
  const auto is_bounded = [&](Timestamp date) {
    return timeline.LacksNothing(timeline.MadeBy(date), date - 3 * kClockTolerance);
  };
  for (const Duration time : {5s, 25s, 45s, 65s}) EXPECT_TRUE(is_bounded(kStart + time));
  for (const Duration time : {11s, 19s, 31s, 39s, 51s, 60s})
    EXPECT_FALSE(is_bounded(kStart + time));
  // 0.1.0's timestamps could trail their dates by a second, with no doubt listed.
  for (Timestamp date = kStart; date <= kStart + 1min; date = date + 1s) {
    EXPECT_TRUE(Calendar().AtDate(date, timeline, {}, now).Is(ErrorCode::kInvalid));
  }
  EXPECT_EQ(*timeline.AtAge(50s, {now}, now, now), now - 50s);
  EXPECT_TRUE(timeline.AtAge(75s, {now}, now, now).Is(ErrorCode::kInvalid));
  EXPECT_LT(timeline.Outlived(75s, {now}), kStart);
}

}  // namespace
}  // namespace varve
