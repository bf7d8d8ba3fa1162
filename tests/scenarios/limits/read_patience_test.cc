#include "session/read_patience.h"

#include <gtest/gtest.h>

namespace varve {
namespace {

TEST(ReadPatience, OutlastsOneReadThatAPauseHeldUpButNotASecondFailure) {
  const PatienceTuning tuning;
  ReadPatience patience(tuning);
  const Instant resumed = Instant{} + 1h;
  patience.OnFailure(ReadPatience::kFetch, resumed - 1min, resumed);
  ASSERT_EQ(patience.For(ReadPatience::kFetch, resumed), tuning.second_try);

  const Instant failed_again = resumed + tuning.second_try;
  patience.OnFailure(ReadPatience::kFetch, resumed, failed_again);
  EXPECT_EQ(patience.For(ReadPatience::kFetch, failed_again), 0s);
}

}  // namespace
}  // namespace varve
