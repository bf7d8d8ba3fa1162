// The time that a new leader makes up ages no history (F7).
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

constexpr Duration kRetention = 10s;

class MadeUpTime : public testing::Test {
 protected:
  // The leader's clock loses time, and it writes "old" and then "new" with no follower hearing of
  // that. Its successor goes on from the clock as it was.
  Timestamp WriteWhileBehindAndFailOver() {
    TestNode& leader = cluster_.leader();
    cluster_.RunFor(1s);
    leader.Isolate();
    leader.FreezeWithClock();
    cluster_.RunFor(600ms);
    leader.Thaw();
    const Timestamp old = leader.Put("k", "old");
    leader.Put("k", "new");
    leader.Kill();
    cluster_.Heal();
    cluster_.Put("other", "v");
    replaced_at_ = cluster_.world().now();  // The failover does not count.
    leader.Restart();
    return old;
  }
  WorldTime TimeUntilTooOld(Timestamp ts) {
    cluster_.WaitUntil([&] { return cluster_.leader().view()->horizon() > ts; }, "the horizon");
    return cluster_.world().now() - replaced_at_;
  }

  TestCluster cluster_{{.settings = {.retention = kRetention, .checkpoint_interval = 100ms}}};
  WorldTime replaced_at_{};
};

TEST_F(MadeUpTime, DoesNotMoveTheHorizonEarly) {
  const Timestamp old = WriteWhileBehindAndFailOver();
  ASSERT_GT(cluster_.times_reached("clock.handover_made_up"), 0);
  const WorldTime kept = TimeUntilTooOld(old);
  EXPECT_GE(kept, kRetention - 50ms);  // The clock may be slewed by 0.5%.
  EXPECT_LE(kept, kRetention + 500ms);
}

TEST_F(MadeUpTime, DelaysNoLaterHistoryHoweverOftenTheLeaderChanges) {
  for (size_t i = 0; i < Timeline::kMostSpans; ++i) WriteWhileBehindAndFailOver();
  cluster_.RunFor(kRetention);
  const Timestamp later = cluster_.Put("k", "later");
  replaced_at_ = cluster_.world().now();
  EXPECT_LE(TimeUntilTooOld(later), kRetention + 300ms);
}

// The last batch is about a second late: a little more by the heir's fast clock than by the date.
TEST(LateLastBatch, CostsTheClockNoTime) {
  for (Duration pause = 950ms; pause <= 1050ms; pause += 5ms) {
    TestCluster cluster({.nodes = 1});
    TestNode& leader = cluster.leader();
    TestNode& heir = cluster.AddNode({.clock = {.drift_ppm = 10'000}});
    cluster.CatchUp();
    heir.Freeze();
    leader.Put("k", "v");
    leader.Kill();
    cluster.RunFor(pause);
    heir.Thaw();
    const Timestamp ts = heir.Put("k", "v");
    EXPECT_LT((cluster.outside().WallTime() - ts) / 1ms, 100) << pause / 1ms;
  }
}

// The last leader's word comes as late as its last batch, so it shows none of that loss.
TEST(LateLastBatch, CostsTheClockNoTimeOnASlowNetwork) {
  TestCluster cluster;
  cluster.network().conditions() = {.least_latency = 100ms, .most_latency = 100ms};
  for (int round = 0; round < 6; ++round) {
    cluster.RunFor(2s);
    cluster.Promote(cluster.follower());
  }
  const Timestamp ts = cluster.Put("k", "v");
  EXPECT_LT((cluster.outside().WallTime() - ts) / 1ms, 100);
}

}  // namespace
}  // namespace varve::sim
