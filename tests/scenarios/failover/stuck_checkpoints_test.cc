// A leader that cannot checkpoint hands over, but leadership does not circle.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

constexpr Settings kSteadyCycles{.retention = 1h, .checkpoint_interval = 5s};

// Waits until another node leads, and has checkpointed a write.
void ExpectReplaced(TestCluster& cluster, TestNode& stuck) {
  const Timestamp written = cluster.Put("k", "v");
  cluster.WaitUntil([&] { return !stuck.view()->leading; }, "a handover", 30s);
  TestNode& successor = cluster.leader();
  EXPECT_NE(&successor, &stuck);
  cluster.WaitUntil([&] { return successor.view()->checkpoint->cut_ts() >= written; },
                    "a checkpoint", 10s);
  cluster.ExpectMatchesOracle();
}

class LeaderHangs : public testing::TestWithParam<const char*> {};

TEST_P(LeaderHangs, AndHandsOver) {
  TestCluster cluster({.settings = kSteadyCycles});
  TestNode& leader = cluster.leader();
  const Pause hung(GetParam(), leader.name());
  ExpectReplaced(cluster, leader);
}

INSTANTIATE_TEST_SUITE_P(All, LeaderHangs,
                         testing::Values("checkpoint.flushed", "checkpoint.manifest_saved",
                                         "pickup.loaded"));

TEST(StuckCheckpoints, DoNotHideASuccessorFromStepDown) {
  TestCluster cluster({.settings = {.retention = 1h, .checkpoint_interval = 100ms}});
  const SimStore::Trap trap(cluster.store(), {StoreOp::kCreate, "manifests/"}, Fate::kHold);
  // By now so many cuts await a checkpoint that no leader makes another.
  cluster.RunFor(15s);
  EXPECT_EQ(Outcome(cluster.leader().StepDown()), "OK");
}

class UploadsDoNotEnd : public testing::TestWithParam<Fate> {};

TEST_P(UploadsDoNotEnd, OnTheLeaderAloneSoItHandsOver) {
  TestCluster cluster({.settings = kSteadyCycles});
  TestNode& leader = cluster.leader();
  const SimStore::Trap trap(cluster.store(), Creates("tables/", leader), GetParam());
  ExpectReplaced(cluster, leader);
}

TEST_P(UploadsDoNotEnd, OnAnyNodeAndLeadershipSettles) {
  for (const char* prefix : {"tables/", "manifests/"}) {
    TestCluster cluster({.settings = kSteadyCycles});
    const SimStore::Trap trap(cluster.store(), {StoreOp::kCreate, prefix}, GetParam());
    cluster.Put("k", "v");
    cluster.RunFor(3min);
    EXPECT_LE(EpochOf(cluster.leader()), 2);
    cluster.RunFor(10min);
    EXPECT_LE(EpochOf(cluster.leader()), 3);
  }
}

INSTANTIATE_TEST_SUITE_P(All, UploadsDoNotEnd, testing::Values(Fate::kHold, Fate::kFail));

TEST(StuckCheckpoints, AFollowerWhosePickupHasLongHungDoesNotKeepTheLead) {
  TestCluster cluster({.settings = {.retention = 1h, .checkpoint_interval = 1min}});
  TestNode& node = cluster.follower();
  Pause hung("pickup.loaded", node.name());
  hung.WaitUntilReached();
  cluster.RunFor(50s);
  cluster.Promote(node);
  cluster.WaitUntil([&] { return !node.view()->leading; }, "a handover", 30s);
  EXPECT_NE(&cluster.leader(), &node);
}

TEST(StuckCheckpoints, AnOutageOfTheStoreDoesNotDelayALaterHandover) {
  TestCluster cluster({.settings = kSteadyCycles});
  Pause hung("checkpoint.flushed", "", /*limit=*/2);
  hung.WaitUntilReached();
  cluster.store().SetStalled(true);
  cluster.RunFor(2min);
  cluster.store().SetStalled(false);
  cluster.WaitUntil([&] { return hung.parked() == 2; }, "the next leader to hang");
  const int64_t epoch = EpochOf(cluster.leader());
  cluster.RunFor(1min);
  EXPECT_EQ(EpochOf(cluster.leader()), epoch + 1);
}

TEST(StuckCheckpoints, ALongFlushThatMovesKeepsItsLeader) {
  TestCluster cluster({.node = {.storage = {.table_bytes = 1 * kKiB}}});
  TestNode& leader = cluster.leader();
  Commit rows;
  for (int i = 0; i < 15'000; ++i) {
    rows.ops.push_back({.kind = OpKind::kPut, .key = Shipment(i), .value = Bytes(Large('v', 500))});
    if (rows.ops.size() == 500) ASSERT_EQ(Outcome(leader.Submit(std::exchange(rows, {}))), "OK");
  }
  cluster.store().conditions().least_latency = 150ms;
  cluster.store().conditions().most_latency = 150ms;
  const CheckpointId before = leader.view()->checkpoint->id();
  ASSERT_EQ(Outcome(leader.Submit(CutNow{})), "OK");
  cluster.RunFor(45s);
  ASSERT_EQ(leader.view()->checkpoint->id(), before) << "the flush must outlast the patience";
  EXPECT_EQ(EpochOf(cluster.leader()), 1);
}

TEST(StuckCheckpoints, ALeaderStaysUntilAnotherNodeMayLead) {
  TestCluster cluster({.nodes = 1, .settings = kSteadyCycles});
  TestNode& leader = cluster.leader();
  cluster.AddNode({.may_lead = false});
  const Pause hung("checkpoint.flushed", leader.name());
  cluster.RunFor(2min);
  EXPECT_EQ(EpochOf(leader), 1);
  cluster.AddNode();
  ExpectReplaced(cluster, leader);
}

}  // namespace
}  // namespace varve::sim
