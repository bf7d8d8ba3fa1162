// A large value needs an upload and then a commit, and a write has time for both on a slow store.
#include "tests/scenarios/crowd.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

// The parameter is whether the nodes' clocks count a freeze (F11).
class SlowLargeValue : public testing::TestWithParam<bool> {};

// A create is two requests there, so the leader's newest confirmed record is always over 1 s old.
TEST_P(SlowLargeValue, CommitsAtEveryNodeOnAMinioThatTakesHalfASecond) {
  TestCluster cluster({.node = {.trust_clock = GetParam()}, .like_minio = true});
  cluster.Put("k", "v");
  SetStoreLatency(cluster, 550ms);
  cluster.RunFor(40s);
  for (TestNode& node : cluster.nodes()) {
    for (int i = 0; i < 5; ++i) {
      EXPECT_EQ(Outcome(node.Submit(Write(OpKind::kPut, "k", Large('x')))), "OK") << node.name();
      cluster.RunFor(300ms);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Clocks, SlowLargeValue, testing::Bool());

}  // namespace
}  // namespace varve::sim
