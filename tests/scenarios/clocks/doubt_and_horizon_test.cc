// The horizon keeps what an age would leave out, so a write in doubt holds it back (F9).

#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

constexpr Settings kSettings{.retention = 2s, .checkpoint_interval = 500ms};

// The parameter is the seed, and the tenths of a second from the leap to the handover.
class DoubtAtAHandover : public testing::TestWithParam<uint64_t> {
 protected:
  void StepNodesClocks(Duration step) {
    for (TestNode& node : cluster_.nodes()) node.StepWallClock(step);
  }

  // Gives the most by which the horizon trailed meanwhile.
  Duration WriteFor(Duration time) {
    Duration most{};
    for (const WorldTime end = cluster_.world().now() + time; cluster_.world().now() < end;) {
      cluster_.Put("k", "v");
      cluster_.RunFor(20ms);
      const ViewPtr view = cluster_.leader().view();
      most = std::max(most, view->applied_ts() - view->horizon());
    }
    return most;
  }

  TestCluster cluster_{{.nodes = 3, .settings = kSettings, .seed = GetParam()}};
};

// The silent follower keeps the leader from dating its last second, in which its clock leapt.
TEST_P(DoubtAtAHandover, HoldsTheHorizonOnlyUntilTheLogShowsALaterWrite) {
  cluster_.store().conditions().dates = StoreDates::kExact;
  cluster_.store().conditions().least_latency = cluster_.store().conditions().most_latency = 8ms;
  StepNodesClocks(90s);
  WriteFor(5s);
  StepNodesClocks(-90s);
  WriteFor(3s);
  cluster_.follower(1).Isolate();
  WriteFor(100ms);
  StepNodesClocks(90s);
  WriteFor(GetParam() * 100ms);
  ASSERT_EQ(Outcome(cluster_.leader().StepDown(cluster_.follower(0).name())), "OK");
  EXPECT_LE(WriteFor(5s), kSettings.retention + 2 * kSettings.checkpoint_interval);
  EXPECT_GT(cluster_.times_reached("clock.confirmation_never_logged"), 0U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DoubtAtAHandover, testing::Range<uint64_t>(4, 8));

}  // namespace
}  // namespace varve::sim
