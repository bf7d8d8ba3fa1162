// Stale reads and stale writes, each with its bad timing forced. The third failure that Varve
// exists to prevent, the lost cursor, is in scans_test.cc.
#include "layers/snapshot.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

using testing::Values;

class StalledReader : public testing::TestWithParam<std::string> {
 protected:
  std::string ReadAcrossTwoCycles(ReadTime when) {
    Pause pause(GetParam());
    auto read = cluster_.follower().GetAsync("shipment/7", when);
    pause.WaitUntilReached();
    cluster_.Cycle(2);
    pause.Release();
    return read.get();
  }

  void SetUp() override {
    cluster_.Put("shipment/7", "loaded");
    cluster_.Cycle();
  }

  TestCluster cluster_;
};

TEST_P(StalledReader, StillSeesAnUpdateInPrunedIngest) {
  const Timestamp delivered = cluster_.Put("shipment/7", "delivered");
  cluster_.CatchUp();
  EXPECT_EQ(ReadAcrossTwoCycles(delivered), "delivered");
}

TEST_P(StalledReader, StillSeesADeleteInPrunedIngest) {
  cluster_.Delete("shipment/7");
  cluster_.CatchUp();
  EXPECT_EQ(ReadAcrossTwoCycles(When::Recent()), kAbsent);
}

TEST_P(StalledReader, StillSeesAnInsertInPrunedIngest) {
  cluster_.Delete("shipment/7");
  cluster_.Cycle();
  cluster_.Put("shipment/7", "reloaded");
  EXPECT_EQ(ReadAcrossTwoCycles(When::Latest()), "reloaded");
}

INSTANTIATE_TEST_SUITE_P(All, StalledReader, Values("read.before_view", "read.view_taken"));

TEST(NewGeneration, HeldViewRefusesATimestampThatOnlyANewerGenerationCovers) {
  TestCluster cluster;
  cluster.Put("shipment/7", "loaded");
  cluster.CatchUp();
  const ViewPtr held = cluster.follower().view();
  cluster.Checkpoint();
  const Timestamp delivered = cluster.Put("shipment/7", "delivered");
  cluster.CatchUp();

  EXPECT_TRUE(Snapshot::At(held, delivered).Is(ErrorCode::kNotYet));
}

TEST(NewGeneration, ReaderWithAnOldViewWaitsForTheGenerationThatCoversItsTimestamp) {
  TestCluster cluster;
  const Timestamp soon = cluster.Put("shipment/7", "loaded") + 500ms;
  Pause pause("read.view_taken");
  auto read = cluster.follower().GetAsync("shipment/7", soon);
  pause.WaitUntilReached();
  cluster.Checkpoint();
  ASSERT_LT(cluster.Put("shipment/7", "delivered"), soon);
  cluster.WaitUntil([&] { return cluster.follower().view()->applied_ts() > soon; }, "the time");
  pause.Release();

  EXPECT_EQ(read.get(), "delivered");
}

Commit UpdateReadAt(std::string key, Timestamp read_at) {
  Commit commit = Write(OpKind::kUpdate, std::move(key), "resurrected");
  commit.read_at = read_at;
  return commit;
}

// A follower's client read the key after the put, and now updates it on that evidence.
class StaleEvidence : public testing::Test {
 protected:
  Pending<Result<Receipt>> Update() { return follower_.SubmitAsync(UpdateReadAt("k", read_at_)); }

  void TearDown() override {
    cluster_.Heal();
    EXPECT_EQ(follower_.Get("k"), kAbsent);
  }

  TestCluster cluster_;
  TestNode& follower_ = cluster_.follower();
  Timestamp read_at_ = cluster_.Put("k", "loaded");
};

