#include "net/slow_turns.h"

#include <thread>

#include <gtest/gtest.h>

#include "base/counter.h"
#include "net/event_loop.h"

namespace varve {
namespace {

using enum Holdup::Cause;

TEST(Holdup, IsTheLargestPartOfTheTurn) {
  EXPECT_EQ(Holdup::Of(10ms, {.running = 7ms, .queued = 2ms}, 0).cause, kWork);
  EXPECT_EQ(Holdup::Of(10ms, {.running = 2ms, .queued = 7ms}, 0).cause, kNoCore);
  EXPECT_EQ(Holdup::Of(10ms, {.running = 2ms, .queued = 1ms, .waits = 3}, 2).cause, kBlocked);
  EXPECT_EQ(Holdup::Of(10ms, {.running = 2ms, .queued = 1ms, .waits = 2}, 2).cause, kHost);
  EXPECT_EQ(Holdup::Of(10ms, {.running = 2ms, .queued = 1ms}, 0).length, 7ms);
}

TEST(Holdup, OfAQuickTurnIsItsLateStart) {
  const Holdup holdup = Holdup::Of(100us, {.running = 900us, .queued = 5ms}, 1);
  EXPECT_EQ(holdup.cause, kNoCore);
  EXPECT_EQ(holdup.length, 5ms);
}

uint64_t SlowMicroseconds() {
  uint64_t total = 0;
  for (const Counter* counter : Counter::All()) {
    if (counter->name().starts_with("slow_turn_")) total += counter->total();
  }
  return total;
}

uint64_t CountedOfASlowTurn(EventLoop& loop) {
  const uint64_t before = SlowMicroseconds();
  loop.Call([] { std::this_thread::sleep_for(10ms); });
  loop.Stop();
  return SlowMicroseconds() - before;
}

TEST(SlowTurns, AreCountedOnAWatchedLoopAlone) {
  EventLoop watched;
  EventLoop other;
  watched.StartWatched("watched");
  EXPECT_GE(CountedOfASlowTurn(watched), 10'000);
  other.Start("other");
  EXPECT_EQ(CountedOfASlowTurn(other), 0);
}

}  // namespace
}  // namespace varve
