// How a durable panel confirms writes ahead of the store, and when it leaves that to the store
// (H1 to H5).
#include <gtest/gtest-spi.h>

#include "cluster/replica/proofs.h"
#include "log/deputation.h"
#include "tests/scenarios/deputies/durable_stories.h"

namespace varve::sim {
namespace {

using Holding = DurableTest;

TEST_F(Holding, AWriteWaitsForNoStoreAndIsSeenEverywhere) {
  for (TestNode& writer : cluster_.nodes()) {
    EXPECT_LT(TimeToWrite(writer, writer.name()), kStoreTime / 2);
    for (TestNode& reader : cluster_.nodes()) {
      EXPECT_LT(TimeToRead(reader, writer.name()), kStoreTime / 4);
    }
  }
}

TEST_F(Holding, TheStoreGetsManyBatchesInEachRecord) {
  const size_t before = cluster_.store().Names("log/").size();
  int writes = 0;
  for (const WorldTime end = cluster_.world().now() + 1s; cluster_.world().now() < end; ++writes) {
    other().Put(Shipment(writes), "loaded");
  }
  EXPECT_GT(writes, 200);
  EXPECT_LE(cluster_.store().Names("log/").size() - before, 11);
  cluster_.RunFor(1s);
  other().Restart();
  cluster_.ExpectMatchesOracle();
}

TEST_F(Holding, WritesOutlastAStallOfTheStoreWithCutsInIt) {
  const int64_t epoch = EpochOf(leader());
  cluster_.store().SetStalled(true);
  for (int i = 0; i < 100; ++i) {
    if (i % 40 == 0) ASSERT_EQ(Outcome(leader().Submit(CutNow{})), "OK");
    EXPECT_LT(TimeToWrite(cluster_.nodes()[i % 5], std::to_string(i)), kStoreTime / 2);
    EXPECT_EQ(other().Get("k"), std::to_string(i));
    cluster_.RunFor(250ms);
  }
  cluster_.store().SetStalled(false);
  cluster_.Cycle();
  EXPECT_EQ(EpochOf(cluster_.leader()), epoch);
  other().Restart();
  cluster_.ExpectMatchesOracle();
}

TEST_F(Holding, WritesInAStallDoNotWaitForTheReserveToGrow) {
  cluster_.store().SetStalled(true);
  cluster_.RunFor(2s);
  for (size_t bytes = 0; bytes < 4 * Tuning().reserve_bytes; bytes += 100 * 3 * kKiB) {
    Commit commit;
    for (int row = 0; row < 100; ++row) {
      commit.ops.push_back({OpKind::kPut, Shipment(row), Bytes(std::string(3 * kKiB, 'v'))});
    }
    ASSERT_EQ(Outcome(leader().Submit(commit)), "OK");
  }
}

TEST_F(Holding, APanelStopsOnceItHasNotFoundTheGateOpenForLong) {
  cluster_.store().SetStalled(true);
  cluster_.RunFor(kLongestVouching);
  EXPECT_NE(Outcome(leader().Submit(Write(OpKind::kPut, "k", "new"))), "OK");
}

TEST_F(Holding, ALeaderWhoseRecordsHangIsReplacedThoughItsLooksSucceed) {
  const SimStore::Trap hang(cluster_.store(), Creates("log/", leader()), Fate::kHold);
  const int64_t epoch = EpochOf(leader());
  other().Put("k", "new");
  cluster_.WaitUntil([&] { return EpochOf(other()) > epoch; }, "a new leader", 3s);
}

class EachSeat : public DurableTest, public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(Holding, EachSeat, testing::Values(0, 1, 2));

TEST_P(EachSeat, MustSyncAWriteThatTheStoreLacks) {
  TestNode* const seat = seated_.at(GetParam());
  SimStore::Trap hang(cluster_.store(), Creates("log/", leader()), Fate::kHold);
  cluster_.RunFor(300ms);
  seat->seat_drive().conditions().failing = true;
  auto write = other().SubmitAsync(Write(OpKind::kPut, "k", "new"));
  cluster_.RunFor(200ms);
  EXPECT_FALSE(write.ready());
  hang.Release();
  EXPECT_EQ(Outcome(write.get()), "OK");
}

TEST_F(Holding, TheStoreConfirmsUntilALostSeatHasBeenFilled) {
  deputy(1).Freeze();
  EXPECT_THAT(TimeToWrite(other()),
              testing::AllOf(testing::Ge(2 * kStoreTime), testing::Lt(4 * kStoreTime)));
  AwaitDurablePanel();
  EXPECT_LT(TimeToWrite(deputy(0)), kStoreTime / 2);
}

TEST_F(Holding, AFollowerWhoseDiskFailsGivesWayToOneThatKeepsALog) {
  TestNode& failed = deputy(0);
  failed.seat_drive().conditions().failing = true;
  other().Put("k", "new");
  cluster_.RunFor(1s);
  AwaitDurablePanel();
  EXPECT_THAT(others_, testing::Contains(&failed));
  EXPECT_LT(TimeToWrite(other()), kStoreTime / 2);
}

TEST_F(Holding, OpenBugKeepsALeaderWhoseDiskHasFailed) {
  leader().seat_drive().conditions().failing = true;
  other().Put("k", "new");
  cluster_.RunFor(30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(TimeToWrite(other()), kStoreTime / 2), "TimeToWrite");
}

TEST_F(Holding, OpenBugKeepsASeatWhoseDiskIsSlow) {
  deputy(0).seat_drive().conditions().most_latency = 400ms;
  WorldTime longest{};
  for (int i = 0; i < 1'000; ++i) TimeToWrite(other());
  for (int i = 0; i < 10; ++i) longest = std::max(longest, TimeToWrite(other()));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(longest, kStoreTime / 2), "longest");
}

TEST_F(Holding, WithTooFewLogsTheStoreConfirmsAndDeputiesStillVouch) {
  for (TestNode* node : {&other(0), &other(1), &deputy(0)}) {
    node->options().has_seat_log = false;
    node->Restart();
  }
  cluster_.RunFor(5s);
  AwaitPanel();
  EXPECT_FALSE(leader().view()->panel->durable);
  EXPECT_GE(TimeToWrite(other()), 2 * kStoreTime);
  EXPECT_LT(TimeToRead(other(), "new"), kStoreTime / 4);

  other().options().has_seat_log = true;
  other().Restart();
  AwaitDurablePanel();
}

TEST_F(Holding, TheSettingTakesEffectBeforeItIsAcknowledged) {
  SetDurability(Durability::kStore);
  EXPECT_GE(TimeToWrite(other()), 2 * kStoreTime);
  cluster_.WaitUntil([&] { return !leader().view()->panel->durable; }, "a plain panel", 1s);
  SetDurability(Durability::kDeputies);
  AwaitDurablePanel();
  EXPECT_LT(TimeToWrite(other()), kStoreTime / 2);
}

TEST(Proofs, WaitForTheBatchesThatNoRecordHoldsYet) {
  Proofs proofs(2);
  proofs.Add({.moment = Instant{}, .slot = {3}, .ts = {100}});
  Freshness freshness;
  EXPECT_FALSE(proofs.Credit({3}, {99}, freshness));
  EXPECT_TRUE(proofs.Credit({3}, {100}, freshness));
}

TEST_F(Holding, TheEndOfTheLogInTheStoreProvesNothing) {
  const SimStore::Trap no_election(cluster_.store(), {StoreOp::kCreate, "epochs/"}, Fate::kHold);
  const SimStore::Trap hang(cluster_.store(), Creates("log/", leader()), Fate::kHold);
  cluster_.RunFor(300ms);
  other().Isolate();
  cluster_.RunFor(10ms);
  const Instant before = other().view()->freshness.complete_at;
  leader().Put("k", "new");
  cluster_.RunFor(6s);
  EXPECT_EQ(other().view()->freshness.complete_at, before);
  EXPECT_EQ(other().Get("k", When::Recent()), "LAGGING");
}

TEST_F(Holding, ALogThatGrowsStillServesRecentReads) {
  other().Isolate();
  leader().Put("k", "new");
  cluster_.RunFor(8s);
  EXPECT_EQ(other().Get("k", When::Recent()), "new");
}

TEST_F(Holding, AFollowerThatReconnectsInAStallGetsWhatItMissed) {
  cluster_.store().SetStalled(true);
  other().Isolate();
  for (int i = 0; i < 6; ++i) {
    cluster_.RunFor(1s);
    leader().Put("k", std::to_string(i));
  }
  cluster_.Heal();
  cluster_.RunFor(1s);
  EXPECT_EQ(other().Get("k"), "5");
}

TEST_F(Holding, AFollowerThatFindsItsRecordsCollectedKeepsTheBatchesAfterTheCut) {
  TestNode& behind = other();
  SimStore::Trap hang(cluster_.store(), Creates("log/", leader()), Fate::kHold);
  ASSERT_EQ(Outcome(leader().Submit(CutNow{})), "OK");
  const Timestamp seen = behind.Put("k", "new");
  behind.Isolate();
  behind.CutOffFromStore();
  hang.Release();
  cluster_.RunFor(Tuning().retire_patience + 5s);
  cluster_.store().Remove(
      RecordName({behind.view()->last_batch.epoch, behind.view()->last_batch.slot + 1}));
  const uint64_t pickups = behind.view()->pickups;
  cluster_.store().SetCutOff(behind.name(), false);
  cluster_.WaitUntil(
      [&] {
        EXPECT_GE(behind.view()->applied_ts(), seen);
        return behind.view()->pickups > pickups;
      },
      "a pickup");
  cluster_.Heal();
  cluster_.ExpectMatchesOracle();
}

TEST_F(Holding, AWriteWithNotAfterDelaysOnlyItsOwnConnection) {
  Commit strict = Write(OpKind::kPut, "k", "first");
  AddDeadline(strict, {other().Now() + 3s, DeadlineKind::kNotAfter});
  TestClient client = other().Connect();
  auto first = client.SubmitAsync(strict);
  auto second = client.SubmitAsync(Write(OpKind::kPut, "k", "second"));
  cluster_.RunFor(2ms);
  EXPECT_LT(TimeToWrite(other()), kStoreTime / 2);
  EXPECT_FALSE(first.ready());
  EXPECT_LT(first.get()->ts, second.get()->ts);
}

TEST_F(Holding, AHandoverLeavesNothingToRecover) {
  other().Put("k", "new");
  cluster_.Promote(other());
  EXPECT_EQ(deputy(0).Get("k"), "new");
  AwaitDurablePanel();
  cluster_.ExpectMatchesOracle();
}

}  // namespace
}  // namespace varve::sim
