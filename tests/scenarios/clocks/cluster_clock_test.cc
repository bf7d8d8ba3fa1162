#include "sequencer/cluster_clock.h"

#include <gtest/gtest.h>

#include "sim/world/sandbox.h"

namespace varve::sim {
namespace {

TEST(ClusterClock, TakesNoPauseBetweenItsReadingsForALead) {
  Sandbox box;
  const View view{.state = std::make_shared<const ClusterState>(),
                  .applied = {box.executor().WallTime()},
                  .applied_by = Now()};
  ClusterClock clock(box.store(), view);
  const Timestamp before = clock.Read().ts;
  box.RunFor(3s);

  const Duration lead = box.executor().WallTime() - before;
  clock.Follow({{{lead, lead}, before}, {{lead, lead}, before}}, before, /*may_step=*/true);
  EXPECT_EQ(clock.Read().ts, box.executor().WallTime());
}

}  // namespace
}  // namespace varve::sim
