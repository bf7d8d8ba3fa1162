#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

Task<Result<Receipt>> WriteAfterAHold(Session& session) {
  session.CountWait(750ms);
  co_return co_await session.Submit(Write(OpKind::kPut, "k", "v"));
}

TEST(HeldWrite, IsAnsweredThatMuchSooner) {
  TestCluster cluster;
  TestNode& node = cluster.follower();
  node.Put("k", "before");
  node.Isolate();
  const WorldTime began = cluster.world().now();
  EXPECT_EQ(Outcome(node.Connect().Call(WriteAfterAHold).get()), "UNKNOWN");
  EXPECT_THAT(cluster.world().now() - began, testing::AllOf(testing::Gt(2700ms), testing::Lt(3s)));
}

}  // namespace
}  // namespace varve::sim
