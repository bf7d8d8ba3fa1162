// Elections that are needless, or that take more time or room than they are allowed.
#include <gtest/gtest-spi.h>

#include "tests/scenarios/crowd.h"

namespace varve::sim {
namespace {

bool AHealthyNodeLeads(TestCluster& cluster) {
  return std::ranges::any_of(
      cluster.nodes(), [](const TestNode& node) { return node.healthy() && node.view()->leading; });
}

using Fault = void (TestNode::*)();

// A dozen, and five more for latches.
constexpr int kPromised = 12;
constexpr int kPromisedWithLatches = 17;

// How many requests' time it takes, beyond a lease, until another node leads.
int64_t RequestsToReplace(TestCluster& cluster, Fault fault) {
  (cluster.leader().*fault)();
  const WorldTime began = cluster.world().now();
  cluster.WaitUntil([&] { return AHealthyNodeLeads(cluster); }, "a successor");
  return (cluster.world().now() - began - Settings().lease) /
         cluster.store().conditions().most_latency;
}

// The most, over several clusters on slow stores.
int64_t RequestsToReplace(Fault fault, TestOptions options) {
  int64_t most = 0;
  for (const Duration request : {200ms, 600ms}) {
    for (options.seed = 1; options.seed <= 4; ++options.seed) {
      options.node.trust_clock = options.seed % 2 == 0;
      TestCluster cluster(options);
      SetStoreLatency(cluster, request);
      cluster.RunFor(20s + cluster.world().random().Between(0s, 1s));
      most = std::max(most, RequestsToReplace(cluster, fault));
    }
  }
  return most;
}

TEST(CostlyElection, KeepsItsBoundIfMostNodesHaveLostTheLeader) {
  for (const Fault fault : {Fault(&TestNode::Freeze), Fault(&TestNode::Kill)}) {
    for (const size_t nodes : {3, 5}) {
      EXPECT_LE(RequestsToReplace(fault, {.nodes = nodes}), kPromised);
      EXPECT_LE(RequestsToReplace(fault, {.nodes = nodes, .like_minio = true}),
                kPromisedWithLatches);
    }
  }
}

TEST(CostlyElection, TakesAtMostFifteenRequestsForAPausedLeaderOfFive) {
  constexpr Duration kRequest = 200ms;
  TestCluster cluster({.nodes = 5, .node = {.trust_clock = false}, .like_minio = true});
  SetStoreLatency(cluster, kRequest);
  cluster.RunFor(20s);
  EXPECT_LE(RequestsToReplace(cluster, &TestNode::Freeze), 15);
}

TEST(CostlyElection, OpenBugMissesItsBoundIfOnlyTheStoreCanAgree) {
  for (const int64_t requests :
       {RequestsToReplace(&TestNode::Freeze, {.nodes = 2, .like_minio = true}),
        RequestsToReplace(&TestNode::CutOffFromStore, {.like_minio = true})}) {
    EXPECT_LE(requests, 25);
    EXPECT_NONFATAL_FAILURE(EXPECT_LE(requests, kPromisedWithLatches), "requests");
  }
}

TEST(CostlyElection, OpenBugRefusesAWriteAtAPlannedHandoverIfMinioIsDistant) {
  TestCluster cluster({.node = {.trust_clock = false}, .like_minio = true});
  SetStoreLatency(cluster, 200ms);
  cluster.RunFor(20s);
  TestNode& old = cluster.leader();
  auto handover = old.SubmitAsync(HandOver{});
  cluster.RunFor(100ms);
  const std::string outcome = Outcome(old.Submit(Write(OpKind::kPut, "k", "v")));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "OK"), "UNKNOWN");
  cluster.WaitUntil([&] { return AHealthyNodeLeads(cluster); }, "a successor");
  EXPECT_FALSE(old.view()->leading);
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

TEST(CostlyElection, OpenBugFollowsACutAndAShortStallInAClusterOfTwo) {
  TestCluster cluster({.nodes = 2, .node = {.trust_clock = false}});
  cluster.network().conditions() = {.least_latency = kTick / 2, .most_latency = kTick / 2};
  cluster.RunFor(5s);
  const TestNode& follower = cluster.follower();
  const int64_t epoch = EpochOf(follower);
  SimStore::Trap held(cluster.store(), {.op = StoreOp::kCreate}, Fate::kHold);
  for (Duration passed{}; passed < 700ms; passed += kTick, cluster.RunFor(kTick)) {
    cluster.network().BreakLinks(follower.name());
  }
  held.Release();
  cluster.RunFor(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(EpochOf(follower), epoch), "epoch");
}

TEST(CostlyElection, OpenBugWaitsForTheUnreadableClaimOfADeadCandidate) {
  TestCluster cluster({.like_minio = true});
  TestNode& old = cluster.leader();
  const std::string claim = ClaimName(cluster.cluster_id(), EpochOf(old) + 1);
  old.Kill();
  cluster.store().Write(claim, {});
  cluster.store().SetUnreadable(claim, true);
  cluster.RunFor(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(AHealthyNodeLeads(cluster)), "AHealthyNodeLeads");
  cluster.store().SetUnreadable(claim, false);
  cluster.WaitUntil([&] { return AHealthyNodeLeads(cluster); }, "a successor");
}

}  // namespace
}  // namespace varve::sim
