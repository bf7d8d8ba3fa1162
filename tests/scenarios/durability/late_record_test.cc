// A leader's record is on its way while another node stands, in a store that lets any create
// replace any object. Whatever lands first, an acknowledged write stays (L3, L6).
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

// The leader will get no later record in. The candidate is frozen and cut off, with its claim on
// its way, so only the store can tell it what becomes of the record. The parameter says whether the
// leader's clock stood still meanwhile, on a store like MinIO.
class LateRecord : public testing::TestWithParam<bool> {
 protected:
  static TestNode& Prepare(TestCluster& cluster) {
    cluster.store().conditions().replace_rate = 1;
    if (!GetParam()) return cluster.leader();
    for (TestNode& node : cluster.nodes()) {
      node.options().host_clock = node.options().trust_clock = false;
    }
    RestartAll(cluster);
    return cluster.leader();
  }

  LateRecord() {
    cluster.Put("before", "v");
    record.emplace(cluster.store(), Creates("log/", old, 1), Fate::kHold);
    claim.emplace(cluster.store(), Creates(ClaimName(id, number), next), Fate::kHold);
    write = old.SubmitAsync(Write(OpKind::kInsert, "lock", "old"));
    WaitUntilCaught(cluster, *record);
    slot = record->caught().front();
    next_records.emplace(cluster.store(), Creates("log/", old), Fate::kFail);
    if (GetParam()) old.FreezeWithClock();
    WaitUntilCaught(cluster, *claim);
    next.Freeze();
    next.Isolate();
  }

  void Land(SimStore::Trap& held) {
    held.Release();
    cluster.WaitUntil([&] { return cluster.store().Read(held.caught().front()).has_value(); },
                      "a create to land");
    cluster.RunFor(10ms);
  }

  void Acknowledge() {
    old.Thaw();
    Land(*record);
    ASSERT_EQ(Outcome(write->get()), "OK");
  }

  TestNode& FailOverBehindAFrozenNode() {
    TestNode& sleeper = cluster.AddNode({.may_lead = false, .watches_store = true});
    cluster.RunFor(200ms);
    sleeper.Freeze();
    old.Kill();
    Land(*claim);
    next.Thaw();
    cluster.Heal();
    cluster.Put("lock", "new");
    return sleeper;
  }

  // With no new root, the second start too must pass the slot. The oracle knows only the writes
  // that were acknowledged.
  void ExpectAfterRestarts(std::string_view value, bool acknowledged = true) {
    const SimStore::Trap roots(cluster.store(), {StoreOp::kCreate, "roots/"}, Fate::kFail);
    next_records.reset();
    cluster.Heal();
    for (int start = 0; start < 2; ++start) {
      RestartAll(cluster);
      for (TestNode& node : cluster.nodes()) EXPECT_EQ(node.Get("lock"), value);
      EXPECT_EQ(next.Get("before"), "v");
      if (acknowledged) cluster.ExpectMatchesOracle();
    }
  }

  TestCluster cluster{{.nodes = 2, .like_minio = GetParam()}};
  TestNode& old = Prepare(cluster);
  TestNode& next = cluster.follower();
  const ClusterId id = cluster.cluster_id();
  const int64_t number = EpochOf(old) + 1;
  std::optional<SimStore::Trap> record, claim, next_records;
  std::optional<Pending<Result<Receipt>>> write;
  std::string slot;
};

TEST_P(LateRecord, ThatWasAcknowledgedOutlivesItsLeader) {
  Acknowledge();
  old.Kill();
  Land(*claim);
  next.Thaw();
  cluster.RunFor(3s);

  EXPECT_EQ(next.Get("lock"), "old");
  EXPECT_EQ(Outcome(next.Submit(Write(OpKind::kInsert, "lock", "new"))), "CONFLICT");
  cluster.ExpectMatchesOracle();
  ExpectAfterRestarts("old");
}

TEST_P(LateRecord, IsReplayedByNodesThatStartAfterTheCandidateHasDiedToo) {
  Acknowledge();
  old.Kill();
  Land(*claim);
  next.Kill();

  ExpectAfterRestarts("old");
}

TEST_P(LateRecord, IsNotLostWhileTheStoreSaysThatItIsNotFound) {
  Acknowledge();
  old.Kill();
  cluster.store().SetUnreadable(slot, true);
  Land(*claim);
  next.Thaw();
  cluster.RunFor(8s);
  EXPECT_FALSE(next.view()->leading);
  cluster.store().SetUnreadable(slot, false);

  cluster.Heal();
  EXPECT_EQ(cluster.leader().Get("lock"), "old");
}