TEST_F(StaleEvidence, StaleUpdateIsRefusedWhileTheDeleteIsInFlight) {
  SimStore::Trap slow_log(cluster_.store(), {StoreOp::kCreate, "log/"}, Fate::kHold);
  auto deleted = cluster_.leader().SubmitAsync(Write(OpKind::kDelete, "k"));
  cluster_.RunFor(20ms);
  auto updated = Update();
  cluster_.RunFor(20ms);
  ASSERT_FALSE(deleted.ready());
  slow_log.Release();

  EXPECT_EQ(Outcome(deleted.get()), "OK");
  EXPECT_EQ(Outcome(updated.get()), "CONFLICT");
}

TEST_F(StaleEvidence, StaleUpdateIsRefusedWhenTheDeleteIsInIngest) {
  cluster_.Cycle();
  cluster_.Delete("k");
  cluster_.CatchUp();
  EXPECT_EQ(Outcome(Update().get()), "CONFLICT");
}

TEST_F(StaleEvidence, StaleUpdateIsRefusedWhenTheDeleteIsCheckpointed) {
  cluster_.Delete("k");
  cluster_.Cycle(2);
  EXPECT_EQ(Outcome(Update().get()), "CONFLICT");
}

TEST_F(StaleEvidence, StaleUpdateIsRefusedWhenTheDeleteIsPurged) {
  cluster_.MoveHorizonPast(cluster_.Delete("k"));
  cluster_.Cycle(2);
  EXPECT_EQ(Outcome(Update().get()), "TOOOLD");
}

TEST_F(StaleEvidence, StaleUpdateIsRefusedWhenTheFollowerHasNotReceivedTheDelete) {
  cluster_.CatchUp();
  cluster_.Block(cluster_.leader(), follower_);
  const Timestamp deleted = cluster_.Delete("k");
  auto updated = Update();
  cluster_.RunFor(20ms);
  ASSERT_LT(follower_.view()->applied_ts(), deleted);
  cluster_.Heal();

  EXPECT_EQ(Outcome(updated.get()), "CONFLICT");
}

TEST_F(StaleEvidence, StaleUpdateIsRefusedWhenTheDeleteIsPrunedAfterTheFollowerLooked) {
  Pause pause("write.observed");
  auto updated = Update();
  pause.WaitUntilReached();
  cluster_.Delete("k");
  cluster_.Cycle(2);
  pause.Release();

  EXPECT_EQ(Outcome(updated.get()), "CONFLICT");
}

TEST(Promotion, PromotedFollowerHoldsNoTraceOfThousandsOfStaleUpdates) {
  constexpr int kShipments = 3000;
  TestCluster cluster;
  TestNode& follower = cluster.follower(0);
  TestNode& bystander = cluster.follower(1);
  bystander.options().may_lead = false;
  bystander.Restart();
  const auto write_all = [&](OpKind kind, int step) {
    Commit commit;
    for (int i = 0; i < kShipments; i += step) commit.ops.push_back({kind, Shipment(i)});
    return cluster.leader().Submit(commit)->ts;
  };
  const Timestamp read_at = write_all(OpKind::kPut, 1);
  cluster.Cycle();

  cluster.Block(cluster.leader(), follower);
  write_all(OpKind::kDelete, 2);
  TestClient client = follower.Connect();
  std::vector<Pending<Result<Receipt>>> updates;
  updates.reserve(kShipments);
  for (int i = 0; i < kShipments; ++i) {
    updates.push_back(client.SubmitAsync(UpdateReadAt(Shipment(i), read_at)));
  }
  cluster.RunFor(20ms);
  cluster.Heal();
  for (int i = 0; i < kShipments; ++i) {
    ASSERT_EQ(Outcome(updates[i].get()), i % 2 == 0 ? "CONFLICT" : "OK") << Shipment(i);
  }

  TestNode& old_leader = cluster.leader();
  old_leader.Kill();
  ASSERT_EQ(&cluster.leader(), &follower);
  old_leader.Restart();
  cluster.Cycle();
  EXPECT_EQ(follower.Scan().size(), kShipments / 2);
  cluster.ExpectMatchesOracle();
  cluster.ExpectMatchesOracle(read_at);
}

}  // namespace
}  // namespace varve::sim
