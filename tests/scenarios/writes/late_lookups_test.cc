// A write whose keys the leader cannot look up in time is refused, and not left in doubt (W4).
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

TEST(LeadersLookup, EndsAtTheWritesDeadline) {
  TestCluster cluster({.nodes = 2, .node = {.cache_bytes = 1}});
  TestNode& leader = cluster.leader();
  TestNode& follower = cluster.follower();
  cluster.Put("k", "v");
  cluster.Cycle();

  // Most of the write's time is gone when it reaches the leader, and it brings no evidence.
  SimStore::Trap slow(cluster.store(), {StoreOp::kGet, "tables/"}, Fate::kHold);
  Pause pause("write.observed");
  auto write = follower.SubmitAsync(Write(OpKind::kUpdate, "k", "new"));
  pause.WaitUntilReached();
  cluster.RunFor(1500ms);
  pause.Release();

  EXPECT_EQ(Outcome(write.get()), "OVERLOADED");
  EXPECT_GT(cluster.times_reached("admission.looked_again"), 0);
  slow.Release();
  EXPECT_EQ(leader.Get("k"), "v");
}

}  // namespace
}  // namespace varve::sim
