// A lease that was stretched for two slow creates outlasts them (F12).
#include <gtest/gtest-spi.h>

#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

// The store holds the leader's next creates for so long each, and is then as quick as ever. The
// leader dies 2 s later. Returns how long it takes until another node leads.
WorldTime FailoverAfter(const std::vector<Duration>& stalls, Duration lease,
                        bool may_misplace = false) {
  TestCluster cluster({.settings = {.retention = 1h, .checkpoint_interval = 1h, .lease = lease}});
  cluster.store().conditions().may_misplace = may_misplace;
  TestNode& leader = cluster.leader();
  // Nobody can take over meanwhile, as when the store stalls for all.
  for (TestNode& node : cluster.nodes()) {
    if (&node != &leader) node.CutOffFromStore();
  }
  for (const Duration stall : stalls) {
    const SimStore::Trap held(cluster.store(), Creates("log/", leader), Fate::kHold);
    WaitUntilCaught(cluster, held);
    cluster.RunFor(stall);
  }
  cluster.RunFor(1s);
  cluster.Heal();
  cluster.RunFor(1s);
  EXPECT_EQ(&cluster.leader(), &leader);

  leader.Kill();
  const WorldTime began = cluster.world().now();
  cluster.leader();
  return cluster.world().now() - began;
}

TEST(StretchedLease, DoesNotFollowOneStall) { EXPECT_LT(FailoverAfter({3s}, 2s), 3s); }

TEST(StretchedLease, DoesNotFollowStallsThatOutlastTheSetting) {
  EXPECT_LT(FailoverAfter({3s, 1900ms}, 1s), 2s);
}

TEST(StretchedLease, OpenBugHoldsUpAFailoverOnAStoreThatIsQuickAgain) {
  const WorldTime failover = FailoverAfter({3s, 1900ms}, 2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(failover, 10s), "failover");
}

// A create is two requests there, as on MinIO, so it may take 2 s and still stretch the lease.
TEST(StretchedLease, OpenBugDoesSoWithTheDefaultLeaseOnAStoreThatMayMisplace) {
  const WorldTime failover = FailoverAfter({3s, 1900ms}, Settings{}.lease, true);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(failover, 10s), "failover");
}

}  // namespace
}  // namespace varve::sim
