#include "time/cluster_clock.h"

#include <gtest/gtest.h>

#include "sim/world/sandbox.h"

namespace varve::sim {
namespace {

// The leader is paused between reading its own clock and theirs.
class PausedWitnesses : public Witnesses {
 public:
  explicit PausedWitnesses(Sandbox& box) : box_(box) {}

  bool settled() const override { return true; }
  std::vector<NodeClock> clocks(Timestamp now) const override {
    box_.RunFor(3s);
    const Duration lead = box_.executor().WallTime() - now;
    return {{{lead, lead}, now}, {{lead, lead}, now}};
  }

 private:
  Sandbox& box_;
};

TEST(ClusterClock, TakesNoPauseBetweenItsReadingsForALead) {
  Sandbox box;
  const View view{.state = std::make_shared<const ClusterState>(),
                  .applied = {box.executor().WallTime()},
                  .applied_by = Now()};
  ClusterClock clock(box.store(), view);
  box.RunFor(1ms);
  Batch batch;
  ClusterState state;
  clock.Stamp(batch, /*last=*/false, PausedWitnesses(box), state);
  EXPECT_EQ(clock.Read().ts, box.executor().WallTime());
}

}  // namespace
}  // namespace varve::sim
