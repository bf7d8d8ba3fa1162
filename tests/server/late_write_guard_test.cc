#include "session/late_write_guard.h"

#include <gmock/gmock.h>

#include "base/limits.h"

namespace varve {
namespace {

constexpr size_t kRequestBytes = 30;

// One connection, in a time that only the test moves. It calls the guard as a server does.
class Story {
 public:
  Story() { guard.OnHeard(now, 0s); }

  // The node runs. The client's machine answers its probes, unless `cut`.
  void Pass(Duration time, bool cut = false) {
    for (const Instant end = now + time; now < end;) {
      now += 10ms;
      silence_ = cut ? silence_ + 10ms : 0s;
      if (!guard.holds_writes()) looked_at_ = now;
      if (now >= looked_at_ + LateWriteGuard::kLateCloseTime) {
        guard.OnHoldLook(looked_at_ = now, input);
      }
      if (now >= inspected_at_ + kInspectionInterval) {
        guard.OnInspection(inspected_at_ = now, input, input.started < input.received);
        silence_ < kMissedProbe ? guard.OnHeard(now, silence_) : guard.OnCut(now);
      }
      guard.OnSocketEmpty(input.received);
    }
  }

  // The node stands still, and then finds that much input.
  void Pause(Duration length, size_t waiting = 0) {
    looked_at_ = now += length;
    input.unread = waiting;
    guard.OnPause(now, length, length > kLongPause, input);
    input.unread = 0;
    waiting > 0 ? Send(waiting) : guard.OnSocketEmpty(input.received);
  }

  void Send(size_t bytes = kRequestBytes) {
    guard.OnInput(now, input.received += bytes);
    guard.OnSocketEmpty(input.received);
  }

  void Answer() {
    input.started = input.parsed = input.received;
    guard.OnReply();
  }

  bool ClosingGivesUp(const LateWriteGuard::Close& close = {}) {
    guard.OnClose(now, close);
    return gave_up();
  }

  bool gave_up() const { return now >= guard.gives_up_at(); }
  bool IsStale(uint64_t at, bool takes_token = false) const {
    return guard.IsStale(at, at, takes_token);
  }

  LateWriteGuard guard;
  LateWriteGuard::Input input;
  Instant now = Instant() + 1h;

