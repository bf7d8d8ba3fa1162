// A hypervisor may itself be a guest, whose clock stops with it.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

TEST(HostClock, SparesAReadItsLookOnlyIfItIsTrusted) {
  for (const bool trusted : {false, true}) {
    TestCluster cluster(
        {.nodes = 1,
         .node = {.host_clock = true, .trust_clock = false, .trust_host_clock = trusted}});
    cluster.Put("k", "v");
    TestNode& leader = cluster.leader();
    leader.CutOffFromStore();
    EXPECT_EQ(leader.Get("k"), trusted ? "v" : "LAGGING");
  }
}

}  // namespace
}  // namespace varve::sim
