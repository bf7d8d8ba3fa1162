// Creates that stall neither move the lead nor hold up a later failover.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

TestCluster Leasing(Duration lease, bool like_minio = false) {
  return TestCluster({.settings = {.retention = 1h, .checkpoint_interval = 1h, .lease = lease},
                      .like_minio = like_minio});
}

// The store holds the leader's next creates for so long each, and is then as quick as ever. Nobody
// can take over until the cluster is healed, as when the store stalls for all. Returns the leader.
TestNode& Stall(TestCluster& cluster, const std::vector<Duration>& stalls) {
  TestNode& leader = cluster.leader();
  for (TestNode& node : cluster.nodes()) {
    if (&node != &leader) node.CutOffFromStore();
  }
  for (const Duration stall : stalls) {
    const SimStore::Trap held(cluster.store(), Creates("log/", leader), Fate::kHold);
    WaitUntilCaught(cluster, held);
    cluster.RunFor(stall);
  }
  return leader;
}

// Kills the leader, and returns how long it takes until another node leads.
WorldTime Failover(TestCluster& cluster, TestNode& leader) {
  leader.Kill();
  const WorldTime began = cluster.world().now();
  cluster.leader();
  return cluster.world().now() - began;
}

// The leader dies 2 s after the stalls.
WorldTime FailoverAfter(const std::vector<Duration>& stalls, Duration lease,
                        bool may_misplace = false) {
  TestCluster cluster = Leasing(lease, may_misplace);
  TestNode& leader = Stall(cluster, stalls);
  cluster.RunFor(1s);
  cluster.Heal();
  cluster.RunFor(1s);
  EXPECT_EQ(&cluster.leader(), &leader);
  return Failover(cluster, leader);
}

TEST(StalledCreates, OneDelaysNoFailover) { EXPECT_LT(FailoverAfter({3s}, 2s), 3s); }

TEST(StalledCreates, TwoThatOutlastTheLeaseDelayNoFailover) {
  EXPECT_LT(FailoverAfter({3s, 1900ms}, 1s), 2s);
}

TEST(StalledCreates, TwoWithinALeaseDelayNoFailover) {
  EXPECT_LT(FailoverAfter({3s, 1900ms}, 2s), 3s);
}

TEST(StalledCreates, DelayNoFailoverOnAStoreThatMayMisplace) {
  EXPECT_LT(FailoverAfter({3s, 1900ms}, Settings{}.lease, true), 2s);
}

TEST(StalledCreates, DelayNoFailoverJustAfterThem) {
  TestCluster cluster = Leasing(2s);
  TestNode& leader = Stall(cluster, {3s, 1900ms});
  cluster.RunFor(100ms);
  cluster.Heal();
  EXPECT_LT(Failover(cluster, leader), 3s);
}

TEST(StalledCreates, OfAllNodesReplaceNobody) {
  TestCluster cluster;
  const int64_t epoch = EpochOf(cluster.leader());
  for (const Duration stall : {1200ms, 2000ms, 4000ms}) {
    SimStore::Trap held(cluster.store(), {StoreOp::kCreate}, Fate::kHold);
    cluster.RunFor(stall);
    held.Release();
    cluster.RunFor(2s);
  }
  EXPECT_EQ(EpochOf(cluster.leader()), epoch);
}

// The parameter is how many records the leader hears of before it loses the store's replies. The
// next record lands, and may be the first to state a shorter lease.
class GivingUpALease : public testing::TestWithParam<int> {};

TEST_P(GivingUpALease, ServesNothingStale) {
  TestCluster cluster = Leasing(20s);
  cluster.Put("k", "old");
  TestNode& old = cluster.leader();
  const auto shortened = old.SubmitAsync(Configure{{{"lease", 2s}}});
  for (int i = 0; i < GetParam(); ++i) {
    const Timestamp applied = old.view()->applied_ts();
    cluster.WaitUntil([&] { return old.view()->applied_ts() > applied; }, "a record");
  }
  const SimStore::Trap lost(cluster.store(), Creates("log/", old), Fate::kHoldReply);
  WaitUntilCaught(cluster, lost);
  cluster.RunFor(10ms);
  old.Isolate();
  ASSERT_EQ(old.Get("k"), "old");

  const auto succeeds = [&](TestNode& node) { return &node != &old && node.view()->leading; };
  cluster.WaitUntil([&] { return std::ranges::any_of(cluster.nodes(), succeeds); }, "a successor");
  EXPECT_LE(old.view()->freshness.promise.until, old.process().Now());
  cluster.Put("k", "new");
  EXPECT_EQ(old.Get("k"), "LAGGING");
}

INSTANTIATE_TEST_SUITE_P(Records, GivingUpALease, testing::Range(0, 5));

}  // namespace
}  // namespace varve::sim
