// Just after a stall of the store, the newest readings of the clocks may be as wide as it was long.
#include <gtest/gtest-spi.h>

#include "time/evidence/timeline.h"

namespace varve {
namespace {

// What an age of 20 s gets while the date may be `doubt` ahead in the newest span.
bool IsServed(Duration doubt) {
  constexpr Timestamp kNow{1'800'000'000'000'000};
  const Lead right{-5ms, 5ms};
  const Lead wide{-200ms, doubt};
  Timeline timeline;
  timeline.spans = {{.from = kNow - 1h, .until = kNow - 8s, .date = right, .store = right},
                    {.from = kNow - 8s + 1us, .until = kNow - 7s, .date = wide, .store = wide}};
  return !timeline.AtAge(20s, {kNow}, kNow, timeline.dated_ts()).Is(ErrorCode::kInvalid);
}

TEST(AgesAfterAStall, OpenBugGetErrUntilTheClocksAreReadAgain) {
  EXPECT_TRUE(IsServed(2s));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(IsServed(7800ms)), "IsServed");
}

}  // namespace
}  // namespace varve
