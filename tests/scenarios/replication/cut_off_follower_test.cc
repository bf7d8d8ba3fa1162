// A follower that is cut off from its peers serves RECENT from the log in the store.
#include <gtest/gtest-spi.h>

#include "tests/scenarios/crowd.h"

namespace varve::sim {
namespace {

int RefusalsOnAMinioThatTakesUpTo(Duration request) {
  TestCluster cluster({.node = {.trust_clock = false}, .like_minio = true});
  cluster.Put("k", "v");
  SetStoreLatency(cluster, request);
  cluster.store().conditions().least_latency = request * 6 / 10;
  cluster.RunFor(20s);
  TestNode& follower = cluster.follower();
  follower.Isolate();
  int refusals = 0;
  for (int read = 0; read < 60; ++read, cluster.RunFor(1s)) {
    refusals += follower.Get("k", When::Recent()) == "v" ? 0 : 1;
  }
  return refusals;
}

TEST(CutOffFollower, ServesRecentFromANearMinio) {
  EXPECT_EQ(RefusalsOnAMinioThatTakesUpTo(50ms), 0);
}

TEST(CutOffFollower, OpenBugRefusesRecentIfMinioIsDistant) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(RefusalsOnAMinioThatTakesUpTo(500ms), 0), "Refusals");
}

}  // namespace
}  // namespace varve::sim
