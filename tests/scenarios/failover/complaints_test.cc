// Complaints count against a leader while their nodes are cut off, and only then (F5).
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

// For long enough that it complains.
void CutOffForAWhile(TestCluster& cluster, TestNode& follower) {
  follower.Isolate();
  cluster.RunFor(2500ms);
  ASSERT_FALSE(cluster.store().Names("complaints/").empty());
  cluster.Heal();
}

// The other follower is a minority, so the leader must stay.
void ExpectLeaderOutlastsCut(TestCluster& cluster, TestNode& follower) {
  follower.Isolate();
  cluster.RunFor(5s);
  EXPECT_EQ(cluster.times_reached("leader.yields_to_complaints"), 0);
}

TEST(Complaints, OfAFollowerThatIsAnsweredAgainDoNotCount) {
  TestCluster cluster;
  TestNode& first = cluster.follower(0);
  TestNode& second = cluster.follower(1);
  CutOffForAWhile(cluster, first);
  cluster.CatchUp();
  ExpectLeaderOutlastsCut(cluster, second);
}

TEST(Complaints, FromBeforeARestartDoNotCount) {
  TestCluster cluster;
  TestNode& first = cluster.follower(0);
  TestNode& second = cluster.follower(1);
  CutOffForAWhile(cluster, first);
  first.Restart();
  cluster.CatchUp();
  ExpectLeaderOutlastsCut(cluster, second);
}

TEST(Complaints, ReplaceAnUnreachableLeaderOnASlowStore) {
  for (const Duration latency : {200ms, 300ms}) {
    TestCluster cluster;
    TestNode& old = cluster.leader();
    TestClient writer = old.Connect();
    cluster.store().conditions() = {.least_latency = latency, .most_latency = latency + 20ms};
    cluster.RunFor(10s);
    ASSERT_EQ(cluster.times_reached("follower.complained"), 0);
    old.Isolate();
    for (Duration waited{}; waited < 10s && old.view()->leading; waited += 50ms) {
      std::ignore = writer.SubmitAsync(Write(OpKind::kPut, "k", "v"));
      cluster.RunFor(50ms);
    }
    EXPECT_FALSE(old.view()->leading) << latency / 1ms << " ms";
  }
}

// Both followers still get pushes, but the leader hears nothing from them.
void DeafenLeader(TestCluster& cluster, const TestNode& leader) {
  for (const TestNode& node : cluster.nodes()) {
    if (&node != &leader) cluster.Block(node, leader);
  }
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

}  // namespace
}  // namespace varve::sim
