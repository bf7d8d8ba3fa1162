#include "cluster/leading/fan_out.h"

#include <gtest/gtest.h>

namespace varve {
namespace {

constexpr size_t kFollowers = 15;

class SteadyLog : public testing::Test {
 protected:
  // Gives how many followers the leader then feeds.
  size_t Write(Duration length, FanOut::Signs signs = {}) {
    for (const Instant end = now_ + length; now_ < end; now_ += 10ms) {
      fan_out_.OnRecord(now_, 10 * kKiB, kFollowers, signs);
    }
    return fan_out_.For(kFollowers);
  }

  const Tuning tuning_;
  FanOut fan_out_{tuning_};
  Instant now_ = Instant() + 1h;
};

TEST_F(SteadyLog, LeavesRelaysSoonAfterEachLoneStall) {
  for (int stall = 0; stall < 3; ++stall) {
    EXPECT_EQ(Write(20s), kFollowers);
    EXPECT_EQ(Write(100ms, {.probes_queue = true}), 4);
    EXPECT_EQ(Write(4s), kFollowers);
  }
}

TEST_F(SteadyLog, KeepsRelaysIfProbesQueueAgainWithoutThem) {
  Write(20s);
  Write(100ms, {.probes_queue = true});
  ASSERT_EQ(Write(4s), kFollowers);
  Write(100ms, {.probes_queue = true});
  EXPECT_EQ(Write(9min), 4);
  EXPECT_EQ(Write(2min), kFollowers);
}

TEST_F(SteadyLog, KeepsRelaysOnceItsLinksHaveStayedFull) {
  Write(20s);
  Write(100ms, {.links_stay_full = true});
  EXPECT_EQ(Write(9min), 4);
}

}  // namespace
}  // namespace varve
