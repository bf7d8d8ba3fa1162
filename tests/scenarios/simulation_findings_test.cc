// Faults that the simulator found, each forced directly.
#include "log/record.h"
#include "tests/scenarios/test_cluster.h"

namespace varve::sim {
namespace {

Op Increment(std::string key) {
  return {.kind = OpKind::kIncrement, .key = std::move(key), .delta = 1};
}

TEST(SimulationFindings, DeleteInTheSameCommitDoesNotChangeAnIncrementsResult) {
  TestCluster cluster;
  cluster.Put("doomed", "v");
  EXPECT_EQ(cluster.leader().Submit(Commit{{Increment("n"), {OpKind::kDel, "doomed"}}})->number, 1);
}

TEST(SimulationFindings, NumberCanBeIncrementedWhenEveryValueCountsAsLarge) {
  TestCluster cluster({.node = {.storage = {.large_value_bytes = 1, .runs = 1}}});
  cluster.Put("n", "41");
  for (int i = 0; i < 4; ++i) {
    cluster.Put("other", "v");
    cluster.Cycle();
  }
  EXPECT_EQ(cluster.leader().Submit(Commit{{Increment("n")}})->number, 42);
}

TEST(SimulationFindings, StalledListingKeepsAPinThatWasRenewedMeanwhile) {
  TestCluster cluster({.settings = {.lease = 10s}});
  const int64_t id = cluster.Pin(cluster.Put("k", "v"), 1s);
  Pause pause("read.view_taken");
  TestClient client = cluster.leader().Connect();
  auto pins = client.Call([](Session& session) { return session.Pins(); });
  pause.WaitUntilReached();
  ASSERT_EQ(Outcome(cluster.leader().Submit(RenewPin{id, 1h})), "OK");
  cluster.RunFor(2s);
  pause.Release();
  EXPECT_EQ(pins.get()->size(), 1);
}

TEST(SimulationFindings, ReturningLeaderDoesNotExpirePinsByResumingItsOwnOldClock) {
  TestCluster cluster({.nodes = 2});
  TestNode& first = cluster.leader();
  TestNode& second = cluster.follower();
  // The log stands still for a minute, which the restarted node's slow wall clock hides from it.
  first.Freeze();
  second.Kill();
  cluster.RunFor(1min);
  second.StepWallClock(-1h);
  second.Restart();
  const int64_t id = cluster.Pin(cluster.Put("k", "v"), 30s);
  second.Kill();
  first.Thaw();
  cluster.RunFor(5s);
  EXPECT_EQ(Outcome(cluster.leader().Submit(RenewPin{id, 1h})), "OK");
}

TEST(SimulationFindings, ScanOfManySmallTablesAdvancesOnASlowStore) {
  TestCluster cluster(
      {.node = {.storage = {.block_bytes = 1, .table_bytes = 1}, .cache_bytes = 1}});
  Commit commit;
  for (int i = 0; i < 200; ++i) commit.ops.push_back({OpKind::kPut, fmt::format("k{:03}", i)});
  const Timestamp ts = cluster.leader().Submit(commit)->ts;
  cluster.Cycle();
  cluster.store().conditions() = {.least_latency = 50ms, .most_latency = 60ms};
  EXPECT_EQ(cluster.follower().Scan(ts), cluster.Expected(ts));
}

TEST(SimulationFindings, DamagedRecordPastAFenceDoesNotGetTheFenceCollected) {
  TestCluster cluster({.settings = {.checkpoint_interval = 200ms}});
  TestNode& deposed = cluster.leader();
  const Epoch epoch = deposed.view()->leadership->epoch;
  deposed.Freeze();
  cluster.store().Write(RecordName({epoch, {1000}}), Bytes::Copy("a damaged late create"));
  const Timestamp ts = cluster.Put("k", "new");
  cluster.RunFor(20s);
  deposed.Thaw();
  cluster.RunFor(1s);
  EXPECT_FALSE(deposed.view()->leading);
  EXPECT_EQ(deposed.Get("k", ts), "new");
}

TEST(SimulationFindings, FollowerThatMissedAStepOfTheClockDoesNotCallTheNewTimeFuture) {
  TestCluster cluster;
  TestNode& follower = cluster.follower();
  cluster.RunFor(3s);
  follower.Isolate();
  follower.CutOffFromStore();
  for (TestNode& node : cluster.nodes()) node.StepWallClock(1h);
  cluster.RunFor(500ms);
  const Timestamp ts = cluster.Put("k", "v");
  ASSERT_GT(cluster.times_reached("clock.majority_step"), 0);
  auto read = follower.GetAsync("k", ts);
  cluster.RunFor(100ms);
  cluster.Heal();
  EXPECT_EQ(read.get(), "v");
}

TEST(SimulationFindings, SlowFailoverIsNotFollowedByAHandover) {
  TestCluster cluster({.settings = {.lease = 2s}});
  cluster.leader().Kill();
  const Epoch epoch = cluster.leader().view()->leadership->epoch;
  cluster.RunFor(10s);
  EXPECT_EQ(cluster.leader().view()->leadership->epoch.number, epoch.number);
}

// Its failures have made the node pause between its tries, but this try has taken long enough.
TEST(SimulationFindings, GarbledRecordIsReadAgainAsSoonAsASlowTryEnds) {
  TestCluster cluster({.nodes = 2});
  TestNode& follower = cluster.follower();
  follower.Isolate();
  SimStore::Trap garbled(cluster.store(), {StoreOp::kGet, "log/", follower.name()}, Fate::kGarble);
  cluster.RunFor(2s);
  SimStore::Trap held(cluster.store(), {StoreOp::kGet, "roots/", follower.name()}, Fate::kHold);
  cluster.RunFor(1100ms);
  garbled.Release();
  ASSERT_EQ(follower.Get("k"), "CORRUPT");
  held.Release();
  cluster.RunFor(100ms);
  EXPECT_FALSE(follower.view()->damage);
}

// The follower misses each push, and cannot confirm the last record from the store. So a proof
// waits for the next record, while more replies come than the follower remembers.
TEST(SimulationFindings, ProofIsKeptUntilItsRecordIsApplied) {
  const Tuning tuning{.backlog_bytes = 1, .probes = {.most_uncredited = 2}};
  TestCluster cluster({.nodes = 2, .node = {.tuning = tuning, .trust_clock = false}});
  TestNode& leader = cluster.leader();
  TestNode& follower = cluster.follower();
  const auto miss_a_push = [&] {
    const Timestamp before = leader.view()->applied_ts();
    cluster.WaitUntil([&] { return leader.view()->applied_ts() > before; }, "a record");
    cluster.network().BreakLinks(follower.name());
  };
  cluster.Put("k", "v");
  miss_a_push();
  cluster.RunFor(30ms);
  auto read = follower.GetAsync("k");
  while (!read.ready()) miss_a_push();
  EXPECT_EQ(read.get(), "v");
}

TEST(SimulationFindings, LeadDoesNotGoRoundWhileLinksTakeOverASecondToOpen) {
  TestCluster cluster({.nodes = 4});
  cluster.network().conditions() = {.least_latency = 400ms, .most_latency = 400ms};
  cluster.RunFor(3s);
  std::ignore = cluster.leader().StepDown();
  cluster.RunFor(30s);
  EXPECT_EQ(cluster.leader().view()->leadership->epoch.number, 2);
}

TEST(SimulationFindings, AgeOnAnIdleLeaderWaitsForNoRecord) {
  TestCluster cluster({.nodes = 1, .settings = {.lease = 3s}, .node = {.trust_clock = false}});
  cluster.Put("k", "v");
  cluster.RunFor(2s);
  for (int round = 0; round < 5; ++round, cluster.RunFor(130ms)) {
    const WorldTime began = cluster.world().now();
    ASSERT_EQ(cluster.leader().Get("k", When::Ago(1s)), "v");
    EXPECT_LT((cluster.world().now() - began) / 1ms, 20);
  }
}

// Seeds reach this branch often, but hardly ever in a way that a client could notice.
TEST(SimulationFindings, WriteAddressedToAnEarlierEpochOfTheSameLeaderIsDropped) {
  TestCluster cluster;
  TestNode& leader = cluster.leader();
  TestNode& unaware = cluster.follower(1);
  unaware.CutOffFromStore();
  cluster.Promote(cluster.follower());
  cluster.Promote(leader);
  cluster.RunFor(1s);
  auto put = unaware.SubmitAsync(Write(OpKind::kPut, "k", "v"));
  cluster.RunFor(1s);
  EXPECT_EQ(leader.Get("k"), kAbsent);
  cluster.Heal();
  EXPECT_EQ(Outcome(put.get()), "OK");
  EXPECT_GT(cluster.times_reached("downstream.follower_of_other_epoch"), 0);
}

}  // namespace
}  // namespace varve::sim
