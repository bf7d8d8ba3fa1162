// A leader serves on any store whose requests take less than the lease.
#include <gtest/gtest-spi.h>

#include "tests/scenarios/captured_log.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

void SetLatency(TestCluster& cluster, Duration latency) {
  cluster.store().conditions().least_latency = latency * 97 / 100;
  cluster.store().conditions().most_latency = latency;
}

// Every node takes a write and a read each second, and the lead stays where it is.
void ExpectSteadyService(TestCluster& cluster) {
  const int64_t epoch = EpochOf(cluster.leader());
  for (int second = 0; second < 20; ++second) {
    std::vector<Pending<std::string>> reads;
    std::vector<Pending<Result<Receipt>>> writes;
    for (TestNode& node : cluster.nodes()) {
      reads.push_back(node.GetAsync("k"));
      writes.push_back(node.SubmitAsync(Write(OpKind::kPut, "k", "v")));
    }
    cluster.RunFor(1s);
    for (auto& read : reads) ASSERT_EQ(read.get(), "v");
    for (auto& write : writes) ASSERT_EQ(Outcome(write.get()), "OK");
  }
  EXPECT_EQ(EpochOf(cluster.leader()), epoch);
}

class SlowStore : public testing::TestWithParam<int> {
 protected:
  explicit SlowStore(bool may_misplace = false)
      : recovery_(10s + (may_misplace ? 40 : 20) * latency_),
        cluster_({.node = {.trust_clock = false}, .like_minio = may_misplace}) {
    cluster_.Put("k", "v");
  }

  void ExpectServiceAfterSlowing() {
    SetLatency(cluster_, latency_);
    cluster_.RunFor(recovery_);
    ExpectSteadyService(cluster_);
  }

  void ExpectFirstSuccessorToServe() {
    SetLatency(cluster_, latency_);
    cluster_.RunFor(recovery_);
    TestNode& old = cluster_.leader();
    const int64_t epoch = EpochOf(old);
    old.Kill();
    cluster_.RunFor(recovery_);
    old.Restart();
    cluster_.RunFor(recovery_);
    ExpectSteadyService(cluster_);
    EXPECT_EQ(EpochOf(cluster_.leader()), epoch + 1);
  }

  void ExpectCutOffLeaderReplaced() {
    SetLatency(cluster_, latency_);
    cluster_.RunFor(recovery_);
    TestNode& old = cluster_.leader();
    const int64_t epoch = EpochOf(old);
    old.Isolate();
    cluster_.RunFor(recovery_);
    EXPECT_EQ(EpochOf(old), epoch + 1);
    EXPECT_FALSE(old.view()->leading);
  }

  const Duration latency_ = GetParam() * 1ms;
  const Duration recovery_;
  TestCluster cluster_;
};

TEST_P(SlowStore, IsServedAfterItTurnsSlow) { ExpectServiceAfterSlowing(); }

TEST_P(SlowStore, IsServedByTheFirstSuccessor) { ExpectFirstSuccessorToServe(); }

TEST_P(SlowStore, IsServedAfterAStall) {
  SetLatency(cluster_, latency_);
  cluster_.RunFor(10s);
  cluster_.store().SetStalled(true);
  cluster_.RunFor(4s);
  cluster_.store().SetStalled(false);
  cluster_.RunFor(recovery_);
  ExpectSteadyService(cluster_);
}

TEST_P(SlowStore, IsServedWithTheShortestLease) {
  cluster_.Set("lease", 100ms);
  SetLatency(cluster_, latency_);
  cluster_.RunFor(recovery_);
  ExpectSteadyService(cluster_);
}

TEST_P(SlowStore, LetsTheNamedSuccessorTakeOver) {
  SetLatency(cluster_, latency_);
  cluster_.RunFor(recovery_);
  for (size_t round = 0; round < 6; ++round) {
    const std::string successor = cluster_.follower(round % 2).name();
    const int64_t epoch = EpochOf(cluster_.leader());
    const WorldTime began = cluster_.world().now();
    const std::string outcome = Outcome(cluster_.leader().StepDown(successor));
    // STEPDOWN waits 15 s to see a successor's record, and on the slowest store that is too short.
    const auto took = cluster_.world().now() - began;
    // They run from the handover's commit, which may wait a quarter of the lease to be sent,
    // and takes two requests.
    const bool timed_out = latency_ >= 950ms && outcome == "UNKNOWN" && took >= 15s &&
                           took < 15s + 250ms + 2 * latency_;
    ASSERT_TRUE(outcome == "OK" || timed_out) << outcome;
    cluster_.RunFor(recovery_);
    ASSERT_EQ(cluster_.leader().name(), successor);
    ASSERT_EQ(EpochOf(cluster_.leader()), epoch + 1);
  }
}

