#include "base/async.h"

#include <deque>

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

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

TEST_F(AsyncTest, DeadlineMayMoveLater) {
  bool unwound = false;
  Instant deadline = Now() + 1s;
  auto result = Start(scope_, Within([&deadline] { return deadline; }, After(2s, 7, unwound)));
  deadline += 2s;
  executor_.RunAll();
  EXPECT_EQ(*result.Take(), 7);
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
