#include "cluster/following/leader_clock.h"

#include <gtest/gtest.h>

namespace varve {
namespace {

constexpr Epoch kEpoch{3, 7};
constexpr Instant kAskedAt = Instant() + 1h;

TEST(LeaderClock, KnowsNothingOfAnotherLeadersClock) {
  LeaderClock clock;
  EXPECT_EQ(clock.NoLaterThan({{}, 1s}), kLongAgo);
  clock.Learn({kEpoch, 1s}, kAskedAt);
  EXPECT_EQ(clock.NoLaterThan({{4, 7}, 2s}), kLongAgo);
}

TEST(LeaderClock, AllowsForALeaderWhoseClockIsFivePercentFaster) {
  LeaderClock clock;
  clock.Learn({kEpoch, 1s}, kAskedAt);
  EXPECT_LT(clock.NoLaterThan({kEpoch, 1s + 105ms}), kAskedAt + 100ms);
  EXPECT_GT(clock.NoLaterThan({kEpoch, 1s + 105ms}), kAskedAt + 99ms);
}

TEST(LeaderClock, ASlowProbeDoesNotSpoilWhatAQuickOneTaught) {
  LeaderClock clock;
  clock.Learn({kEpoch, 1s}, kAskedAt);
  clock.Learn({kEpoch, 1s + 20ms}, kAskedAt + 10ms);
  EXPECT_GT(clock.NoLaterThan({kEpoch, 1s + 24ms}), kAskedAt + 22ms);
}

}  // namespace
}  // namespace varve
