// A token is kept from when its write lands, which in a stall is long after its timestamp.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

class TokenInAStall : public testing::TestWithParam<uint32_t> {};

TEST_P(TokenInAStall, AgesOnlyOnceItsWriteHasLanded) {
  TestCluster cluster(
      {.settings = {.retention = 1s, .checkpoint_interval = 2s, .deputies = GetParam()},
       .node = {.trust_clock = false}});
  cluster.RunFor(5s);
  TestNode& node = cluster.follower();
  cluster.Put("before", "v");
  cluster.store().SetStalled(true);
  ASSERT_EQ(Outcome(node.Submit(Increment("n", "token"))), "UNKNOWN");
  cluster.RunFor(5min);
  cluster.store().SetStalled(false);
  cluster.RunFor(50s);
  EXPECT_EQ(Outcome(node.Submit(Increment("n", "token"))), "OK");
  EXPECT_EQ(node.Get("n"), "1");
}

TEST_P(TokenInAStall, NorDoesAPinAgeWhileOthersTryToRenewTheirs) {
  TestCluster cluster({.settings = {.deputies = GetParam()}, .node = {.trust_clock = false}});
  cluster.RunFor(5s);
  TestNode& node = cluster.leader();
  const Timestamp ts = cluster.Put("k", "v");
  const int64_t pin = cluster.Pin(ts, 15s);
  const int64_t other = cluster.Pin(ts);
  cluster.store().SetStalled(true);
  for (int i = 0; i < 120; ++i, cluster.RunFor(200ms)) node.SubmitAsync(RenewPin{other, 1h});
  cluster.store().SetStalled(false);
  cluster.RunFor(3s);
  EXPECT_EQ(Outcome(cluster.leader().Submit(RenewPin{pin, 15s})), "OK");
}

INSTANTIATE_TEST_SUITE_P(Deputies, TokenInAStall, testing::Values(0, 2));

}  // namespace
}  // namespace varve::sim
