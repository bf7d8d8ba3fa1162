#include "base/read_budget.h"

#include <deque>

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/base/manual_executor.h"

namespace varve {
namespace {

// Large reads share 12 MiB, and modest ones 4.
class ReadBudgetTest : public testing::Test {
 protected:
  static constexpr size_t kStep = 128 * kKiB;

  // A read that finds its bytes `step` at a time, and ends `length` after it has them all.
  struct Read {
    size_t bytes = 0;
    Duration length = 1s;
    size_t step = bytes;
    Instant deadline = Instant::max();
    Duration reply_kept = 0s;  // How long its client takes over a reply of half its bytes.

    int starts = 0;
    std::optional<Status> outcome;
    Instant ended;
  };

  const Read& Begin(Read read) {
    scope_.Spawn(Run(reads_.emplace_back(std::move(read))));
    return reads_.back();
  }

  // Begins `count` reads, so that many always wait and yet none waits until it is refused.
  Task<> KeepLineFull(int count, Read (*make)(int)) {
    for (int i = 0; i < count; ++i) {
      while (budget_.waiting() >= 16) co_await Sleep(10ms);
      Begin(make(i));
    }
  }

  Task<> Run(Read& read) {
    ReadBudget::Reservation reservation(budget_);
    const auto start = [&] { return Try(read, reservation); };
    read.outcome.emplace(co_await reservation.Run(start, read.deadline));
    read.ended = Now();
    if (read.reply_kept == 0s) co_return;
    reservation.Release(read.bytes / 2);
    co_await Sleep(read.reply_kept);
  }

  Task<Status> Try(Read& read, ReadBudget::Reservation& reservation) {
    ++read.starts;
    while (reservation.used() < read.bytes) {
      CO_RETURN_IF_ERROR(reservation.Charge(read.step));
      most_held_ = std::max(most_held_, budget_.held());
      co_await Yield();
    }
    co_await Sleep(read.length);
    co_return kOk;
  }

  static bool Served(const Read& read) { return read.outcome && read.outcome->ok(); }
  static bool Refused(const Read& read) {
    return read.outcome && read.outcome->Is(ErrorCode::kOverloaded);
  }

  void TearDown() override {
    EXPECT_EQ(budget_.held(), 0);
    EXPECT_EQ(budget_.waiting(), 0);
  }