TEST_P(LateRecord, IsNotAcknowledgedByItsLeaderOnceTheClaimHasLanded) {
  Land(*claim);
  old.Thaw();
  Land(*record);
  cluster.RunFor(500ms);
  EXPECT_FALSE(write->ready());
  EXPECT_FALSE(old.view()->leading);
  old.Kill();
  next.Thaw();

  next.Put("lock", "new");
  cluster.ExpectMatchesOracle();
}

TEST_P(LateRecord, ThatLandsAfterTheSealIsNeitherAcknowledgedNorReplayed) {
  Land(*claim);
  next.Thaw();
  const SimStore::Trap roots(cluster.store(), {StoreOp::kCreate, "roots/"}, Fate::kFail);
  const Timestamp locked = next.Put("lock", "new");
  next.Kill();
  old.Thaw();
  Land(*record);

  EXPECT_NE(Outcome(write->get()), "OK");
  ExpectAfterRestarts("new");
  EXPECT_EQ(old.Get("lock", locked - 1us), kAbsent);
}

TEST_P(LateRecord, IsNotAcknowledgedWhileTheStoreCannotReadItsSuccessorsElection) {
  const SimStore::Trap roots(cluster.store(), {StoreOp::kCreate, "roots/"}, Fate::kFail);
  Land(*claim);
  next.Thaw();
  next.Put("lock", "new");
  const std::vector<std::string> names = cluster.store().Names("epochs/");
  for (const std::string& name : names) cluster.store().SetUnreadable(name, true);
  next_records.reset();
  old.Thaw();
  Land(*record);

  EXPECT_NE(Outcome(write->get()), "OK");
  EXPECT_FALSE(old.view()->leading);
  EXPECT_THAT(old.Get("lock"), testing::Not(testing::AnyOf("old", kAbsent)));
  EXPECT_NE(old.Get("lock", old.view()->applied_ts()), "old");
  for (const std::string& name : names) cluster.store().SetUnreadable(name, false);
  ExpectAfterRestarts("new");
}

TEST_P(LateRecord, ThatLandsBetweenTheSealAndTheStartIsLeftOut) {
  SimStore::Trap start(cluster.store(), Creates(StartName(id, number), next), Fate::kHold);
  Land(*claim);
  next.Thaw();
  WaitUntilCaught(cluster, start);
  old.Thaw();
  Land(*record);
  cluster.RunFor(100ms);
  Land(start);

  EXPECT_EQ(Outcome(next.Submit(Write(OpKind::kInsert, "lock", "new"))), "OK");
  cluster.Heal();
  EXPECT_NE(Outcome(write->get()), "OK");
  EXPECT_EQ(old.Get("lock"), "new");
  ExpectAfterRestarts("new");
}

TEST_P(LateRecord, ThatLandsAfterItsEpochWasCollectedIsNotAcknowledged) {
  Land(*claim);
  next.Thaw();
  cluster.Heal();
  old.Isolate();
  next.Put("lock", "new");
  CollectWithoutStragglers(cluster);
  old.Thaw();
  Land(*record);

  EXPECT_NE(Outcome(write->get()), "OK");
  EXPECT_EQ(next.Get("lock"), "new");
  CollectWithoutStragglers(cluster);
  EXPECT_FALSE(cluster.store().Read(slot));
}

// The first candidate sealed the log without the record, but its start lands too late. With latches
// that start had been chosen, and the second candidate writes it. With none it is passed over.
TEST_P(LateRecord, StaysAsASecondCandidateLeftItWhenTheFirstOnesStartLands) {
  const std::string lock(GetParam() ? kAbsent : "old");
  const SimStore::Trap roots(cluster.store(), {StoreOp::kCreate, "roots/"}, Fate::kFail);
  SimStore::Trap start(cluster.store(), Creates(StartName(id, number), next), Fate::kHold);
  old.Kill();
  Land(*claim);
  next.Thaw();
  WaitUntilCaught(cluster, start);
  Land(*record);
  TestNode& adopter = cluster.AddNode();
  ASSERT_EQ(cluster.leader().Get("lock"), lock);
  Land(start);
  cluster.RunFor(3s);

  EXPECT_TRUE(adopter.view()->leading);
  EXPECT_EQ(next.Get("lock"), lock);
  EXPECT_EQ(cluster.times_reached("epochs.start_passed_over") > 0, !GetParam());
  ExpectAfterRestarts(lock, /*acknowledged=*/false);
}

