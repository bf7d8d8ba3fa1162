// A leader's clock drifts on through a pause, in which it reads no other (F9).
#include "tests/scenarios/clocks/exact_dates.h"

namespace varve::sim {
namespace {

using DatesAfterALongPause = ExactDates;

TEST_F(DatesAfterALongPause, LackNoWriteThoughADisputedClockHasGainedInIt) {
  cluster_.store().conditions().dates = StoreDates::kExact;
  TestNode& node = AddNodes(1, {.drift_ppm = 10'000, .wall_offset = -3s});
  cluster_.RunFor(100ms);
  node.Freeze();
  cluster_.RunFor(150s);
  node.Thaw();
  cluster_.RunFor(100ms);
  cluster_.Put("k", "new");
  std::vector<Pending<std::string>> reads;
  for (int i = 0; i < 20; ++i, cluster_.RunFor(50ms)) {
    reads.push_back(node.GetAsync("k", When::Date(TrueDate())));
  }
  for (Pending<std::string>& read : reads) EXPECT_THAT(read.get(), testing::AnyOf("new", "ERR"));
}

}  // namespace
}  // namespace varve::sim
