// Reads by age on a node that can learn the time only from the log (F9).

#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

// What an age gives on a follower that is cut off from its peers, when each request to the store
// takes `delay`.
std::string AgeOnACutOffFollower(Duration delay) {
  TestCluster cluster({.nodes = 1, .node = {.trust_clock = false}});
  TestNode& follower = cluster.AddNode({.may_lead = false, .trust_clock = false});
  cluster.Set("lease", 5s);
  cluster.Put("k", "v");
  cluster.store().conditions().least_latency = cluster.store().conditions().most_latency = delay;
  follower.Isolate();
  cluster.RunFor(20s);
  EXPECT_EQ(follower.Get("k", When::Recent()), "v");
  return follower.Get("k", When::Ago(10s));
}

TEST(AgeOnACutOffFollower, IsServedFromANearStore) { EXPECT_EQ(AgeOnACutOffFollower(20ms), "v"); }

TEST(AgeOnACutOffFollower, IsServedFromAFarStore) { EXPECT_EQ(AgeOnACutOffFollower(400ms), "v"); }

}  // namespace
}  // namespace varve::sim
