// Elections that are needless, or that take more time or room than they are allowed.
#include <gtest/gtest-spi.h>

#include "tests/scenarios/crowd.h"

namespace varve::sim {
namespace {

bool AHealthyNodeLeads(TestCluster& cluster) {
  return std::ranges::any_of(
      cluster.nodes(), [](const TestNode& node) { return node.healthy() && node.view()->leading; });
}

TEST(CostlyElection, OpenBugTakesFarMoreThanADozenRequests) {
  constexpr Duration kRequest = 200ms;
  TestCluster cluster({.nodes = 5, .node = {.trust_clock = false}, .like_minio = true});
  SetStoreLatency(cluster, kRequest);
  cluster.RunFor(20s);
  cluster.leader().Freeze();
  const WorldTime began = cluster.world().now();
  cluster.WaitUntil([&] { return AHealthyNodeLeads(cluster); }, "a successor");
  const int64_t requests = (cluster.world().now() - began - Settings().lease) / kRequest;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(requests, 15), "requests");
}

// The store twice holds creates for less than a lease, while one follower's dials all fail.
bool StrayFollowerWins(uint64_t seed) {
  TestCluster cluster({.node = {.trust_clock = false}, .seed = seed, .like_minio = true});
  // A link takes longer than a tick to open, so a reset at each tick fails every dial.
  cluster.network().conditions() = {.least_latency = kTick / 2, .most_latency = kTick / 2};
  const TestNode& stray = cluster.follower();
  TestClient writer = cluster.follower(1).Connect();
  const auto wins_within = [&](Duration length) {
    for (; length > 0s && !stray.view()->leading; length -= kTick) {
      cluster.network().BreakLinks(stray.name());
      writer.SubmitAsync(Write(OpKind::kPut, "k"));
      cluster.RunFor(kTick);
    }
    return stray.view()->leading;
  };
  for (int hiccup = 0; hiccup < 2; ++hiccup) {
    wins_within(30s);  // Until it has forgotten the last silence.
    const SimStore::Trap held(cluster.store(), {.op = StoreOp::kCreate}, Fate::kHold);
    wins_within(700ms);
  }
  return wins_within(5s);
}

TEST(CostlyElection, IsNotWonByAFollowerWithNoRouteToItsPeers) {
  for (uint64_t seed = 1; seed <= 20; ++seed) EXPECT_FALSE(StrayFollowerWins(seed)) << seed;
}

}  // namespace
}  // namespace varve::sim
