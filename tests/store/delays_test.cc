#include "store/delays.h"

#include <gtest/gtest.h>

namespace varve {
namespace {

TEST(Delays, KeepTheirTailUnlessTheRequestIsHedged) {
  const auto over_p99 = [](bool hedged) {
    Delays delays(20ms, 200ms, {});
    int count = 0;
    for (int request = 0; request < 200'000; ++request)
      count += delays.Next(hedged) > 200ms ? 1 : 0;
    return count;
  };
  // The standard deviation is 45.
  EXPECT_NEAR(over_p99(false), 2000, 400);
  EXPECT_LT(over_p99(true), 1400);
}

}  // namespace
}  // namespace varve
