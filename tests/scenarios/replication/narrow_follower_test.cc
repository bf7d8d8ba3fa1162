// A follower's link carries less than the others write.
#include "tests/scenarios/crowd.h"

namespace varve::sim {
namespace {

TestNode& AddNarrowNode(TestCluster& cluster, uint64_t bytes_per_second) {
  TestNode& node = cluster.AddNode();
  cluster.CatchUp();
  cluster.network().NarrowInto(node.name(), bytes_per_second);
  return node;
}

// The others' writes outrun its link, so it must take the records from the store.
TEST(NarrowFollower, StaysCurrentAfterHandingOverAFlood) {
  TestCluster cluster;
  Crowd crowd(cluster);
  TestNode& old_leader = cluster.leader();
  crowd.Offer(3000, 1s);
  cluster.network().NarrowInto(old_leader.name(), 1'000'000);
  cluster.Promote(cluster.follower());
  for (int round = 0; round < 6; ++round) {
    auto write = old_leader.SubmitAsync(Write(OpKind::kPut, "own", "row"));
    auto read = old_leader.GetAsync("absent");
    crowd.Offer(3000, 1500ms);
    ASSERT_TRUE(write.ready() && read.ready()) << round;
    EXPECT_EQ(Outcome(write.get()), "OK");
    EXPECT_EQ(read.get(), kAbsent);
  }
}

TEST(NarrowFollower, WithNoStoreIsPushedEveryRecordInTheEnd) {
  TestCluster cluster;
  Crowd crowd(cluster);
  TestNode& narrow = AddNarrowNode(cluster, 1'000'000);
  narrow.CutOffFromStore();
  crowd.Offer(3000, 1s);
  crowd.Offer(0, 4s);
  cluster.Put("last", "row");
  EXPECT_EQ(narrow.Get("last"), "row");
  EXPECT_GT(cluster.times_reached("downstream.pushes_withheld"), 0);
}

TEST(NarrowFollower, WithNoStoreIsNeverStaleWhenWithheldRecordsLeaveTheBacklog) {
  TestCluster cluster({.node = {.tuning = {.backlog_bytes = 256 * kKiB}}});
  Crowd crowd(cluster);
  TestNode& narrow = AddNarrowNode(cluster, 1'000'000);
  narrow.CutOffFromStore();
  crowd.Offer(3000, 1s);
  cluster.Put("last", "row");
  crowd.Offer(0, 1s);
  EXPECT_EQ(narrow.Get("last"), "LAGGING");
  const Epoch epoch = cluster.leader().view()->leadership->epoch;
  cluster.Heal();
  cluster.RunFor(1s);
  EXPECT_EQ(narrow.Get("last"), "row");
  EXPECT_EQ(cluster.leader().view()->leadership->epoch, epoch);
}

TEST(NarrowFollower, IsNotMisledByProofsThatOvertakeRecords) {
  TestCluster cluster;
  Crowd crowd(cluster);
  AddNarrowNode(cluster, 1'000'000);
  std::vector<Pending<std::string>> reads;
  for (int i = 0; i < 200; ++i) {
    crowd.Offer(5000, kTick);
    const std::string key = fmt::format("new{}", i);
    cluster.Put(key, "row");
    for (TestNode& node : cluster.nodes()) reads.push_back(node.GetAsync(key));
  }
  for (auto& read : reads) ASSERT_EQ(read.get(), "row");
  EXPECT_GT(cluster.times_reached("downstream.pushes_withheld"), 0);
  EXPECT_EQ(cluster.times_reached("follower.complained"), 0);
}

// Its link has only a little room to spare.
TEST(NarrowFollower, WithNoStoreCatchesUpDuringAFloodAfterABurst) {
  TestCluster cluster;
  Crowd crowd(cluster);
  TestNode& narrow = AddNarrowNode(cluster, 4'000'000);
  narrow.CutOffFromStore();
  crowd.Offer(6000, 500ms);
  crowd.Offer(3000, 5s);
  cluster.Put("last", "row");
  auto read = narrow.GetAsync("last");
  crowd.Offer(3000, 50ms);
  ASSERT_TRUE(read.ready());
  EXPECT_EQ(read.get(), "row");
  EXPECT_GT(cluster.times_reached("downstream.pushes_withheld"), 0);
}

TEST(NarrowFollower, ThatRelaysLeavesNoGapInAChildWithNoStore) {
  const NodeOptions options{.tuning = {.fan_out = 3}};
  TestCluster cluster({.nodes = 4, .node = options});
  Crowd crowd(cluster);
  TestNode& child = cluster.AddNode(options);
  cluster.RunFor(2s);
  ASSERT_EQ(cluster.times_reached("feed.relayed"), 1);
  child.CutOffFromStore();
  for (size_t i = 0; i < 3; ++i) {
    cluster.network().NarrowInto(cluster.follower(i).name(), 1'000'000);
    crowd.Offer(3000, 2s);
    const std::string key = fmt::format("new{}", i);
    cluster.Put(key, "row");
    EXPECT_EQ(child.Get(key), "row");
    cluster.network().NarrowInto(cluster.follower(i).name(), 1'000'000'000);
    crowd.Offer(0, 2s);
  }
  EXPECT_GT(cluster.times_reached("downstream.pushes_withheld"), 0);
}

}  // namespace
}  // namespace varve::sim