  ManualExecutor executor_;
  Executor::Enter enter_{executor_};
  MemoryBudget buffers_{64 * kMiB};
  ReadBudget budget_{buffers_};
  std::deque<Read> reads_;
  size_t most_held_ = 0;
  TaskScope scope_;
};

TEST_F(ReadBudgetTest, ReadsThatGrowSideBySideAllEndWithinTheBudget) {
  for (int i = 0; i < 200; ++i) Begin({.bytes = 10 * kMiB, .length = 100ms, .step = kStep});
  executor_.RunAll();
  for (const Read& read : reads_) {
    EXPECT_TRUE(Served(read));
    EXPECT_LE(read.starts, 6);
  }
  EXPECT_LE(most_held_, buffers_.spare());
}

TEST_F(ReadBudgetTest, LaterReadsDoNotPassOneThatNeedsAllTheRoom) {
  Begin({.bytes = 2 * kMiB});
  const Read& huge = Begin({.bytes = 40 * kMiB});
  const Read& later = Begin({.bytes = 2 * kMiB});
  executor_.RunAll();
  EXPECT_TRUE(Served(huge));
  EXPECT_EQ(huge.ended, Instant{} + 2s);
  EXPECT_EQ(later.ended, Instant{} + 3s);
}

TEST_F(ReadBudgetTest, SmallerReadsDoNotWaitBehindLargeOnes) {
  for (int i = 0; i < 10; ++i) Begin({.bytes = 10 * kMiB});
  const Read& modest = Begin({.bytes = kMiB, .step = kStep});
  for (int i = 0; i < 10; ++i) Begin({.bytes = kMiB / 2});
  const Read& small = Begin({.bytes = ReadBudget::kFreeBytes});
  executor_.RunAll();
  EXPECT_LE(modest.ended, Instant{} + 2s);
  EXPECT_EQ(small.ended, Instant{} + 1s);
}

TEST_F(ReadBudgetTest, OpenBugKeepsTheLastOfACrowdWaitingForHalfAMinute) {
  for (int i = 0; i < 30; ++i) Begin({.bytes = 10 * kMiB});
  executor_.RunAll();
  const Read& last = reads_.back();
  EXPECT_TRUE(Served(last));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(last.ended, Instant{} + 4s + 10 * 500ms), "last.ended");
}

TEST_F(ReadBudgetTest, ReadWhoseReplyCannotFitIsRefused) {
  const Read& read = Begin({.bytes = 100 * kMiB, .step = kMiB});
  executor_.RunAll();
  EXPECT_TRUE(Refused(read));
  EXPECT_EQ(read.starts, 1);
}

TEST_F(ReadBudgetTest, ReadThatLeavesTheLineLetsTheNextIn) {
  Begin({.bytes = 4 * kMiB, .length = 10s});
  const Read& impatient = Begin({.bytes = 12 * kMiB, .deadline = Now() + 2s});
  const Read& next = Begin({.bytes = 4 * kMiB});
  executor_.RunAll();
  EXPECT_TRUE(Refused(impatient));
  EXPECT_EQ(next.ended, Instant{} + 3s);
}

TEST_F(ReadBudgetTest, CancelledReadsHoldNothing) {
  for (int i = 0; i < 3; ++i) Begin({.bytes = 10 * kMiB});
  EXPECT_EQ(budget_.waiting(), 2);
  scope_.Cancel();
}

TEST_F(ReadBudgetTest, ReadWaitsFortySecondsThoughItsLineMoves) {
  Begin({.bytes = 10 * kMiB, .length = 20s});
  Begin({.bytes = 10 * kMiB, .length = 19s});
  const Read& just_in_time = Begin({.bytes = 10 * kMiB, .length = 30s});
  const Read& last = Begin({.bytes = 10 * kMiB});
  executor_.RunAll();
  EXPECT_TRUE(Served(just_in_time));
  EXPECT_TRUE(Refused(last));
  EXPECT_EQ(last.ended, Instant{} + 40s);
}

TEST_F(ReadBudgetTest, WaitsOfAReadThatGrowsShareOneLimit) {
  Begin({.bytes = 10 * kMiB, .length = 30s});
  const Read& grows = Begin({.bytes = 10 * kMiB, .step = 2 * kMiB});
  Begin({.bytes = 6 * kMiB, .length = 30s});
  executor_.RunAll();
  EXPECT_TRUE(Refused(grows));
  EXPECT_EQ(grows.ended, Instant{} + 40s);
}

TEST_F(ReadBudgetTest, ReadsThatFitPassOneThatWaitsForASlowClient) {
  Begin({.bytes = 10 * kMiB, .reply_kept = 30s});
  const Read& blocked = Begin({.bytes = 10 * kMiB});
  const Read& fits = Begin({.bytes = 2 * kMiB});
  const Read& grows = Begin({.bytes = 6 * kMiB, .step = kStep});
  const Read& grows_too = Begin({.bytes = 6 * kMiB, .step = kStep});
  executor_.RunAll();
  for (const Read* read : {&fits, &grows, &grows_too, &blocked}) EXPECT_TRUE(Served(*read));
  EXPECT_EQ(fits.ended, Instant{} + 2s);
  EXPECT_LE(std::max(grows.ended, grows_too.ended), Instant{} + 4s);
  EXPECT_EQ(blocked.ended, Instant{} + 32s);
  EXPECT_LE(most_held_, buffers_.spare());
}

TEST_F(ReadBudgetTest, ReadsThatPassStarveNobody) {
  Begin({.bytes = 10 * kMiB, .reply_kept = 10s});
  const Read& huge = Begin({.bytes = 40 * kMiB});
  Begin({.bytes = 2 * kMiB});
  const Read& middling = Begin({.bytes = 7 * kMiB});
  const auto crowd = [](int i) -> Read {
    return {.bytes = 5 * kMiB, .step = i % 2 == 0 ? kStep : kMiB, .reply_kept = 2s};
  };
  scope_.Spawn(KeepLineFull(200, crowd));
  executor_.RunAll();
  ASSERT_EQ(reads_.size(), 204);
  for (const Read& read : reads_) EXPECT_TRUE(Served(read));
  EXPECT_GT(reads_.back().ended, Instant{} + 1min) << "the crowd must outlast every wait";
  EXPECT_EQ(middling.ended, Instant{} + 3s);
  EXPECT_LE(huge.ended, Instant{} + 13s);
}

TEST_F(ReadBudgetTest, SlowClientsThatPassedHoldUpOnlyOthersThatWouldPass) {
  Begin({.bytes = 10 * kMiB, .reply_kept = 10s});
  const Read& blocked = Begin({.bytes = 12 * kMiB});
  for (int i = 0; i < 6; ++i) Begin({.bytes = 2 * kMiB, .reply_kept = 1h});
  const Read& no_room = Begin({.bytes = 2 * kMiB});
  executor_.RunAll();
  EXPECT_EQ(blocked.ended, Instant{} + 12s);
  EXPECT_EQ(no_room.ended, Instant{} + 13s);
}

TEST_F(ReadBudgetTest, ReadsGoOnPassingThoseThatWaitInVain) {
  Begin({.bytes = 10 * kMiB, .reply_kept = 1h});
  const Read& blocked = Begin({.bytes = 10 * kMiB});
  for (int i = 0; i < 100; ++i) Begin({.bytes = 6 * kMiB, .length = 350ms});
  const Read& also_blocked = Begin({.bytes = 10 * kMiB});
  const Read& last = Begin({.bytes = 6 * kMiB});
  executor_.RunAll();
  EXPECT_TRUE(Refused(blocked));
  EXPECT_EQ(also_blocked.ended, Instant{} + 40s);
  EXPECT_TRUE(Served(last));
}

}  // namespace
}  // namespace varve