// Here the start lands just in time, though the second candidate had read the record.
TEST_P(LateRecord, IsLeftOutByASecondCandidateThatFindsTheFirstOnesStart) {
  SimStore::Trap start(cluster.store(), Creates(StartName(id, number), next), Fate::kHold);
  SimStore::Trap second(cluster.store(), {StoreOp::kCreate, ClaimName(id, number + 1)},
                        Fate::kHold);
  old.Kill();
  Land(*claim);
  next.Thaw();
  WaitUntilCaught(cluster, start);
  Land(*record);
  TestNode& other = cluster.AddNode();
  WaitUntilCaught(cluster, second);
  other.Freeze();
  Land(start);
  ASSERT_EQ(Outcome(next.Submit(Write(OpKind::kInsert, "lock", "new"))), "OK");
  next.Kill();
  Land(second);
  other.Thaw();

  EXPECT_EQ(cluster.leader().Get("lock"), "new");
  cluster.ExpectMatchesOracle();
}

TEST_P(LateRecord, ThatANodeWhichNeverLeadsHasShownIsNotLost) {
  old.Kill();
  Land(*record);
  TestNode& reader = cluster.AddNode({.may_lead = false});
  cluster.RunFor(5s);
  const Timestamp shown = reader.view()->applied_ts();
  ASSERT_EQ(reader.Get("lock", shown), "old");
  Land(*claim);
  next.Thaw();
  cluster.RunFor(5s);

  EXPECT_EQ(next.Get("lock", shown), "old");
  EXPECT_EQ(Outcome(next.Submit(Write(OpKind::kInsert, "lock", "new"))), "CONFLICT");
}

TEST_P(LateRecord, IsNotLostIfItsAdopterFoundTheStoreFull) {
  const SimStore::Trap roots(cluster.store(), {StoreOp::kCreate, "roots/"}, Fate::kFail);
  old.Kill();
  Land(*record);
  cluster.store().SetCapacity(0);
  TestNode& successor = cluster.AddNode();
  cluster.WaitUntil([&] { return cluster.times_reached("election.made_room") > 0; }, "a refusal");
  cluster.store().SetCapacity(UINT64_MAX);
  ASSERT_EQ(cluster.leader().Get("lock"), "old");
  successor.Put("after", "v");
  successor.Kill();
  Land(*claim);
  next.Thaw();
  cluster.RunFor(5s);

  EXPECT_EQ(next.Get("lock"), "old");
  EXPECT_EQ(next.Get("after"), "v");
}

TEST_P(LateRecord, DoesNotCutOffASuccessorThatWasElectedInAFullStore) {
  const SimStore::Trap roots(cluster.store(), {StoreOp::kCreate, "roots/"}, Fate::kFail);
  cluster.store().SetCapacity(cluster.store().UsedBytes());
  claim->Release();
  next.Thaw();
  cluster.WaitUntil([&] { return next.view()->leading; }, "the election");
  cluster.store().SetCapacity(UINT64_MAX);
  next.Put("lock", "new");
  next.Kill();
  next_records.reset();
  old.Thaw();
  Land(*record);
  cluster.RunFor(5s);

  EXPECT_EQ(old.Get("lock"), "new");
}

TEST_P(LateRecord, IsNotTakenForARollbackByANodeThatSleptThroughItAll) {
  TestNode& sleeper = FailOverBehindAFrozenNode();
  CollectWithoutStragglers(cluster);
  Land(*record);
  sleeper.Thaw();
  cluster.RunFor(5s);

  EXPECT_EQ(sleeper.Get("lock"), "new");
}

TEST_P(LateRecord, IsPassedOverWithoutAJumpByANodeThatSleptThroughTheFailover) {
  TestNode& sleeper = FailOverBehindAFrozenNode();
  cluster.Checkpoint();
  Land(*record);
  const SimStore::Trap jump(cluster.store(), {StoreOp::kGet, "manifests/", sleeper.name()},
                            Fate::kFail);
  sleeper.Thaw();
  cluster.RunFor(500ms);

  EXPECT_EQ(sleeper.Get("lock"), "new");
  EXPECT_EQ(cluster.times_reached("tailer.record_beyond_seal"), 1);
}

INSTANTIATE_TEST_SUITE_P(ClockStopped, LateRecord, testing::Bool());

TEST(LostClaim, IsNoticedByALeaderThatComesBackAfterItsLease) {
  TestCluster cluster({.nodes = 2});
  TestNode& old = cluster.leader();
  TestNode& next = cluster.follower();
  const std::string claim = ClaimName(cluster.cluster_id(), EpochOf(old) + 1);
  cluster.Put("before", "v");
  old.Freeze();
  cluster.Put("lock", "new");
  cluster.store().Remove(claim);
  old.Thaw();
  cluster.RunFor(1s);
  EXPECT_FALSE(old.view()->leading);
  EXPECT_NE(old.Get("lock"), kAbsent);
  EXPECT_NE(Outcome(old.Submit(Write(OpKind::kInsert, "lock", "old"))), "OK");
  cluster.RunFor(2min);
  EXPECT_EQ(old.Get("lock"), "new");
  EXPECT_EQ(next.Get("lock"), "new");
}

}  // namespace
}  // namespace varve::sim
