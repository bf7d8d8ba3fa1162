// A lease that was stretched for two slow creates is given up once the store is quick (F2, F12).
#include <gtest/gtest-spi.h>

#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

TestCluster Leasing(Duration lease) {
  return TestCluster({.settings = {.retention = 1h, .checkpoint_interval = 1h, .lease = lease}});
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

void WaitUntilStretched(TestCluster& cluster, TestNode& leader) {
  cluster.WaitUntil(
      [&] { return leader.view()->freshness.lease_until > leader.process().Now() + 10s; },
      "a stretched lease");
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
  TestCluster cluster = Leasing(lease);
  cluster.store().conditions().may_misplace = may_misplace;
  TestNode& leader = Stall(cluster, stalls);
  cluster.RunFor(1s);
  cluster.Heal();
  cluster.RunFor(1s);
  EXPECT_EQ(&cluster.leader(), &leader);
  return Failover(cluster, leader);
}

TEST(StretchedLease, DoesNotFollowOneStall) { EXPECT_LT(FailoverAfter({3s}, 2s), 3s); }

TEST(StretchedLease, DoesNotFollowStallsThatOutlastTheSetting) {
  EXPECT_LT(FailoverAfter({3s, 1900ms}, 1s), 2s);
}

TEST(StretchedLease, IsGivenUpOnAStoreThatIsQuickAgain) {
  EXPECT_LT(FailoverAfter({3s, 1900ms}, 2s), 3s);
}

// A create is two requests there, as on MinIO, so it may take 2 s and still stretch the lease.
TEST(StretchedLease, SoIsTheDefaultLeaseOnAStoreThatMayMisplace) {
  EXPECT_LT(FailoverAfter({3s, 1900ms}, Settings{}.lease, true), 2s);
}

TEST(StretchedLease, OpenBugHoldsUpAFailoverJustAfterTheStalls) {
  TestCluster cluster = Leasing(2s);
  TestNode& leader = Stall(cluster, {3s, 1900ms});
  WaitUntilStretched(cluster, leader);
  cluster.Heal();
  const WorldTime failover = Failover(cluster, leader);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(failover, 10s), "failover");
}

// The parameter is how many records the leader hears of before it loses the store's replies. The
// next record lands, and may be the one that gives the lease up, or the first to state less.
class GivingUpALease : public testing::TestWithParam<int> {};

TEST_P(GivingUpALease, ServesNothingStale) {
  TestCluster cluster = Leasing(2s);
  cluster.Put("k", "old");
  TestNode& old = Stall(cluster, {3s, 1900ms});
  WaitUntilStretched(cluster, old);
  for (int i = 0; i < GetParam(); ++i) {
    const Instant vouched_at = old.view()->freshness.vouched_at;
    cluster.WaitUntil([&] { return old.view()->freshness.vouched_at > vouched_at; }, "a record");
  }
  cluster.Heal();
  const SimStore::Trap lost(cluster.store(), Creates("log/", old), Fate::kHoldReply);
  WaitUntilCaught(cluster, lost);
  cluster.RunFor(10ms);
  old.Isolate();
  ASSERT_EQ(old.Get("k"), "old");

  const auto succeeds = [&](TestNode& node) { return &node != &old && node.view()->leading; };
  cluster.WaitUntil([&] { return std::ranges::any_of(cluster.nodes(), succeeds); }, "a successor");
  EXPECT_LE(old.view()->freshness.lease_until, old.process().Now());
  cluster.Put("k", "new");
  EXPECT_EQ(old.Get("k"), "LAGGING");
}

INSTANTIATE_TEST_SUITE_P(Records, GivingUpALease, testing::Range(0, 5));

}  // namespace
}  // namespace varve::sim
