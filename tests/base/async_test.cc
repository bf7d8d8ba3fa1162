#include "base/async.h"

#include <array>
#include <deque>

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "base/watchdog.h"
#include "tests/base/manual_executor.h"

namespace varve {
namespace {

class AsyncTest : public testing::Test {
 protected:
  ManualExecutor executor_;
  Executor::Enter enter_{executor_};
  TaskScope scope_;
};

Task<Result<int>> After(Duration delay, int value, bool& unwound) {
  const absl::Cleanup note = [&unwound] { unwound = true; };
  co_await Sleep(delay);
  co_return value;
}

TEST_F(AsyncTest, TaskThatMeetsItsDeadlineGivesItsValue) {
  bool unwound = false;
  auto result = Start(scope_, Within(Now() + 2s, After(1s, 7, unwound)));
  executor_.RunAll();
  EXPECT_EQ(*result.Take(), 7);
}

TEST_F(AsyncTest, TaskThatMissesItsDeadlineIsCancelled) {
  bool unwound = false;
  auto result = Start(scope_, Within(Now() + 1s, After(2s, 7, unwound)));
  executor_.RunAll();
  EXPECT_TRUE(result.Take().Is(ErrorCode::kUnavailable));
  EXPECT_TRUE(unwound);
}

Task<Result<int>> Watched(Watchdog& watchdog, const Instant& deadline, Task<Result<int>> task,
                          Instant& ended) {
  const auto current_deadline = [&deadline] { return deadline; };
  Result<int> result = co_await watchdog.Within(current_deadline, std::move(task));
  ended = Now();
  co_return result;
}

TEST_F(AsyncTest, WatchdogCancelsOnlyTheTasksThatMissTheirDeadlines) {
  Watchdog watchdog;
  const Instant deadline = Now() + 1'234ms;
  Instant moving = deadline;
  std::array<bool, 3> unwound = {};
  std::array<Instant, 3> ended = {};
  auto quick = Start(scope_, Watched(watchdog, deadline, After(1s, 7, unwound[0]), ended[0]));
  auto slow = Start(scope_, Watched(watchdog, deadline, After(9s, 8, unwound[1]), ended[1]));
  auto spared = Start(scope_, Watched(watchdog, moving, After(2s, 9, unwound[2]), ended[2]));
  executor_.PostAt(Now() + 1s, [&moving] { moving += 5s; });
  executor_.RunAll();
  EXPECT_EQ(*quick.Take(), 7);
  EXPECT_TRUE(slow.Take().Is(ErrorCode::kUnavailable));
  EXPECT_TRUE(unwound[1]);
  EXPECT_EQ(ended[1], deadline);
  EXPECT_EQ(*spared.Take(), 9);
}

Task<int> Await(Future<int> future) { co_return co_await future; }

TEST_F(AsyncTest, CancelledTaskIsNotResumedByAValueAlreadyOnItsWay) {
  const Promise<int> promise;
  const auto result = Start(scope_, Await(promise.future()));
  promise.Set(1);
  scope_.Cancel();
  executor_.RunAll();
  EXPECT_FALSE(result.ready());
}

TEST_F(AsyncTest, OnlyTheFirstValueCounts) {
  const Promise<int> promise;
  auto result = RunOn(executor_, [promise] { return Await(promise.future()); });
  promise.Set(1);
  promise.Set(2);
  executor_.RunAll();
  EXPECT_EQ(result.Take(), 1);
}

}  // namespace
}  // namespace varve
