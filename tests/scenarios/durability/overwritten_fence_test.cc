// A store that, for a moment, lets a create replace the fence that ended an epoch.
#include "log/twin.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

std::string LogOfEpoch(int64_t number) { return fmt::format("log/{:016x}-", number); }

std::string FenceOfEpoch(TestCluster& cluster, int64_t number) {
  std::vector<std::string> names = cluster.store().Names(LogOfEpoch(number));
  std::erase_if(names, [](const std::string& name) { return !ParseRecordName(name); });
  return names.back();
}

// L8 and L10 must do alone if a twin is gone too.
void LoseFenceAndTwin(TestCluster& cluster, int64_t number) {
  const std::string fence = FenceOfEpoch(cluster, number);
  cluster.store().Remove(fence);
  cluster.store().Remove(TwinName(fence));
}

// To the deposed leader, a store that cannot read the fence is the same as one that has none.
TEST(OverwrittenFence, IsAvoidedByALeaderThatComesBackAfterItsLease) {
  TestCluster cluster({.nodes = 2});
  TestNode& old = cluster.leader();
  const int64_t epoch = EpochOf(old);
  cluster.Put("before", "v");
  old.Freeze();
  cluster.Put("lock", "new");
  const std::string fence = FenceOfEpoch(cluster, epoch);
  const Bytes object = *cluster.store().Read(fence);
  cluster.store().Remove(fence);
  old.Thaw();
  cluster.RunFor(1s);

  EXPECT_FALSE(old.view()->leading);
  ASSERT_FALSE(cluster.store().Read(fence));
  cluster.store().Write(fence, object);
  cluster.CatchUp();
  cluster.ExpectMatchesOracle();
}

TEST(OverwrittenFence, ByACreateThatWasUnderWayIsNeitherAcknowledgedNorReplayed) {
  TestCluster cluster({.nodes = 2});
  TestNode& old = cluster.leader();
  TestNode& next = cluster.follower();
  const int64_t epoch = EpochOf(old);
  cluster.Put("before", "v");
  SimStore::Trap roots(cluster.store(), Creates("roots/", next), Fate::kHold);
  SimStore::Trap creates(cluster.store(), Creates("log/", old), Fate::kHold);
  auto lock = old.SubmitAsync(Write(OpKind::kInsert, "lock", "old"));
  cluster.WaitUntil([&] { return EpochOf(next) > epoch; }, "a failover");
  const Timestamp locked = next.Put("lock", "new");
  LoseFenceAndTwin(cluster, epoch);
  creates.Release();

  EXPECT_NE(Outcome(lock.get()), "OK");
  cluster.RunFor(5s);
  EXPECT_FALSE(old.view()->leading);
  EXPECT_EQ(old.Get("lock"), "CORRUPT");
  EXPECT_THAT(old.Get("lock", locked), testing::AnyOf("CORRUPT", "LAGGING"));
  EXPECT_THAT(old.Get("lock", old.view()->applied_ts()), testing::AnyOf(kAbsent, "CORRUPT"));

  // The successor's first checkpoint makes the fence needless.
  roots.Release();
  cluster.WaitUntil([&] { return EpochOf(old) > epoch; }, "a jump");
  cluster.CatchUp();
  cluster.ExpectMatchesOracle();
}

TEST(OverwrittenFence, BeforeItsWinnersFirstRecordLetsOnlyOneNodeAcknowledge) {
  TestCluster cluster({.nodes = 2});
  TestNode& old = cluster.leader();
  TestNode& next = cluster.follower();
  const int64_t epoch = EpochOf(old);
  cluster.Put("before", "v");
  SimStore::Trap old_records(cluster.store(), Creates(LogOfEpoch(epoch), old), Fate::kHold);
  SimStore::Trap next_records(cluster.store(), Creates(LogOfEpoch(epoch + 1), next), Fate::kHold);
  auto first = old.SubmitAsync(Write(OpKind::kInsert, "lock", "old"));
  WaitUntilCaught(cluster, next_records);

  LoseFenceAndTwin(cluster, epoch);
  old_records.Release();
  EXPECT_EQ(Outcome(first.get()), "OK");
  next_records.Release();
  EXPECT_NE(Outcome(next.Submit(Write(OpKind::kInsert, "lock", "new"))), "OK");

  // The loser has taken its record back, and rejoins at the next checkpoint.
  cluster.WaitUntil([&] { return old.Submit(Increment("after")).ok(); }, "a write");
  cluster.Cycle();
  cluster.CatchUp();
  EXPECT_EQ(next.Get("lock"), "old");
  cluster.ExpectMatchesOracle();
}