TEST_P(SlowStore, IsServedByAnotherNodeIfTheLeaderIsCutOff) { ExpectCutOffLeaderReplaced(); }

INSTANTIATE_TEST_SUITE_P(Milliseconds, SlowStore, testing::Values(300, 420, 600, 700, 750, 950));

// Each create there is two requests.
class SlowMinio : public SlowStore {
 protected:
  SlowMinio() : SlowStore(/*may_misplace=*/true) {}
};

TEST_P(SlowMinio, IsServedAfterItTurnsSlow) { ExpectServiceAfterSlowing(); }

TEST_P(SlowMinio, IsServedByTheFirstSuccessor) { ExpectFirstSuccessorToServe(); }

TEST_P(SlowMinio, IsServedByAnotherNodeIfTheLeaderIsCutOff) { ExpectCutOffLeaderReplaced(); }

TEST_P(SlowMinio, HasASuccessorThatServesFromItsFirstRecord) {
  SetLatency(cluster_, latency_);
  cluster_.RunFor(recovery_);
  cluster_.leader().Isolate();
  TestNode& heir = cluster_.leader();
  const auto lapses = [&] { return heir.view()->freshness.serving_until <= heir.process().Now(); };
  EXPECT_FALSE(cluster_.world().RunUntil(lapses, recovery_));
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, SlowMinio, testing::Values(300, 550, 750, 950));

TEST(TooSlowMinio, OpenBugLeavesWritesUnknownThoughTheLeaseIsRaised) {
  TestCluster cluster({.nodes = 1, .like_minio = true});
  cluster.Put("k", "v");
  TestNode& leader = cluster.leader();
  SetLatency(cluster, 1100ms);
  const std::string log = CaptureLog([&] { cluster.RunFor(40s); });
  EXPECT_THAT(log, testing::ContainsRegex("takes 1[01].. ms over a request.*CONFIG SET lease 9s"));
  std::ignore = leader.Submit(Configure{{{"lease", 9s}}});
  cluster.RunFor(1min);
  // The macro's statement can name no local variable.
  static TestCluster* slow = nullptr;
  slow = &cluster;
  EXPECT_FATAL_FAILURE(ExpectSteadyService(*slow), "UNKNOWN");
}

TEST(TooSlowStore, IsServedOnceTheLeaseIsRaised) {
  TestCluster cluster;
  cluster.Put("k", "v");
  SetLatency(cluster, 1100ms);
  const std::string log = CaptureLog([&] { cluster.RunFor(40s); });
  EXPECT_THAT(log, testing::HasSubstr("CONFIG SET lease 5s"));
  for (TestNode& node : cluster.nodes()) {
    if (node.view()->leading) std::ignore = node.Submit(Configure{{{"lease", 5s}}});
  }
  cluster.RunFor(30s);
  ExpectSteadyService(cluster);
}

TEST(TooSlowStore, DoesNotKeepTheLeadGoingRound) {
  TestCluster cluster;
  SetLatency(cluster, 1100ms);
  cluster.RunFor(90s);
  const int64_t epoch = EpochOf(cluster.nodes()[0]);
  cluster.RunFor(120s);
  EXPECT_EQ(EpochOf(cluster.nodes()[0]), epoch);
}

TEST(ManyRoots, DoNotKeepAFollowerFromTakingOverOnASlowStore) {
  TestCluster cluster({.nodes = 2});
  TestNode& leader = cluster.leader();
  TestNode& follower = cluster.follower();
  for (int i = 0; i < 200; ++i) cluster.Checkpoint();
  SetLatency(cluster, 900ms);
  leader.Kill();
  cluster.RunFor(40s);
  EXPECT_TRUE(follower.view()->leading);
}

TEST(ManyRoots, DoNotKeepANodeFromStartingOnASlowStore) {
  TestCluster cluster({.nodes = 1});
  TestNode& node = cluster.leader();
  const Timestamp written = cluster.Put("k", "v");
  for (int i = 0; i < 200; ++i) cluster.Checkpoint();
  SetLatency(cluster, 950ms);
  node.Restart();
  EXPECT_EQ(cluster.leader().Get("k"), "v");
  EXPECT_EQ(cluster.leader().Get("k", written), "v");
}

