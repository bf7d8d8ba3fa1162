// A write that is sent again with its token.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

// A copy is sent after 60 s, travels for 45, waits 40 for its turn and 40 for its verdict, and its
// node is paused for 5 s at four points on the way.
TEST(Token, OutlivesTheSlowestCopy) {
  TestCluster cluster({.settings = {.retention = 1s, .checkpoint_interval = 2s}});
  const Result<Receipt> first = cluster.follower().Submit(Increment("n", "token"));
  for (int second = 0; second < 60 + 45 + 40 + 40 + 20; second += 5) {
    cluster.Put("other", "value");
    cluster.RunFor(5s);
  }
  EXPECT_EQ(cluster.follower().Submit(Increment("n", "token"))->ts, first->ts);
}

TEST(Token, GivesTheReceiptOfALargeValueInAFullStore) {
  TestCluster cluster;
  Commit commit = Write(OpKind::kPut, "document", std::string(2 * kMiB, 'd'));
  commit.token = "token";
  const Result<Receipt> first = cluster.follower().Submit(commit);
  cluster.RunFor(1s);
  cluster.store().SetCapacity(cluster.store().UsedBytes() - kMiB);
  // At first only the upload finds the store full. Later the node knows it.
  for (int copy = 0; copy < 2; ++copy, cluster.RunFor(2s)) {
    const Result<Receipt> again = cluster.follower().Submit(commit);
    ASSERT_EQ(Outcome(again), "OK");
    EXPECT_EQ(again->ts, first->ts);
  }
  commit.ops.front().key = "another";
  EXPECT_EQ(Outcome(cluster.follower().Submit(commit)), "FULL");
}

}  // namespace
}  // namespace varve::sim