TEST(OverwrittenFence, ByAnotherCandidatesLetsOnlyOneNodeAcknowledge) {
  TestCluster cluster({.nodes = 3});
  const int64_t epoch = EpochOf(cluster.leader());
  TestNode& quick = cluster.follower(0);
  TestNode& slow = cluster.follower(1);
  cluster.Put("before", "v");
  SimStore::Trap quick_fence(cluster.store(), Creates(LogOfEpoch(epoch), quick), Fate::kHold);
  SimStore::Trap slow_fence(cluster.store(), Creates(LogOfEpoch(epoch), slow), Fate::kHold);
  cluster.leader().Kill();
  WaitUntilCaught(cluster, quick_fence);
  WaitUntilCaught(cluster, slow_fence);
  SimStore::Trap roots(cluster.store(), Creates("roots/", quick), Fate::kHold);
  quick_fence.Release();
  quick.Put("lock", "quick");

  LoseFenceAndTwin(cluster, epoch);
  slow_fence.Release();
  EXPECT_NE(Outcome(slow.Submit(Write(OpKind::kInsert, "lock", "slow"))), "OK");

  roots.Release();
  cluster.CatchUp();
  EXPECT_EQ(slow.Get("lock"), "quick");
  cluster.ExpectMatchesOracle();
}

// The loser is the old leader's record, or the fence of a second candidate.
class FenceWithATwin : public testing::TestWithParam<bool> {};

TEST_P(FenceWithATwin, IsFollowedByNodesThatStartAfterItWasReplaced) {
  TestCluster cluster({.nodes = 3});
  TestNode& old = cluster.leader();
  TestNode& quick = cluster.follower(0);
  TestNode& slow = cluster.follower(1);
  const int64_t epoch = EpochOf(old);
  cluster.Put("before", "v");
  const SimStore::Trap roots(cluster.store(), {StoreOp::kCreate, "roots/"}, Fate::kFail);
  SimStore::Trap record(cluster.store(), Creates(LogOfEpoch(epoch), old, 1), Fate::kHold);
  WaitUntilCaught(cluster, record);
  const std::string slot = record.caught().front();
  SimStore::Trap quick_fence(cluster.store(), Creates(slot, quick), Fate::kHold);
  SimStore::Trap slow_fence(cluster.store(), Creates(slot, slow), Fate::kHold);
  WaitUntilCaught(cluster, quick_fence);
  WaitUntilCaught(cluster, slow_fence);
  old.Kill();
  slow.Kill();
  quick_fence.Release();
  quick.Put("lock", "quick");
  quick.Kill();

  cluster.store().Remove(slot);
  (GetParam() ? record : slow_fence).Release();
  cluster.WaitUntil([&] { return cluster.store().Read(slot).has_value(); }, "the late create");
  RestartAll(cluster);
  EXPECT_EQ(slow.Get("lock"), "quick");
  cluster.ExpectMatchesOracle();
}

INSTANTIATE_TEST_SUITE_P(All, FenceWithATwin, testing::Bool());

// A node sleeps through a failover, after which the dead leader's last record replaces the fence.
class FenceUnderALateRecord : public testing::Test {
 protected:
  FenceUnderALateRecord() {
    const int64_t epoch = EpochOf(old);
    cluster.Put("before", "v");
    cluster.CatchUp();
    SimStore::Trap record(cluster.store(), Creates(LogOfEpoch(epoch), old, 1), Fate::kHold);
    WaitUntilCaught(cluster, record);
    const std::string slot = record.caught().front();
    sleeper.Freeze();
    old.Kill();
    cluster.Put("lock", "new");
    cluster.Checkpoint();
    cluster.store().Remove(slot);
    record.Release();
    cluster.WaitUntil([&] { return cluster.store().Read(slot).has_value(); }, "the late create");
  }

  TestCluster cluster{{.nodes = 2}};
  TestNode& old = cluster.leader();
  TestNode& sleeper = cluster.AddNode({.may_lead = false, .watches_store = true});
};

TEST_F(FenceUnderALateRecord, IsFoundByANodeThatHasReadTheRecord) {
  // A jump to the new checkpoint would hide the error.
  const SimStore::Trap jump(cluster.store(), {StoreOp::kGet, "manifests/", sleeper.name()},
                            Fate::kFail);
  sleeper.Thaw();
  cluster.RunFor(500ms);
  EXPECT_EQ(sleeper.Get("lock"), "new");
}

TEST_F(FenceUnderALateRecord, IsNotTakenForARollbackOnceTheEpochIsCollected) {
  CollectWithoutStragglers(cluster);
  EXPECT_EQ(cluster.store().Names(LogOfEpoch(EpochOf(sleeper))).size(), 1);
  sleeper.Thaw();
  cluster.RunFor(5s);
  EXPECT_EQ(sleeper.Get("lock"), "new");
}

TEST_F(FenceUnderALateRecord, IsNotTakenForARollbackIfALostElectionsFenceLiesBelow) {
  const Epoch epoch = sleeper.view()->leadership->epoch;
  const Slot slot = ParseRecordName(FenceOfEpoch(cluster, epoch.number))->slot - 2;
  CollectWithoutStragglers(cluster);
  const Record late{.position = {epoch, slot},
                    .confirmed = slot - 1,
                    .body = Fence{{Epoch{epoch.number + 1, 1}, "loser"}}};
  ASSERT_FALSE(cluster.store().Read(RecordName(late.position)));
  cluster.store().Write(RecordName(late.position), SealRecord(cluster.cluster_id(), late));
  CollectWithoutStragglers(cluster);
  EXPECT_EQ(cluster.store().Names(LogOfEpoch(epoch.number)).size(), 2);
  sleeper.Thaw();
  cluster.RunFor(5s);
  EXPECT_EQ(sleeper.Get("lock"), "new");
}

}  // namespace
}  // namespace varve::sim
