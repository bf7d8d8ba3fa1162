// What followers are pushed while a durable panel confirms batches ahead of their records.
#include "tests/scenarios/deputies/durable_stories.h"

namespace varve::sim {
namespace {

using HeldPushes = DurableTest;

TEST_F(HeldPushes, AnAbridgedRecordMovesTheSlotAndCommitsItsCheckpoint) {
  cluster_.store().SetCutOff(other().name(), true);
  for (int i = 0; i < 100; ++i) other().Put(Shipment(i), "loaded");
  const CheckpointId before = leader().view()->committed_checkpoint.id;
  ASSERT_EQ(Outcome(leader().Submit(CutNow{})), "OK");
  cluster_.WaitUntil([&] { return leader().view()->committed_checkpoint.id > before; },
                     "a checkpoint");
  cluster_.RunFor(10ms);
  EXPECT_GT(cluster_.times_reached("downstream.record_abridged"), 0);
  EXPECT_EQ(other().view()->last_batch.slot, leader().view()->last_batch.slot);
  EXPECT_EQ(other().view()->committed_checkpoint, leader().view()->committed_checkpoint);
  cluster_.Heal();
  cluster_.ExpectMatchesOracle();
}

TEST(HeldBacklog, ThatIsLargerThanALinksQueueReachesANewLink) {
  NodeOptions node{.has_seat_log = true, .trust_clock = false};
  node.tuning.backlog_bytes = node.tuning.queue_bytes = 4 * kKiB;
  TestCluster cluster(
      {.nodes = 3, .settings = {.deputies = 1, .durability = Durability::kDeputies}, .node = node});
  cluster.network().conditions().socket_bytes = 4 * kKiB;
  cluster.Put("k", "old");
  cluster.RunFor(3s);
  TestNode& leader = cluster.leader();
  TestNode& follower = *std::ranges::find_if(cluster.nodes(), [&](const TestNode& each) {
    return std::ranges::count(leader.view()->panel->seats, each.name(), &Panel::Seat::name) == 0;
  });
  cluster.store().SetStalled(true);
  for (int i = 0; i < 100; ++i) leader.Put("k", std::string(1000, 'v'));
  cluster.network().BreakLinks(follower.name());
  leader.Put("k", "new");
  EXPECT_EQ(follower.Get("k"), "new");
  EXPECT_EQ(Outcome(follower.Submit(Write(OpKind::kPut, "k", "newer"))), "OK");
}

}  // namespace
}  // namespace varve::sim
