#include "flow/rate_limit.h"

#include <limits>

#include <gtest/gtest.h>

namespace varve {
namespace {

constexpr Instant kStart;

TEST(RateLimit, EachTurnLastsAsLongAsItsBytesNeedAtItsRate) {
  RateLimit limit;
  EXPECT_EQ(limit.Reserve(kStart, 500, 1000), kStart);
  EXPECT_EQ(limit.Reserve(kStart, 500, 5000), kStart + 500ms);
  EXPECT_EQ(limit.Reserve(kStart, kGiB, std::numeric_limits<double>::infinity()), kStart + 600ms);
  EXPECT_EQ(limit.Reserve(kStart, 1, 1000), kStart + 600ms);
}

TEST(RateLimit, IdleTimeIsSavedOnlyUpToTheSlack) {
  for (const Duration slack : {0ms, 2ms}) {
    RateLimit limit(slack);
    limit.Reserve(kStart, 1, 1000);
    const Instant later = kStart + 1h;
    int at_once = 0;
    while (limit.Reserve(later, 1, 1000) <= later) ++at_once;
    EXPECT_EQ(at_once, 1 + slack / 1ms);
  }
}

}  // namespace
}  // namespace varve
