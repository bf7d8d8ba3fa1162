// A read by a recent date waits until the log has the evidence for it.
#include <gtest/gtest.h>

#include "session/read_point.h"

namespace varve {
namespace {

TEST(DateSettling, GoesByTheLogAndNotByTheTimeThatPasses) {
  constexpr Timestamp kDate{1'800'000'000'000'000};
  const Instant began = Instant{} + 1h;
  ReadRequest request{When::Date(kDate), began, began};
  ClusterState state;
  state.calendar.Add({.first = kDate - 1h, .last = kDate - 1h});
  View view{.state = std::make_shared<const ClusterState>(state),
            .applied = {kDate + 1s},
            .applied_by = began,
            .leadership = std::make_shared<const Leadership>()};
  EXPECT_TRUE(ChooseTimestamp(request, view, began, true).Is(ErrorCode::kNotYet));
  EXPECT_TRUE(ChooseTimestamp(request, view, began + 2s, true).Is(ErrorCode::kNotYet));

  view.applied = {kDate + 1100ms};
  view.applied_by = began + 6s;
  view.dated_ts = kDate;
  EXPECT_TRUE(ChooseTimestamp(request, view, began + 6s, true).ok());
}

}  // namespace
}  // namespace varve
