#include "cluster/forwarding/write_window.h"

#include <gtest/gtest.h>

namespace varve {
namespace {

class WriteWindowTest : public testing::Test {
 protected:
  Duration SpacingAfter(Duration to_verdict) {
    window_.OnVerdict({.bytes_ahead = 1000, .to_verdict = to_verdict}, Instant(1h));
    return window_.spacing();
  }

  const Tuning tuning_{};
  WriteWindow window_{tuning_};
};

TEST_F(WriteWindowTest, PacketsWaitForASmallPartOfACommitsTime) {
  EXPECT_EQ(window_.spacing(), 0s);
  EXPECT_LT(SpacingAfter(2ms), 100us);
  EXPECT_GT(SpacingAfter(130ms), 2ms);
}

TEST_F(WriteWindowTest, AStallSpacesPacketsNeitherFarNorForLong) {
  EXPECT_LT(SpacingAfter(3s), tuning_.queue_time / 10);
  EXPECT_LT(SpacingAfter(2ms), 100us);
  SpacingAfter(3s);
  window_.OnNewLink();
  EXPECT_EQ(window_.spacing(), 0s);
}

}  // namespace
}  // namespace varve
