// A store that, for a moment, lets a candidate's fence replace a record (L12).
#include <gtest/gtest-spi.h>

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

  // With no new checkpoint, the second start too must pass the slot.
  void ExpectAfterRestarts(std::string_view value) {
    const SimStore::Trap roots(cluster.store(), {StoreOp::kCreate, "roots/"}, Fate::kFail);
    next_record.reset();
    cluster.Heal();
    for (int start = 0; start < 2; ++start) {
      RestartAll(cluster);
      EXPECT_EQ(next.Get("lock"), value);
      cluster.ExpectMatchesOracle();
    }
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

  ExpectAfterRestarts("old");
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
  // Whatever the candidate writes after its fence.
  SimStore::Trap next_create(cluster.store(), Creates("log/", next), Fate::kHold);
  const SimStore::Trap deletes(cluster.store(), {StoreOp::kDelete, "log/"}, Fate::kFail);
  record->Release();
  WaitUntilCaught(cluster, twin);
  LetTheFenceReplaceIt();
  next.Thaw();
  WaitUntilCaught(cluster, next_create);
  twin.Release();
  ASSERT_EQ(Outcome(write->get()), "OK");
  old.Kill();
  next_create.Release();
  cluster.RunFor(3s);

  EXPECT_EQ(next.Get("lock"), "old");
  ExpectAfterRestarts("old");
}

TEST_F(OverwrittenRecord, LosesToAFenceThatHasItsTwinFirst) {
  SimStore::Trap twin(cluster.store(), Creates(TwinName(slot), old), Fate::kHold);
  const SimStore::Trap roots(cluster.store(), {StoreOp::kCreate, "roots/"}, Fate::kFail);
  record->Release();
  WaitUntilCaught(cluster, twin);
  LetTheFenceReplaceIt();
  next.Thaw();
  next.Put("lock", "new");
  next.Kill();
  twin.Release();
  cluster.RunFor(100ms);

  ExpectAfterRestarts("new");
  EXPECT_NE(Outcome(write->get()), "OK");
}

TEST_F(OverwrittenRecord, ThatASuccessorAdoptedIsNotLost) {
  const SimStore::Trap twin(cluster.store(), Creates(TwinName(slot), old, 1), Fate::kHold);
  record->Release();
  WaitUntilCaught(cluster, twin);
  old.Kill();
  const SimStore::Trap roots(cluster.store(), {StoreOp::kCreate, "roots/"}, Fate::kFail);
  cluster.AddNode();
  TestNode& successor = cluster.leader();
  ASSERT_EQ(successor.Get("lock"), "old");
  LetTheFenceReplaceIt();
  next.Thaw();
  cluster.RunFor(3s);

  EXPECT_TRUE(successor.view()->leading);
  EXPECT_EQ(next.Get("lock"), "old");
  cluster.Heal();
  RestartAll(cluster);
  EXPECT_EQ(next.Get("lock"), "old");
}

// The adopter applies the record, and so answers any write of its own in it, once its fence is in.
TEST_F(OverwrittenRecord, IsNotLostIfItsAdoptersFenceLandsAfterTheOther) {
  const SimStore::Trap twin(cluster.store(), Creates(TwinName(slot), old), Fate::kHold);
  record->Release();
  WaitUntilCaught(cluster, twin);
  old.Kill();
  const LogPosition position = *ParseRecordName(slot);
  SimStore::Trap adopting(
      cluster.store(), {StoreOp::kCreate, RecordName({position.epoch, position.slot + 1}), "", 1},
      Fate::kHold);
  TestNode& adopter = cluster.AddNode();
  WaitUntilCaught(cluster, adopting);
  adopter.Freeze();
  LetTheFenceReplaceIt();
  next.Thaw();
  cluster.RunFor(5s);
  adopting.Release();
  adopter.Thaw();
  cluster.Heal();
  cluster.CatchUp();

  EXPECT_EQ(adopter.Get("lock"), "old");
  EXPECT_EQ(next.Get("lock"), "old");
}

TEST_F(OverwrittenRecord, ThatANodeWhichNeverLeadsHasShownIsNotLost) {
  const SimStore::Trap twin(cluster.store(), Creates(TwinName(slot), old), Fate::kHold);
  record->Release();
  WaitUntilCaught(cluster, twin);
  old.Kill();
  TestNode& reader = cluster.AddNode({.may_lead = false});
  cluster.RunFor(5s);
  const Timestamp shown = reader.view()->applied_ts();
  ASSERT_EQ(reader.Get("lock", shown), "old");
  LetTheFenceReplaceIt();
  next.Thaw();
  cluster.RunFor(5s);

  EXPECT_EQ(next.Get("lock", shown), "old");
  EXPECT_EQ(Outcome(next.Submit(Write(OpKind::kInsert, "lock", "new"))), "CONFLICT");
}

