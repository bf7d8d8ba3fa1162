// However little a leader may queue for a follower, its ordinary messages fit (W7).
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

class SmallQueues : public testing::Test {
 protected:
  SmallQueues() {
    // A message counts as queued until it has been read.
    cluster_.network().conditions() = {
        .least_latency = 10ms, .most_latency = 10ms, .socket_bytes = 0};
  }

  TestCluster cluster_{
      {.nodes = 2,
       .node = {.tuning = {.queue_bytes = 1, .backlog_bytes = 1, .retire_patience = 1ms}}}};
  TestNode& follower_ = cluster_.follower();
};

TEST_F(SmallQueues, LetAFollowerJoinAndWrite) {
  follower_.Restart();
  EXPECT_EQ(Outcome(follower_.Submit(Write(OpKind::kPut, "k", "v"))), "OK");
  EXPECT_EQ(cluster_.times_reached("downstream.slow_follower_dropped"), 0);
}

// The record with the verdict is collected before the follower could read it from the store.
TEST_F(SmallQueues, LoseNoVerdictToTheCheckpointThatFollowsIt) {
  for (int i = 0; i < 10; ++i) {
    cluster_.RunFor(1s);
    cluster_.Put("k", "v");
    EXPECT_EQ(Outcome(follower_.Submit(CutNow{})), "OK");
  }
  EXPECT_EQ(cluster_.times_reached("pickup.jumped"), 0);
}

TEST(ReviewFindings, ExpiredWritesDoNotPileUpOnALinkThatIsNeverSilent) {
  constexpr size_t kValueBytes = 8 * kMiB;
  constexpr size_t kWrites = 32;
  TestCluster cluster({.nodes = 2,
                       .node = {.tuning = {.queue_bytes = kMiB, .retire_patience = 1h},
                                .storage = {.large_value_bytes = kGiB}}});
  TestNode& follower = cluster.follower();
  cluster.RunFor(1s);
  cluster.Block(follower, cluster.leader());
  const Commit put = Write(OpKind::kPut, "k", std::string(kValueBytes, 'v'));
  for (size_t i = 0; i < kWrites; ++i) ASSERT_FALSE(follower.Submit(put).ok());
  cluster.Heal();
  cluster.RunFor(10s);
  const uint64_t late =
      cluster.times_reached("admission.deadline_passed") + cluster.times_reached("admission.full");
  EXPECT_LE(late * kValueBytes, kMaxPeerMessageBytes + kValueBytes);
  follower.Put("k", "v");
}

}  // namespace
}  // namespace varve::sim
