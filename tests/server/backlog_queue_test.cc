#include "server/connection/backlog_queue.h"

#include <string>

#include <gtest/gtest.h>

#include "net/event_loop.h"

namespace varve::resp {
namespace {

// Takes two turns, and posts other work in each.
Task<> TakeTurns(BacklogQueue& queue, char name, std::string& order) {
  for (int turn = 0; turn < 2; ++turn) {
    co_await queue.Wait();
    order += name;
    Executor::Current().Post([&order] { order += '.'; });
  }
}

Task<std::string> RunThree(bool cancel_second) {
  BacklogQueue queue;
  std::string order;
  TaskScope scope;
  TaskScope second;
  scope.Spawn(TakeTurns(queue, 'a', order));
  second.Spawn(TakeTurns(queue, 'b', order));
  scope.Spawn(TakeTurns(queue, 'c', order));
  if (cancel_second) second.Cancel();
  for (int turn = 0; turn < 100; ++turn) co_await Yield();
  co_return order;
}

TEST(BacklogQueue, WaitersGoInOrderAndOtherWorkRunsBetweenThem) {
  EXPECT_EQ(EventLoop().Run(RunThree(false)), "a.b.c.a.b.c.");
}

TEST(BacklogQueue, AWaiterThatHasGoneHoldsNobodyUp) {
  EXPECT_EQ(EventLoop().Run(RunThree(true)), "a.c.a.c.");
}

}  // namespace
}  // namespace varve::resp