TEST(PauseDuringAStart, DoesNotEndTheNode) {
  TestCluster cluster({.nodes = 1});
  TestNode& node = cluster.leader();
  node.Kill();
  SimStore::Trap search(cluster.store(), {StoreOp::kGet, "roots/", node.name(), 1}, Fate::kHold);
  const std::string log = CaptureLog([&] {
    node.Start();
    WaitUntilCaught(cluster, search);
    node.Freeze();
    cluster.RunFor(11s);
    node.Thaw();
    search.Release();
    cluster.WaitUntil([&] { return node.serving(); }, "it to start");
  });
  EXPECT_THAT(log, testing::Not(testing::HasSubstr("failed to start")));
}

class FrequentCheckpoints : public testing::Test {
 protected:
  // Starts a node this far from the store, and gives what is logged until it serves, or for 2 min.
  std::string StartAt(Duration delay) {
    newcomer_.Kill();
    cluster_.RunFor(20s);
    cluster_.store().SetDelay(newcomer_.name(), delay);
    return CaptureLog([&] {
      newcomer_.Start();
      for (int i = 0; i < 2400 && !newcomer_.serving(); ++i, cluster_.RunFor(50ms)) {
        leader_.Put("k", "v");
      }
    });
  }

  TestCluster cluster_{{.nodes = 1, .settings = {.retention = 1s, .checkpoint_interval = 1s}}};
  TestNode& leader_ = cluster_.leader();
  TestNode& newcomer_ = cluster_.AddNode({.may_lead = false});
};

TEST_F(FrequentCheckpoints, DoNotKeepADistantNodeFromStarting) {
  StartAt(700ms);
  ASSERT_TRUE(newcomer_.serving());
  const Timestamp ts = leader_.Put("k", "last");
  cluster_.WaitUntil([&] { return newcomer_.view()->applied_ts() >= ts; }, "it to catch up");
}

// See journal/bugs/start-chases-checkpoints.md.
TEST_F(FrequentCheckpoints, OpenBugKeepANodeFromStartingIfOneRequestOutlastsThem) {
  cluster_.Set("checkpoint-interval", 100ms);
  EXPECT_THAT(StartAt(300ms), testing::HasSubstr("Raise `checkpoint-interval`"));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(newcomer_.serving()), "serving");
}

// See journal/bugs/cold-read-on-a-slow-store.md.
TEST(ColdCache, AnswersTheFirstLatestReadOnAVerySlowStore) {
  TestCluster cluster({.nodes = 1});
  TestNode& node = cluster.leader();
  cluster.Put("k", "v");
  cluster.Checkpoint();
  SetLatency(cluster, 950ms);
  node.Kill();
  cluster.RunFor(40s);
  node.Start();
  cluster.RunFor(2min);
  EXPECT_EQ(node.Get("k"), "v");
}

TEST(ManyRoots, DoNotDelayASuccessor) {
  TestCluster cluster({.nodes = 2, .settings = kConstantCycles});
  TestNode& leader = cluster.leader();
  TestNode& follower = cluster.follower();
  cluster.RunFor(100s);
  cluster.Set("checkpoint-interval", 1h);
  cluster.Cycle(4);
  cluster.RunFor(2s);
  SetLatency(cluster, 100ms);
  const WorldTime began = cluster.world().now();
  ASSERT_EQ(Outcome(leader.StepDown(follower.name())), "OK");
  EXPECT_LT(cluster.world().now() - began, 2500ms);
}

TEST(SlowListings, DoNotKeepALeaderFromRegainingItsLease) {
  for (const Duration delay : {700ms, 1300ms, 1500ms, 2500ms}) {
    SCOPED_TRACE(delay / 1ms);
    TestCluster cluster({.nodes = 1});
    TestNode& leader = cluster.leader();
    cluster.store().conditions().list_delay = delay;
    leader.Freeze();
    cluster.RunFor(1200ms);
    leader.Thaw();
    cluster.RunFor(8 * delay);
    const WorldTime began = cluster.world().now();
    for (int i = 0; i < 10; ++i) {
      leader.Put("k", "v");
      ASSERT_EQ(leader.Get("k"), "v");
    }
    EXPECT_LT(cluster.world().now() - began, 200ms);
  }
}

TEST(StalledStore, DoesNotLengthenTheNextFailover) {
  TestCluster cluster;
  TestNode& leader = cluster.leader();
  TestNode& follower = cluster.follower();
  cluster.store().SetStalled(true);
  for (int i = 0; i < 7; ++i, cluster.RunFor(100ms)) {
    leader.SubmitAsync(Write(OpKind::kPut, "k", "v"));
  }
  cluster.store().SetStalled(false);
  leader.Put("k", "v");
  leader.Put("k", "v");
  leader.Kill();
  const WorldTime began = cluster.world().now();
  follower.Put("k", "v");
  EXPECT_LT(cluster.world().now() - began, 1300ms);
}

}  // namespace
}  // namespace varve::sim
