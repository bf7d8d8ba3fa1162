// A hypervisor may itself be a guest, whose clock stops with it.
#include <gtest/gtest-spi.h>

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

TEST(TrustedClock, OpenBugGivesAStaleReadIfItStopsAfterAll) {
  for (const bool trusted : {false, true}) {
    TestCluster cluster({.node = {.trust_clock = trusted}});
    cluster.Put("k", "old");
    TestNode& leader = cluster.leader();
    TestNode& follower = cluster.follower();
    leader.FreezeWithClock();
    leader.Isolate();
    cluster.RunFor(10s);
    follower.Put("k", "new");
    auto read = leader.GetAsync("k");
    leader.Thaw();
    const std::string found = read.get();
    if (trusted) {
      EXPECT_NONFATAL_FAILURE(EXPECT_NE(found, "old"), "old");
    } else {
      EXPECT_NE(found, "old");
    }
  }
}

}  // namespace
}  // namespace varve::sim
