// A store that, for a moment, lets a candidate's fence replace a record (L12).
#include "log/twin.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

// The leader's record and a candidate's fence are both on their way to one slot. The candidate is
// frozen and cut off, so only the store can tell it what becomes of the record.
class OverwrittenRecord : public testing::Test {
 protected:
  OverwrittenRecord() {
    cluster.Put("before", "v");
    const std::string log = fmt::format("log/{:016x}-", EpochOf(old));
    record.emplace(cluster.store(), Creates(log, old, 1), Fate::kHold);
    fence.emplace(cluster.store(), Creates(log, next, 1), Fate::kHold);
    write = old.SubmitAsync(Write(OpKind::kInsert, "lock", "old"));
    WaitUntilCaught(cluster, *fence);
    slot = fence->caught().front();
    const LogPosition position = *ParseRecordName(slot);
    next_record.emplace(cluster.store(),
                        Creates(RecordName({position.epoch, position.slot + 1}), old), Fate::kFail);
    next.Freeze();
    next.Isolate();
  }

  // To a create, a store that cannot read the record is the same as one that has none.
  void LetTheFenceReplaceIt() {
    cluster.store().Remove(slot);
    fence->Release();
    cluster.WaitUntil([&] { return cluster.store().Read(slot).has_value(); }, "the fence");
  }

  TestCluster cluster{{.nodes = 2}};
  TestNode& old = cluster.leader();
  TestNode& next = cluster.follower();
  std::optional<SimStore::Trap> record, fence, next_record;
  std::optional<Pending<Result<Receipt>>> write;
  std::string slot;
};

TEST_F(OverwrittenRecord, OfADeadLeaderIsNotLost) {
  record->Release();
  ASSERT_EQ(Outcome(write->get()), "OK");
  old.Kill();
  LetTheFenceReplaceIt();
  next.Thaw();
  cluster.RunFor(5s);

  EXPECT_EQ(next.Get("lock"), "old");
  EXPECT_EQ(Outcome(next.Submit(Write(OpKind::kInsert, "lock", "new"))), "CONFLICT");
  cluster.ExpectMatchesOracle();
}

TEST_F(OverwrittenRecord, IsReplayedByNodesThatStartAfterwards) {
  record->Release();
  ASSERT_EQ(Outcome(write->get()), "OK");
  old.Kill();
  LetTheFenceReplaceIt();
  next.Kill();
  cluster.Heal();

  // With no new checkpoint, the second start too must pass the slot.
  const SimStore::Trap roots(cluster.store(), {StoreOp::kCreate, "roots/"}, Fate::kFail);
  for (int start = 0; start < 2; ++start) {
    RestartAll(cluster);
    EXPECT_EQ(next.Get("lock"), "old");
    cluster.ExpectMatchesOracle();
  }
}

TEST_F(OverwrittenRecord, IsNotAcknowledgedWithoutItsTwin) {
  const SimStore::Trap twin(cluster.store(), Creates(TwinName(slot), old), Fate::kFail);
  record->Release();
  WaitUntilCaught(cluster, twin);
  cluster.RunFor(500ms);
  EXPECT_FALSE(write->ready());
  old.Kill();
  LetTheFenceReplaceIt();
  next.Thaw();

  next.Put("lock", "new");
  cluster.ExpectMatchesOracle();
}

TEST_F(OverwrittenRecord, IsNotLostIfItsTwinLandsAfterTheCandidateHasLooked) {
  SimStore::Trap twin(cluster.store(), Creates(TwinName(slot), old), Fate::kHold);
  SimStore::Trap first_record(
      cluster.store(), Creates(fmt::format("log/{:016x}-", EpochOf(old) + 1), next), Fate::kHold);
  record->Release();
  WaitUntilCaught(cluster, twin);
  LetTheFenceReplaceIt();
  next.Thaw();
  WaitUntilCaught(cluster, first_record);
  twin.Release();
  ASSERT_EQ(Outcome(write->get()), "OK");
  old.Kill();
  first_record.Release();
  cluster.RunFor(2s);
  EXPECT_EQ(next.Get("lock"), "CORRUPT");

  cluster.Heal();
  next.Restart();
  EXPECT_EQ(cluster.leader().Get("lock"), "old");
  cluster.ExpectMatchesOracle();
}

// Only a leader writes twins, so here the store destroys the one copy.
TEST_F(OverwrittenRecord, ThatASuccessorAdoptedWithNoTwinIsMissedUntilItsCheckpoint) {
  const SimStore::Trap twin(cluster.store(), Creates(TwinName(slot), old), Fate::kFail);
  record->Release();
  WaitUntilCaught(cluster, twin);
  old.Kill();
  SimStore::Trap roots(cluster.store(), {StoreOp::kCreate, "roots/"}, Fate::kHold);
  TestNode& successor = cluster.AddNode();
  ASSERT_EQ(cluster.leader().Get("lock"), "old");
  LetTheFenceReplaceIt();
  next.Thaw();
  cluster.RunFor(3s);
  EXPECT_EQ(next.Get("lock"), "CORRUPT");

  roots.Release();
  cluster.Heal();
  cluster.CatchUp();
  EXPECT_EQ(next.Get("lock"), "old");
  EXPECT_TRUE(successor.view()->leading);
}

TEST_F(OverwrittenRecord, HasItsTwinCollected) {
  next_record.reset();
  record->Release();
  ASSERT_EQ(Outcome(write->get()), "OK");
  ASSERT_TRUE(cluster.store().Read(TwinName(slot)));
  CollectWithoutStragglers(cluster);
  WaitUntilCollected(cluster, TwinName(slot));
}

}  // namespace
}  // namespace varve::sim
