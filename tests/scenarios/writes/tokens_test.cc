// A write that is sent again with its token, or that arrives after its deadline.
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

TEST(Token, OutlivesItsDeadlineHoweverFarThatIs) {
  TestCluster cluster({.settings = {.retention = 1s, .checkpoint_interval = 2s}});
  Commit commit = Increment("n", "token");
  commit.not_after = cluster.leader().Now() + 10min;
  const Timestamp first = cluster.follower().Submit(commit)->ts;
  // At first the token's table is left alone, and later it is merged with others.
  for (int minute = 1; minute <= 16; ++minute) {
    for (int step = 0; step < 6; ++step, cluster.RunFor(10s)) {
      const std::string token = minute > 5 ? fmt::format("{}:{}", minute, step) : "";
      ASSERT_EQ(Outcome(cluster.leader().Submit(Increment("other", token))), "OK");
    }
    if (minute % 4 == 0) cluster.leader().Restart();
    cluster.CatchUp();
    ASSERT_EQ(cluster.follower().Submit(commit)->ts, first) << "in minute " << minute;
  }
  cluster.RunFor(1min);
  cluster.Cycle();
  EXPECT_EQ(Outcome(cluster.follower().Submit(commit)), "LATE");
  EXPECT_EQ(cluster.follower().Get("n"), "1");
}

TEST(Token, SettlesACopyWithALaterDeadlineThatNeverArrived) {
  TestCluster cluster({.settings = {.retention = 1s, .checkpoint_interval = 2s}});
  Commit commit = Increment("n", "token");
  commit.not_after = cluster.leader().Now() + 2s;
  const Timestamp first = cluster.follower().Submit(commit)->ts;
  commit.not_after = *commit.not_after + 200s;
  cluster.RunFor(2s + 200s + 199s);
  const Result<Receipt> settled = cluster.follower().Submit(commit);
  ASSERT_EQ(Outcome(settled), "OK");
  EXPECT_EQ(settled->ts, first);
}

TEST(Token, IsKeptByTheWritesDeadlineThoughItsCopyHadAnEarlierOne) {
  TestCluster cluster({.settings = {.retention = 1s, .checkpoint_interval = 2s}});
  Commit commit = Increment("n", "token");
  commit.not_after = cluster.leader().Now() + 10min;
  commit.copy_not_after = cluster.leader().Now() + 2s;
  const Timestamp first = cluster.follower().Submit(commit)->ts;
  cluster.RunFor(9min);
  commit.copy_not_after = cluster.leader().Now() + 2s;
  EXPECT_EQ(cluster.follower().Submit(commit)->ts, first);
  EXPECT_EQ(cluster.follower().Get("n"), "1");
}

TEST(Token, GivesItsReceiptOnAStoreThatIsTooSlowForAVerdict) {
  TestCluster cluster({.nodes = 1, .settings = {.lease = 8s}, .node = {.trust_clock = false}});
  Commit commit = Increment("n", "token");
  commit.not_after = cluster.leader().Now() + 1min;
  TestNode& node = cluster.leader();
  cluster.store().SetDelay(node.name(), 1300ms);
  ASSERT_EQ(Outcome(node.Submit(commit)), "UNKNOWN");
  cluster.RunFor(3s);
  EXPECT_EQ(Outcome(node.Submit(commit)), "OK");
}

TEST(Deadline, HoldsForAWriteThatWaitsThroughAFailover) {
  TestCluster cluster;
  TestNode& follower = cluster.follower();
  Commit commit = Write(OpKind::kPut, "stock", "late");
  commit.not_after = cluster.Put("stock", "kept") + 50ms;
  cluster.leader().Freeze();
  EXPECT_EQ(Outcome(follower.Submit(commit)), "LATE");
  EXPECT_EQ(follower.Get("stock"), "kept");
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
