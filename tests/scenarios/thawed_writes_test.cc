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

}  // namespace
}  // namespace varve::sim
