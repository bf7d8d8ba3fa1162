// A failing MinIO lets a rival's claim replace a candidate's.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

TEST(OverwrittenClaim, LeavesTheRivalTimeToWinItsRound) {
  uint64_t overwritten = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    TestCluster cluster({.node = {.trust_clock = false}, .seed = seed, .like_minio = true});
    StoreConditions& store = cluster.store().conditions();
    store.least_latency = store.most_latency = 200ms;
    store.replace_rate = 1;
    cluster.RunFor(10s);
    const int64_t before = EpochOf(cluster.leader());
    cluster.follower().Isolate();
    Pause claims("election.before_claim", "", 2);
    cluster.leader().Kill();
    cluster.WaitUntil([&] { return claims.parked() == 2; }, "two candidates");
    claims.Release();
    cluster.Heal();
    cluster.RunFor(30s);
    EXPECT_EQ(EpochOf(cluster.leader()), before + 1) << seed;
    overwritten += cluster.times_reached("election.claim_overwritten");
  }
  EXPECT_GT(overwritten, 0);
}

}  // namespace
}  // namespace varve::sim
