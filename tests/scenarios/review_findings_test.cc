// Faults that were found by reading the code, each forced directly.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

// Both followers still get pushes, but the leader hears nothing from them.
void DeafenLeader(TestCluster& cluster, const TestNode& leader) {
  for (const TestNode& node : cluster.nodes()) {
    if (&node != &leader) cluster.Block(node, leader);
  }
}
TEST(ReviewFindings, LargeValueMayTakeLongerToFetchThanOtherReads) {
  TestCluster cluster;
  const std::string document(16 * kMiB, 'd');
  cluster.Put("document", document);
  cluster.store().conditions().bytes_per_second = 3 * kMiB;
  const WorldTime began = cluster.world().now();
  EXPECT_TRUE(cluster.follower().Get("document") == document);
  EXPECT_GT(cluster.world().now() - began, kRequestTimeout);
}

TEST(ReviewFindings, ReadOfAMomentAgoDoesNotChaseTheClock) {
  TestCluster cluster;
  cluster.Put("k", "v");
  cluster.store().conditions() = {.least_latency = 200ms, .most_latency = 210ms};
  cluster.RunFor(2s);
  EXPECT_EQ(cluster.follower().Get("k", When::Ago(10ms)), "v");
}

TEST(ReviewFindings, BusyLeaderThatPushesButHearsNobodyIsReplaced) {
  TestCluster cluster;
  cluster.store().conditions() = {.least_latency = 20ms, .most_latency = 22ms};
  TestNode& deaf = cluster.leader();
  TestClient writer = deaf.Connect();
  DeafenLeader(cluster, deaf);
  for (Duration waited{}; waited < 10s && deaf.view()->leading; waited += 5ms) {
    std::ignore = writer.SubmitAsync(Write(OpKind::kPut, "k", "v"));
    cluster.RunFor(5ms);
  }
  EXPECT_FALSE(deaf.view()->leading);
}

TEST(ReviewFindings, LongLeaseDoesNotDelayComplaints) {
  TestCluster cluster({.settings = {.lease = 1min}});
  TestNode& deaf = cluster.leader();
  const Epoch epoch = deaf.view()->leadership->epoch;
  DeafenLeader(cluster, deaf);
  cluster.RunFor(10s);
  EXPECT_NE(deaf.view()->leadership->epoch, epoch);
}

TEST(ReviewFindings, StallOfTheStoreIsNoCauseForComplaint) {
  TestCluster cluster({.settings = {.lease = 2s}});
  cluster.RunFor(3s);
  cluster.store().SetStalled(true);
  cluster.RunFor(4s);
  cluster.store().SetStalled(false);
  cluster.RunFor(5s);
  EXPECT_EQ(cluster.times_reached("follower.complained"), 0);
}

TEST(ReviewFindings, LeaderThatBrieflyHearsNobodyDoesNotStepToItsOwnWrongClock) {
  TestCluster cluster;
  TestNode& leader = cluster.leader();
  leader.StepWallClock(1h);
  cluster.RunFor(3s);
  const Timestamp before = cluster.Put("k", "v");
  leader.Isolate();
  cluster.RunFor(1500ms);
  cluster.Heal();
  EXPECT_LT(cluster.Put("k", "v") - before, 1min);
}

TEST(ReviewFindings, ExpiredWritesDoNotPileUpOnALinkThatIsNeverSilent) {
  constexpr size_t kValueBytes = 8 * kMiB;
  constexpr size_t kWrites = 32;
  TestCluster cluster({.nodes = 2,
                       .node = {.tuning = {.queue_bytes = kMiB, .retire_patience = 1h},
                                .storage = {.large_value_bytes = kGiB}}});
  TestNode& follower = cluster.follower();
  cluster.RunFor(1s);
  cluster.Block(follower, cluster.leader());
  const Commit put = Write(OpKind::kPut, "k", std::string(kValueBytes, 'v'));
  for (size_t i = 0; i < kWrites; ++i) ASSERT_FALSE(follower.Submit(put).ok());
  cluster.Heal();
  cluster.RunFor(10s);
  const uint64_t late =
      cluster.times_reached("admission.deadline_passed") + cluster.times_reached("admission.full");
  EXPECT_LE(late * kValueBytes, kMaxPeerMessageBytes + kValueBytes);
  follower.Put("k", "v");
}

// A leader with no lease answers only the newest probe, once it has one again.
TEST(ReviewFindings, DistantFollowerRecoversFromProbesThatWereNeverAnswered) {
  TestCluster cluster;
  TestNode& follower = cluster.follower();
  cluster.network().conditions().least_latency = cluster.network().conditions().most_latency = 60ms;
  cluster.RunFor(2s);
  follower.Put("k", "v");
  const int64_t epoch = EpochOf(follower);

  cluster.store().SetStalled(true);
  std::vector<Pending<std::string>> reads;
  for (; reads.size() < 120; cluster.RunFor(10ms)) reads.push_back(follower.GetAsync("k"));
  cluster.store().SetStalled(false);
  cluster.RunFor(6s);

  ASSERT_EQ(EpochOf(follower), epoch) << "a new link would hide the fault";
  EXPECT_EQ(follower.Get("k"), "v");
  for (int i = 0; i < 100; ++i) {
    ASSERT_EQ(Outcome(follower.Submit(Write(OpKind::kPut, "w", std::string(1000, 'v')))), "OK");
  }
}

}  // namespace
}  // namespace varve::sim
