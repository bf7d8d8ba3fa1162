// A follower that gets fewer records from its store than the leader writes.
#include "tests/scenarios/crowd.h"

namespace varve::sim {
namespace {

// The parameter is the bound on a queue. A MiB is about a second's writes.
class DistantFollower : public testing::TestWithParam<size_t> {};

// It reads a third as fast as the leader writes, and takes some seconds to load a checkpoint.
TEST_P(DistantFollower, CatchesUpAfterARestartUnderLoad) {
  const NodeOptions options{.tuning = {.queue_bytes = GetParam(), .backlog_bytes = 1 * kMiB}};
  TestCluster cluster(
      {.nodes = 4, .settings = {.retention = 1s, .checkpoint_interval = 10s}, .node = options});
  Crowd crowd(cluster);
  TestNode& distant = cluster.follower(2);
  distant.Kill();
  cluster.store().SetDelay(distant.name(), 500ms);
  crowd.Offer(1000, 5s);
  distant.Start();
  const auto current = [&] {
    return distant.serving() && distant.view()->Unvouched(distant.process().Now()) < 1s;
  };
  int seconds = 0;
  for (; seconds < 90 && !current(); ++seconds) crowd.Offer(1000, 1s);
  ASSERT_LT(seconds, 45);
  crowd.Offer(0, 1s);
  cluster.ExpectMatchesOracle();
}

INSTANTIATE_TEST_SUITE_P(All, DistantFollower, testing::Values(8 * kMiB, 1 * kMiB));

// The leader writes about 18 records in each of its round trips, and it reads 32 at a time.
TEST(DistantFollowerThatIsCutOff, ServesRecentWhileItKeepsUpWithABusyLog) {
  TestCluster cluster({.nodes = 4});
  TestNode& leader = cluster.leader();
  TestNode& distant = cluster.follower(2);
  cluster.store().SetDelay(distant.name(), 100ms);
  distant.Isolate();
  for (int second = 0; second < 20; ++second) {
    auto read = distant.GetAsync("k", When::Recent());
    for (int i = 0; i < 180; ++i, cluster.RunFor(5555us)) {
      leader.SubmitAsync(Write(OpKind::kPut, "other", "v"));
    }
    ASSERT_TRUE(read.ready());
    ASSERT_EQ(read.get(), kAbsent) << second;
  }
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
