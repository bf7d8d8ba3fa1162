// A follower that gets fewer records from its store than the leader writes.
#include "tests/scenarios/crowd.h"

namespace varve::sim {
namespace {

// It reads a third as fast as the leader writes, and can keep about 7 s of pushes.
TEST(DistantFollower, CatchesUpAfterARestartUnderLoad) {
  const NodeOptions options{.tuning = {.queue_bytes = 8 * kMiB, .backlog_bytes = 1 * kMiB}};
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

}  // namespace
}  // namespace varve::sim