 private:
  Instant looked_at_ = now;
  Instant inspected_at_ = now;
  Duration silence_{};
};

Story WaitingFor(Duration time) {
  Story story;
  story.Send();
  story.guard.OnRequestRunning(story.now);
  story.Pass(time);
  return story;
}

TEST(LateWriteGuard, HalfClosedPipelineIsServedWhileThereIsNoFault) {
  for (Duration quiet = 0ms; quiet < 500ms; quiet += 10ms) {
    Story story = WaitingFor(quiet);
    EXPECT_FALSE(story.ClosingGivesUp({.quiet = quiet}));
    for (int reply = 0; reply < 10; ++reply) {
      story.guard.OnReply();
      story.guard.OnRequestRunning(story.now);
      story.Pass(1990ms);
      EXPECT_FALSE(story.gave_up());
    }
  }
}

TEST(LateWriteGuard, CloseAfterQuietIsGivingUpOnceThereIsAFault) {
  EXPECT_TRUE(Story().ClosingGivesUp({.quiet = 100ms, .just_resumed = true}));
  EXPECT_TRUE(Story().ClosingGivesUp({.quiet = 100ms, .requests_unread = true}));
  EXPECT_TRUE(WaitingFor(500ms).ClosingGivesUp({.quiet = 100ms}));
  for (const Duration quiet : {90ms, 100ms}) {
    Story stalled = WaitingFor(quiet);
    EXPECT_FALSE(stalled.ClosingGivesUp({.quiet = quiet}));
    Story paused = stalled;
    stalled.Pass(2s - quiet);
    paused.Pause(1010ms);
    EXPECT_EQ(stalled.gave_up(), quiet == 100ms);
    EXPECT_EQ(paused.gave_up(), quiet == 100ms);
  }
}

TEST(LateWriteGuard, OnlyUnderTlsDoesABriefStallHideTheQuiet) {
  EXPECT_FALSE(Story().ClosingGivesUp({.just_resumed = true, .requests_unread = true}));
  EXPECT_TRUE(Story().ClosingGivesUp({.encrypted = true, .just_resumed = true}));
}

TEST(LateWriteGuard, WaitOfHalfASecondIsLongAndItsWritesStopATenthLater) {
  Story brief = WaitingFor(490ms);
  EXPECT_FALSE(brief.ClosingGivesUp());
  EXPECT_EQ(brief.guard.gives_up_at(), Instant::max());

  Story story = WaitingFor(500ms);
  story.Send();
  EXPECT_FALSE(story.ClosingGivesUp()) << "a write behind a slow commit still leaves";
  EXPECT_FALSE(story.guard.holds_writes() || story.IsStale(kRequestBytes));
  EXPECT_EQ(story.guard.gives_up_at(), story.now + 100ms);
}

// When a kernel first resends, after `healed`, what it sent at time zero.
Duration ResendAfter(Duration healed, Duration first_wait) {
  Duration at = first_wait;
  for (Duration wait = first_wait; at < healed;) at += wait *= 2;
  return at;
}

TEST(LateWriteGuard, NoCutThatAPauseHidesLetsAResendAndItsCloseThrough) {
  for (Duration pause = 2500ms; pause < 9s; pause += 50ms) {
    for (const Duration first_wait : {200ms, 330ms, 1000ms}) {
      for (const size_t earlier_input : {size_t{0}, kRequestBytes}) {
        constexpr Duration kUnseen = 1400ms;
        Story story;
        story.Pass(kUnseen, /*cut=*/true);
        story.Pause(pause, earlier_input);
        story.Answer();
        story.Pass(ResendAfter(kUnseen + pause, first_wait) - kUnseen - pause);
        story.Send();
        story.Pass(240ms);
        ASSERT_TRUE(story.guard.holds_writes() && story.ClosingGivesUp())
            << pause / 1ms << " " << first_wait / 1ms << " " << earlier_input;
      }
    }
  }
}

TEST(LateWriteGuard, PauseCastsNoDoubtOnceAnyResendWouldHaveCome) {
  Story story;
  story.Pause(3s);
  story.Pass(4100ms);
  story.Send();
  EXPECT_FALSE(story.guard.holds_writes() || story.ClosingGivesUp());
}

TEST(LateWriteGuard, FreezeOfUnknownLengthMayHaveHiddenAnyCut) {
  Story story;
  story.guard.OnPause(story.now, 0s, /*is_long=*/true, story.input);
  story.Pass(11s);
  story.Send();
  EXPECT_TRUE(story.ClosingGivesUp());
}

TEST(LateWriteGuard, PauseCastsNoDoubtOnceLaterInputHasCome) {
  for (const Duration pause : {1100ms, 3000ms, 60'000ms}) {
    Story story;
    story.Pause(pause, kRequestBytes);
    story.Answer();
    story.Send();
    EXPECT_FALSE(story.IsStale(kRequestBytes)) << "a write that follows a login's reply";
    story.Pass(500ms);
    story.Answer();
    story.Send();
    EXPECT_FALSE(story.guard.holds_writes() || story.ClosingGivesUp());
  }
}

TEST(LateWriteGuard, LongPauseSpoilsWhatWasBehindAFullWindow) {
  Story story;
  story.Pause(5500ms, 20'000);
  story.Pass(240ms);
  story.Send();
  EXPECT_TRUE(story.guard.holds_requests());
  story.Pass(260ms);
  EXPECT_FALSE(story.guard.holds_requests());
  EXPECT_TRUE(story.IsStale(20'000));
  EXPECT_FALSE(story.IsStale(story.input.received));
  EXPECT_TRUE(story.guard.IsStale(20'000, story.input.received, false)) << "its EXEC";
}

TEST(LateWriteGuard, RefusalsWaitNoLongerOnceAllThatCanBeStaleHasCome) {
  Story story;
  story.Pause(5500ms, 20'000);
  story.Send(LateWriteGuard::kMostHeldBytes);
  story.input.unread = 2 * kMiB;
  story.Pass(260ms);
  EXPECT_FALSE(story.guard.holds_requests());
  EXPECT_TRUE(story.guard.holds_writes());
  EXPECT_TRUE(story.IsStale(story.input.received - 1));
  EXPECT_FALSE(story.IsStale(story.input.received));
}

TEST(LateWriteGuard, InputThatKeepsComingAfterACutIsHeldForASecond) {
  Story story;
  story.Pass(2500ms, /*cut=*/true);
  for (int tenth = 0; tenth < 20; ++tenth, story.Pass(100ms)) {
    story.Send();
    EXPECT_EQ(story.guard.holds_writes(), tenth < 10);
  }
  EXPECT_TRUE(story.ClosingGivesUp());
}

TEST(LateWriteGuard, BacklogSpoilsPlainWritesOnlyIfItStandsStill) {
  Story still;
  still.Send(100 * kRequestBytes);
  still.Pass(kBacklogTime);
  EXPECT_FALSE(still.IsStale(kRequestBytes, /*takes_token=*/true));
  Story moving = still;
  moving.input.started = moving.input.parsed = kRequestBytes;
  still.Pass(kInspectionInterval);
  moving.Pass(kInspectionInterval);
  EXPECT_TRUE(still.IsStale(kRequestBytes));
  EXPECT_FALSE(moving.IsStale(kRequestBytes));
  EXPECT_TRUE(moving.IsStale(kRequestBytes, /*takes_token=*/true));
}

TEST(LateWriteGuard, OverdueBacklogSpoilsNothingThatIsSentLater) {
  Story story;
  story.Send(100 * kRequestBytes);
  story.Pass(kBacklogTime);
  story.input.started = story.input.parsed = kRequestBytes;
  story.Pass(kInspectionInterval);
  story.input.unread = 2 * LateWriteGuard::kMostHeldBytes;
  story.guard.OnInspection(story.now + kInspectionInterval, story.input, /*busy=*/true);
  EXPECT_TRUE(story.IsStale(2 * kRequestBytes, /*takes_token=*/true));
  EXPECT_FALSE(story.IsStale(story.input.unread, /*takes_token=*/true));
}

}  // namespace
}  // namespace varve
