// A write that comes just after a freeze has all its time, though the node's clock stood still.
#include "base/limits.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

// Longer than a write has to be judged, but no long pause.
constexpr Duration kFreeze = kLongPause * 4 / 5;

TEST(WriteAfterAFreeze, IsNotRefusedByTheClockOfBefore) {
  TestCluster cluster({.nodes = 2, .node = {.host_clock = true}});
  TestNode& node = cluster.follower();
  TestNode& leader = cluster.leader();
  // Neither a push nor a stored record shows the time before the write leaves.
  cluster.Block(leader, node);
  const SimStore::Trap unread(cluster.store(), {.process = node.name()}, Fate::kHold);
  node.FreezeWithClock();
  cluster.RunFor(kFreeze);
  node.Thaw();
  auto write = node.SubmitAsync(Write(OpKind::kPut, "k", "v"));
  cluster.RunFor(5ms);
  cluster.Heal();
  EXPECT_EQ(Outcome(write.get()), "OK");
}

// The node sleeps until its leader, now frozen too, has been replaced and the log has been
// collected. It gets a write as it wakes. Returns how long the answer takes.
WorldTime WaitAfterMissingAFailover(bool clock_stops) {
  TestCluster cluster({.nodes = 2, .settings = {.retention = 1h, .lease = 3s}});
  TestNode& old = cluster.leader();
  TestNode& node = cluster.AddNode({.may_lead = false, .trust_clock = false});
  cluster.RunFor(5s);
  node.Put("before", "v");
  clock_stops ? node.FreezeWithClock() : node.Freeze();
  old.Freeze();
  CollectWithoutStragglers(cluster);
  node.Thaw();
  const WorldTime thawed = cluster.world().now();
  EXPECT_THAT(Outcome(node.Submit(Write(OpKind::kPut, "k", "v"))), testing::AnyOf("OK", "UNKNOWN"));
  return cluster.world().now() - thawed;
}

TEST(WriteAfterAFreeze, IsAnsweredAtOnceByANodeWhoseClockRanOn) {
  EXPECT_LT(WaitAfterMissingAFailover(/*clock_stops=*/false), 300ms);
}

TEST(WriteAfterAFreeze, DoesNotWaitForAPushFromADeposedLeader) {
  EXPECT_LT(WaitAfterMissingAFailover(/*clock_stops=*/true), 300ms);
}

}  // namespace
}  // namespace varve::sim
