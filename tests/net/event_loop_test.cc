#include "net/event_loop.h"

#include <gmock/gmock.h>

#include "tests/net/test_network.h"

namespace varve {
namespace {

using EventLoopTest = NetworkTest;

TEST_F(EventLoopTest, TimersRunInOrderOfTimeAndNeverEarly) {
  std::vector<int> order;
  const Instant start = Now();
  for (const auto& [id, delay] : {std::pair{4, 30ms}, {2, 10ms}, {3, 10ms}, {1, -5ms}}) {
    loop_.PostAt(start + delay, [&order, id, due = start + delay] {
      EXPECT_GE(Now(), due);
      order.push_back(id);
    });
  }
  ASSERT_TRUE(RunUntil([&] { return order.size() == 4; }));
  EXPECT_THAT(order, testing::ElementsAre(1, 2, 3, 4));
}

TEST_F(EventLoopTest, AnEarlierTimerWakesALoopThatWaitsForALaterOne) {
  EventLoop other;
  other.Start("other");
  other.Call([&] { other.PostAt(Instant::max(), [] { ADD_FAILURE(); }); });
  std::promise<void> fired;
  other.Call([&] { other.PostAt(Now() + 1ms, [&] { fired.set_value(); }); });
  EXPECT_EQ(fired.get_future().wait_for(60s), std::future_status::ready);
  other.Stop();
}

TEST_F(EventLoopTest, PostsFromManyThreadsAllRunInEachThreadsOrder) {
  constexpr int kPosts = 20'000;
  std::array<int, 4> next{};
  EventLoop other;
  other.Start("other");
  {
    std::vector<std::jthread> threads;
    threads.reserve(next.size());
    for (int& expected : next) {
      threads.emplace_back([&] {
        for (int i = 0; i < kPosts; ++i) other.Post([&expected, i] { EXPECT_EQ(expected++, i); });
      });
    }
  }
  other.Stop();
  EXPECT_THAT(next, testing::Each(kPosts));
}

TEST_F(EventLoopTest, NoWakeUpIsLostBetweenTwoLoops) {
  EventLoop other;
  other.Start("other");
  const auto bounce = [](EventLoop& other) -> Task<int> {
    int count = 0;
    while (count < 5'000) {
      count = co_await RunOn(
          other, [count] { return [](int n) -> Task<int> { co_return n + 1; }(count); });
    }
    co_return count;
  };
  EXPECT_EQ(loop_.Run(bounce(other)), 5'000);
}

TEST_F(EventLoopTest, ATaskThatAlwaysYieldsStarvesNoTimer) {
  TaskScope scope;
  scope.Spawn([]() -> Task<> {
    while (true) co_await Yield();
  }());
  bool fired = false;
  loop_.PostAt(Now() + 1ms, [&] { fired = true; });
  EXPECT_TRUE(RunUntil([&] { return fired; }));
}

TEST_F(EventLoopTest, StopCancelsTasksAndDropsCallbacks) {
  const auto held = std::make_shared<int>();
  EventLoop other;
  other.Start("other");
  other.Call([&] {
    other.tasks().Spawn([](std::shared_ptr<int> /*held*/) -> Task<> { co_await Sleep(1h); }(held));
    other.PostAt(Now() + 1h, [held] {});
  });
  EXPECT_EQ(held.use_count(), 3);
  other.Stop();
  other.Post([held] { ADD_FAILURE(); });
  EXPECT_EQ(held.use_count(), 1);
}

TEST_F(EventLoopTest, LoopsDrawDifferentNumbers) {
  EXPECT_NE(loop_.Random(), EventLoop().Random());
}

}  // namespace
}  // namespace varve
