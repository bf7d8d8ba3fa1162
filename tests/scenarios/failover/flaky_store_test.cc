// A store that stalls or throttles a share of every node's requests.
#include <gtest/gtest-spi.h>

#include "tests/scenarios/crowd.h"

namespace varve::sim {
namespace {

struct Minute {
  int64_t elections = 0;
  std::map<std::string, int> writes;
};

Minute RunAMinute(uint64_t seed, double StoreConditions::* share, double value) {
  TestCluster cluster(
      {.nodes = 5, .node = {.trust_clock = false}, .seed = seed, .like_minio = seed % 2 == 0});
  SetStoreLatency(cluster, 25ms);
  cluster.RunFor(3s);
  const int64_t epoch = EpochOf(cluster.leader());
  Crowd crowd(cluster);
  cluster.store().conditions().*share = value;
  Minute minute{.writes = crowd.Offer(100, 1min).outcomes};
  cluster.store().conditions().*share = 0;
  cluster.RunFor(10s);
  minute.elections = EpochOf(cluster.leader()) - epoch;
  return minute;
}

TEST(FlakyStore, WithASlowTailDeposesNoLeaderAndFailsNoWrite) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Minute minute = RunAMinute(seed, &StoreConditions::stalled_share, 0.1);
    EXPECT_EQ(minute.elections, 0) << "seed " << seed;
    EXPECT_GT(minute.writes["OK"], 5900) << "seed " << seed;
    EXPECT_EQ(minute.writes.size(), 1) << "seed " << seed;
  }
}

// A directory's slow requests get no copies.
TEST(FlakyStore, OpenBugDeposesALeaderForOneSlowRequestThatGetsNoCopy) {
  TestCluster cluster({.node = {.trust_clock = false}});
  const int64_t epoch = EpochOf(cluster.leader());
  SimStore::Trap slow(cluster.store(), Creates("log/", cluster.leader(), 1), Fate::kHold);
  cluster.RunFor(5s);
  slow.Release();
  cluster.RunFor(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(EpochOf(cluster.leader()), epoch), "EpochOf");
}

TEST(FlakyStore, ThatThrottlesHalfOfAllRequestsDeposesNoLeader) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Minute minute = RunAMinute(seed, &StoreConditions::throttled_share, 0.5);
    EXPECT_EQ(minute.elections, 0) << "seed " << seed;
    EXPECT_GT(minute.writes["OK"], 5000) << "seed " << seed;
  }
}

// The store fails half of the followers' attempts, and for 3 s all of the leader's.
TEST(FlakyStore, DeposesNoLeaderThoughItsFollowersAreLucky) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    TestCluster cluster({.node = {.trust_clock = false}, .seed = seed});
    TestNode& leader = cluster.leader();
    const int64_t epoch = EpochOf(leader);
    cluster.store().conditions().throttled_share = 0.5;
    SimStore::Trap unlucky(cluster.store(), Creates("log/", leader), Fate::kFail);
    cluster.RunFor(3s);
    unlucky.Release();
    cluster.store().conditions().throttled_share = 0;
    EXPECT_EQ(Outcome(cluster.follower().Submit(Row(1))), "OK") << "seed " << seed;
    EXPECT_EQ(EpochOf(cluster.leader()), epoch) << "seed " << seed;
  }
}

TEST(FlakyStore, ThatIsWellAgainLetsAStuckLeaderBeReplacedInALease) {
  TestCluster cluster({.node = {.trust_clock = false}});
  TestNode& heir = cluster.follower();
  const int64_t epoch = EpochOf(heir);
  cluster.store().conditions().throttled_share = 0.5;
  cluster.RunFor(10s);
  ASSERT_EQ(EpochOf(heir), epoch);
  cluster.store().conditions().throttled_share = 0;
  cluster.leader().CutOffFromStore();
  cluster.RunFor(2s);
  EXPECT_GT(EpochOf(heir), epoch);
}

TEST(FlakyStore, StillLetsALeaderThatIsCutOffBeReplaced) {
  TestCluster cluster({.node = {.trust_clock = false}});
  cluster.store().conditions().throttled_share = 0.5;
  cluster.RunFor(10s);
  TestNode& heir = cluster.follower();
  const int64_t epoch = EpochOf(heir);
  cluster.leader().CutOffFromStore();
  cluster.WaitUntil([&] { return EpochOf(heir) > epoch; }, "a successor");
}

}  // namespace
}  // namespace varve::sim
