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

}  // namespace
}  // namespace varve::sim