TEST_F(OverwrittenRecord, OpenBugIsLostIfTheStoreLetsItsTwinBeReplacedToo) {
  SimStore::Trap twin(cluster.store(), Creates(TwinName(slot), old), Fate::kHold);
  SimStore::Trap other_twin(cluster.store(), Creates(TwinName(slot), next), Fate::kHold);
  record->Release();
  WaitUntilCaught(cluster, twin);
  LetTheFenceReplaceIt();
  next.Thaw();
  WaitUntilCaught(cluster, other_twin);
  twin.Release();
  ASSERT_EQ(Outcome(write->get()), "OK");
  old.Kill();
  cluster.store().Remove(TwinName(slot));
  other_twin.Release();
  cluster.RunFor(3s);

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(next.Get("lock"), "old"), kAbsent);
}

TEST_F(OverwrittenRecord, OpenBugCutsOffASuccessorIfItsLateTwinReplacesTheFences) {
  SimStore::Trap twin(cluster.store(), Creates(TwinName(slot), old), Fate::kHold);
  const SimStore::Trap roots(cluster.store(), {StoreOp::kCreate, "roots/"}, Fate::kFail);
  record->Release();
  WaitUntilCaught(cluster, twin);
  old.Kill();
  LetTheFenceReplaceIt();
  next.Thaw();
  next.Put("lock", "new");
  next.Kill();
  cluster.store().LetReplace(TwinName(slot));
  twin.Release();
  cluster.RunFor(100ms);
  next.Restart();
  cluster.RunFor(5s);

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(next.Get("lock"), "new"), "CORRUPT");
}

// Here the record is the late one, and its leader finds it in both the slot and the twin.
TEST_F(OverwrittenRecord, OpenBugIsLostIfItReplacedAFenceWhoseTwinLandsLast) {
  SimStore::Trap other_twin(cluster.store(), Creates(TwinName(slot), next), Fate::kHold);
  fence->Release();
  next.Thaw();
  WaitUntilCaught(cluster, other_twin);
  cluster.store().LetReplace(slot);
  record->Release();
  ASSERT_EQ(Outcome(write->get()), "OK");
  old.Kill();
  cluster.store().LetReplace(TwinName(slot));
  other_twin.Release();
  cluster.RunFor(3s);

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(next.Get("lock"), "old"), kAbsent);
}

TEST_F(OverwrittenRecord, IsNotLostIfItsAdopterFoundTheStoreFull) {
  const SimStore::Trap twin(cluster.store(), Creates(TwinName(slot), old), Fate::kHold);
  const SimStore::Trap roots(cluster.store(), {StoreOp::kCreate, "roots/"}, Fate::kFail);
  record->Release();
  WaitUntilCaught(cluster, twin);
  old.Kill();
  cluster.store().SetCapacity(0);
  TestNode& successor = cluster.AddNode();
  cluster.WaitUntil([&] { return cluster.times_reached("election.made_room") > 0; }, "a refusal");
  cluster.store().SetCapacity(UINT64_MAX);
  ASSERT_EQ(cluster.leader().Get("lock"), "old");
  successor.Put("after", "v");
  successor.Kill();
  LetTheFenceReplaceIt();
  next.Thaw();
  cluster.RunFor(5s);

  EXPECT_EQ(next.Get("lock"), "old");
  EXPECT_EQ(next.Get("after"), "v");
}

// Two twins differ only after a failure, so replacing a twin alone changes nothing.
TEST(LateTwin, ThatReplacesAnotherLosesNothingIfTheSlotWasHonoured) {
  TestCluster cluster({.nodes = 2});
  cluster.store().conditions().may_misplace = true;
  TestNode& old = cluster.leader();
  TestNode& next = cluster.follower();
  const SimStore::Trap roots(cluster.store(), {StoreOp::kCreate, "roots/"}, Fate::kFail);
  SimStore::Trap late(cluster.store(), Creates("log/", old), Fate::kHold);
  WaitUntilCaught(cluster, late);
  old.Kill();
  next.Put("k", "acknowledged");
  next.Kill();
  for (const std::string& name : late.caught()) {
    if (ParseTwinName(name)) cluster.store().Remove(name);
  }
  late.Release();
  cluster.RunFor(100ms);
  next.Restart();
  EXPECT_EQ(next.Get("k"), "acknowledged");
}

TEST_F(OverwrittenRecord, DoesNotCutOffASuccessorThatWasElectedInAFullStore) {
  SimStore::Trap twin(cluster.store(), Creates(TwinName(slot), old), Fate::kHold);
  const SimStore::Trap roots(cluster.store(), {StoreOp::kCreate, "roots/"}, Fate::kFail);
  record->Release();
  WaitUntilCaught(cluster, twin);
  LetTheFenceReplaceIt();
  cluster.store().SetCapacity(cluster.store().UsedBytes());
  next.Thaw();
  cluster.WaitUntil([&] { return next.view()->leading; }, "the election");
  cluster.store().SetCapacity(UINT64_MAX);
  next.Put("lock", "new");
  next.Kill();
  twin.Release();
  cluster.RunFor(5s);

  EXPECT_EQ(old.Get("lock"), "new");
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
