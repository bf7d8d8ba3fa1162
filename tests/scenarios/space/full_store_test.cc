// A store that runs out of room.
#include "base/limits.h"
#include "base/split_mix.h"
#include "catalog/roots.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

constexpr uint64_t kCapacity = 64 * kMiB;

// How a story fills the store.
struct Shape {
  std::string name;
  size_t value_bytes = 0;
  int rows_in_commit = 0;
};

class FullStore : public testing::TestWithParam<Shape> {
 protected:
  FullStore() { cluster_.store().SetCapacity(kCapacity); }

  static std::string Key(int row) { return fmt::format("row/{:07}", row); }

  std::string Incompressible(size_t bytes = GetParam().value_bytes) {
    std::string value(bytes, ' ');
    for (char& byte : value) byte = static_cast<char>(random_.Next());
    return value;
  }

  // Writes through every node in turn, and over again after `rows`, until the store has refused for
  // 20 s.
  void WriteUntilRefused(int rows_in_commit, int rows = INT_MAX) {
    size_t turn = 0;
    for (int refusals = 0; refusals < 20;) {
      Commit commit;
      for (int i = 0; i < rows_in_commit; ++i) {
        commit.ops.push_back({.key = Key((written_ + i) % rows), .value = Bytes(Incompressible())});
      }
      const std::string outcome = Outcome(cluster_.nodes()[turn++ % 3].Submit(std::move(commit)));
      if (outcome == "OK") {
        written_ += rows_in_commit;
        refusals = 0;
      } else {
        ASSERT_EQ(outcome, "FULL");
        ++refusals;
        cluster_.RunFor(1s);
      }
    }
  }

  void Fill(int rows = INT_MAX) {
    WriteUntilRefused(GetParam().rows_in_commit, rows);
    WriteUntilRefused(1, rows);
    EXPECT_GT(written_ * GetParam().value_bytes, kCapacity / 2);
  }

  // A quarter of the store is live, and a pin holds the rest.
  int64_t FillUnderPin() {
    const int64_t pin = cluster_.Pin(cluster_.Put("first", "value"), 24h);
    Fill(static_cast<int>(kCapacity / 4 / GetParam().value_bytes));
    return pin;
  }

  // Deletes one in `stride` of the rows from `first` to `end`.
  Result<Receipt> Delete(int first, int end, int stride = 1) {
    Commit commit;
    for (int row = first; row < end; row += stride) {
      commit.ops.push_back({.kind = OpKind::kDel, .key = Key(row)});
    }
    return cluster_.follower().Submit(std::move(commit));
  }

  void ExpectFullButServing() {
    cluster_.CatchUp();
    for (TestNode& node : cluster_.nodes()) {
      if (!node.healthy()) continue;
      EXPECT_TRUE(node.view()->state->store_full);
      EXPECT_EQ(Outcome(node.Submit(Write(OpKind::kPut, "new", "value"))), "FULL");
      EXPECT_EQ(Outcome(node.Submit(Write(OpKind::kPut, "new", Large('x')))), "FULL");
      EXPECT_EQ(node.Get("new"), kAbsent);
      node.Delete(Key(deleted_));
      EXPECT_EQ(node.Get(Key(deleted_++)), kAbsent);
      const Result<Receipt> pin = node.Submit(AddPin{node.Now(), 1min});
      ASSERT_EQ(Outcome(pin), "OK");
      EXPECT_EQ(Outcome(node.Submit(RemovePin{pin->number})), "OK");
    }
  }

  void ExpectRoomWithin(Duration limit) {
    cluster_.WaitUntil([&] { return !cluster_.leader().view()->state->store_full; }, "room", limit);
    cluster_.CatchUp();
    for (TestNode& node : cluster_.nodes()) node.Put("after", Incompressible());
    RestartAll(cluster_);
    cluster_.ExpectMatchesOracle();
  }

  TestCluster cluster_{{.settings = {.retention = 1s, .checkpoint_interval = 30s}}};
  SplitMix random_{1};
  int written_ = 0;
  int deleted_ = 0;
};

TEST_P(FullStore, UnderAForgottenPinServesThroughFailuresAndIsFreedByUnpinning) {
  const int64_t pin = FillUnderPin();
  ExpectFullButServing();
  EXPECT_EQ(EpochOf(cluster_.leader()), 1);

  cluster_.leader().Kill();
  ExpectFullButServing();
  RestartAll(cluster_);
  ExpectFullButServing();
  EXPECT_EQ(cluster_.follower().Get("first", cluster_.leader().view()->horizon()), "value");

  ASSERT_EQ(Outcome(cluster_.follower().Submit(RemovePin{pin})), "OK");
  ExpectRoomWithin(30s);
}

TEST_P(FullStore, OfLiveRowsIsFreedByDeletingSome) {
  Fill();
  ExpectFullButServing();
  for (int first = 0; first < written_; first += 10'000) {
    ASSERT_EQ(Outcome(Delete(first, std::min(first + 10'000, written_), 2)), "OK");
  }
  ExpectRoomWithin(1min);
}

// As when another program has taken the rest, or the store filled before there were reserves.
TEST_P(FullStore, IsFreedWithLittleMoreOfItsReserveThanTheLogsShare) {
  Fill();
  SimStore& store = cluster_.store();
  store.SetCapacity(store.UsedBytes() - store.TotalBytes("reserve/") + 7 * kMiB);
  cluster_.RunFor(5s);
  for (int first = 0; first < written_; first += 10'000) {
    for (int tries = 0; !Delete(first, std::min(first + 10'000, written_), 2).ok(); ++tries) {
      ASSERT_LT(tries, 60);
      cluster_.RunFor(1s);
    }
  }
  ExpectRoomWithin(1min);
}

TEST_P(FullStore, RefusesABurstOnlyBriefly) {
  const int rows = static_cast<int>(kCapacity / 3 / GetParam().value_bytes);
  TestNode& leader = cluster_.leader();
  int spells = 0;
  while (written_ < 5 * rows) {
    Commit commit;
    while (std::ssize(commit.ops) < GetParam().rows_in_commit / 4) {
      commit.ops.push_back({.key = Key(written_++ * 7 % rows), .value = Bytes(Incompressible())});
    }
    if (leader.Submit(commit).ok()) continue;
    ++spells;
    cluster_.RunFor(100ms);
    cluster_.WaitUntil([&] { return !leader.view()->state->store_full; }, "room", 10s);
  }
  EXPECT_GT(spells, 0);
}

TEST_P(FullStore, IsFreedByLoweringTheRetention) {
  cluster_.Set("retention", 24h);
  Fill(static_cast<int>(kCapacity / 4 / GetParam().value_bytes));
  cluster_.Set("retention", 1s);
  ExpectRoomWithin(30s);
}

TEST_P(FullStore, TakesWritesOnceItIsGivenRoom) {
  FillUnderPin();
  cluster_.store().SetCapacity(2 * kCapacity);
  ExpectRoomWithin(10s);
}

TEST_P(FullStore, IsFreedFasterThanThePaceOfBackgroundUploads) {
  const int64_t pin = FillUnderPin();
  cluster_.store().conditions().bulk_delay = 1s;
  ASSERT_EQ(Outcome(cluster_.follower().Submit(RemovePin{pin})), "OK");
  ExpectRoomWithin(15s);
}

TEST_P(FullStore, StaysServingWithFewRootsWhileItsLogTurnsOver) {
  FillUnderPin();
  // So that collecting the log does not make enough room.
  cluster_.store().SetCapacity(kCapacity - 2 * kMiB);
  const size_t roots = cluster_.store().Names("roots/").size();
  // Heartbeats alone come to 28 MiB.
  cluster_.RunFor(30min);
  EXPECT_EQ(EpochOf(cluster_.leader()), 1);
  EXPECT_LE(cluster_.store().Names("roots/").size(), roots + 15);
  ExpectFullButServing();
}

TEST_P(FullStore, LeavesFewRootsWhileAClientSendsWritesThatChangeNothing) {
  FillUnderPin();
  cluster_.store().SetCapacity(kCapacity - 2 * kMiB);
  const size_t roots = cluster_.store().Names("roots/").size();
  for (const WorldTime end = cluster_.world().now() + 2min; cluster_.world().now() < end;) {
    ASSERT_EQ(Outcome(cluster_.leader().Submit(Commit{})), "OK");
  }
  EXPECT_LE(cluster_.store().Names("roots/").size(), roots + 3);
  ExpectFullButServing();
}

TEST_P(FullStore, OutlastsLeadersThatDieWhileTheyFreeRoom) {
  ASSERT_EQ(Outcome(cluster_.leader().Submit(RemovePin{FillUnderPin()})), "OK");
  for (int death = 0; death < 4; ++death) {
    Pause uploaded("checkpoint.flushed");
    cluster_.node(uploaded.WaitUntilReached()).Restart();
  }
  ExpectRoomWithin(1min);
}

// None lasts long enough to write a root or to collect, and each takes a little more room.
TEST_P(FullStore, KeepsGettingLeadersThoughEachDiesYoung) {
  FillUnderPin();
  SimStore& store = cluster_.store();
  cluster_.RunFor(3min);  // Until the log is long enough to have crumbs.
  for (int death = 0; death < 40; ++death) {
    // Spend the reserve at once, as hundreds of them would.
    if (death == 20) store.SetCapacity(store.UsedBytes() - store.TotalBytes("reserve/"));
    TestNode& leader = cluster_.leader();
    leader.Kill();
    leader.Start();
    cluster_.RunFor(2500ms);
  }
  store.SetCapacity(2 * kCapacity);
  ExpectRoomWithin(1min);
}

TEST_P(FullStore, TakesDeletesUnderAPinOnlyWhileItCouldStillFreeThem) {
  const int64_t pin = cluster_.Pin(cluster_.Put("first", "value"), 24h);
  // Keys this long make deleting every row take more room than there is.
  std::vector<std::string> keys;
  while (keys.size() < 1500) {
    cluster_.Put(keys.emplace_back(Incompressible(kMaxKeyBytes)), "");
    if (keys.size() % 500 == 0) cluster_.Cycle();
  }
  WriteUntilRefused(GetParam().rows_in_commit);
  WriteUntilRefused(1);
  const auto refused = std::ranges::find_if(keys, [&](const std::string& key) {
    return Outcome(cluster_.follower().Submit(Write(OpKind::kDel, key))) == "FULL";
  });
  EXPECT_GT(refused - keys.begin(), 200);
  ASSERT_NE(refused, keys.end());
  for (auto key = refused; key != keys.end(); ++key) {
    std::ignore = cluster_.follower().Submit(Write(OpKind::kDel, *key));
  }
  EXPECT_EQ(EpochOf(cluster_.leader()), 1);

  ASSERT_EQ(Outcome(cluster_.follower().Submit(RemovePin{pin})), "OK");
  for (const std::string& key : keys) {
    for (int tries = 0; !cluster_.follower().Submit(Write(OpKind::kDel, key)).ok(); ++tries) {
      ASSERT_LT(tries, 60);
      cluster_.RunFor(1s);
    }
  }
  ExpectRoomWithin(1min);
}

TEST(StoreFilledByOthers, GivesTheReceiptOfAWriteThatCommittedBefore) {
  TestCluster cluster;
  const Result<Receipt> first = cluster.follower().Submit(Increment("count", "token"));
  cluster.RunFor(1s);
  cluster.store().SetCapacity(cluster.store().UsedBytes() - kMiB);
  cluster.RunFor(2s);
  EXPECT_EQ(Outcome(cluster.follower().Submit(Increment("count", "another"))), "FULL");
  EXPECT_EQ(cluster.follower().Submit(Increment("count", "token"))->ts, first->ts);
}

// The leader's own writes all fit, so only the follower knows that room is short.
// A root that named an earlier epoch would vouch for every record of it, and so hide a rollback.
TEST(StoreFilledByOthers, GetsARootFromACandidateThatNamesTheEpochOfItsCut) {
  TestCluster cluster;
  SimStore& store = cluster.store();
  const StoreFilter roots{StoreOp::kCreate, std::string(kRootPrefix)};
  cluster.Cycle();
  {
    const SimStore::Trap no_root(store, roots, Fate::kFail);
    cluster.leader().Kill();
    WaitUntilCaught(cluster, no_root);
    cluster.RunFor(1s);
  }
  const Cut cut = cluster.follower().view()->checkpoint->manifest().cut;
  ASSERT_EQ(cut.leadership.epoch.number, EpochOf(cluster.leader()));
  cluster.leader().Kill();
  store.SetCapacity(0);
  cluster.RunFor(1min);
  const SimStore::Trap no_leader(store, {StoreOp::kCreate, "log/"}, Fate::kFail);
  store.SetCapacity(UINT64_MAX);
  cluster.RunFor(1s);

  const std::string name = store.Names(kRootPrefix).back();
  const Root root = *UnsealRoot(cluster.cluster_id(), name, *store.Read(name));
  ASSERT_EQ(root.cut_slot, cut.slot);
  EXPECT_EQ(root.cut_epoch, cut.leadership.epoch);
}

TEST(NearlyFullStore, FreesALittleGarbageForAValueThatDoesNotFit) {
  TestCluster cluster({.settings = {.retention = 1s, .checkpoint_interval = 5s}});
  for (int i = 0; i < 40; ++i) cluster.Put(Shipment(i), Large('a', kMiB));
  cluster.Cycle();
  for (int i = 0; i < 4; ++i) cluster.Delete(Shipment(i));
  cluster.RunFor(1min);
  cluster.store().SetCapacity(cluster.store().UsedBytes() + kMiB);
  const Commit large = Write(OpKind::kPut, "large", Large('b', 2 * kMiB));
  EXPECT_EQ(Outcome(cluster.follower().Submit(large)), "FULL");
  cluster.Put("small", "value");
  cluster.RunFor(3s);
  EXPECT_EQ(Outcome(cluster.follower().Submit(large)), "OK");
}

// Writes half a MiB at a time, in rows that stay in the log.
void Load(TestCluster& cluster, int mebibytes) {
  for (int row = 0; row < mebibytes * 2000;) {
    Commit commit;
    while (commit.ops.size() < 1000) {
      commit.ops.push_back({.key = Shipment(row++), .value = Bytes(std::string(500, 'v'))});
    }
    ASSERT_EQ(Outcome(cluster.leader().Submit(std::move(commit))), "OK");
  }
}

TEST(AmpleStore, DoesNotHoldALoadToThePaceOfBackgroundUploads) {
  TestCluster cluster({.settings = kShortRetention});
  cluster.RunFor(1s);
  cluster.store().conditions().bulk_delay = 500ms;
  const WorldTime began = cluster.world().now();
  Load(cluster, 32);
  EXPECT_LT(cluster.world().now() - began, 2s);
  EXPECT_GT(cluster.store().TotalBytes("reserve/"), 32 * kMiB);
}

TEST(AmpleStore, GetsBackTheFillerOfEarlierLeadersAndIsThenLeftAlone) {
  TestCluster cluster({.settings = {.retention = 1s, .checkpoint_interval = 2s}});
  for (int round = 0; round < 2; ++round) {
    Load(cluster, 16);
    EXPECT_GT(cluster.store().TotalBytes("reserve/"), 16 * kMiB);
    cluster.leader().Restart();
  }
  cluster.RunFor(30s);
  EXPECT_LT(cluster.store().TotalBytes("reserve/"), 10 * kMiB);
  const std::vector<std::string> filler = cluster.store().Names("reserve/");
  cluster.RunFor(30s);
  EXPECT_EQ(cluster.store().Names("reserve/"), filler);
}

// Or the log could take a file system's last inodes before the reserve had any.
TEST(AmpleStore, TakesNoMoreCommitsWhileItsCrumbsAreHeldUp) {
  TestCluster cluster;
  cluster.Put("k", "first");
  cluster.RunFor(1s);
  SimStore::Trap crumbs(cluster.store(), {.op = StoreOp::kCreate, .prefix = "reserve/"},
                        Fate::kHold);
  int commits = 0;
  while (commits < 600 && cluster.leader().Submit(Write(OpKind::kPut, "k", "v")).ok()) ++commits;
  EXPECT_GT(commits, 200);
  EXPECT_LT(commits, 520);
  crumbs.Release();
  for (int more = 0; more < 600; ++more) cluster.Put("k", "v");
}

TEST(StoreThatAnotherProgramFilled, TakesWritesSoonAfterItHasRoomThoughItsCrumbsAreSpent) {
  TestCluster cluster;
  SimStore& store = cluster.store();
  for (int record = 0; record < 600; ++record) cluster.Put("k", "v");
  cluster.RunFor(5s);
  store.SetCapacity(1);
  cluster.RunFor(500ms);
  for (const std::string& name : store.Names("reserve/")) store.Remove(name);
  store.conditions().least_latency = store.conditions().most_latency = 25ms;
  store.SetCapacity(kCapacity);
  cluster.RunFor(500ms);
  ASSERT_TRUE(cluster.leader().view()->state->store_full);
  cluster.RunFor(2500ms);
  EXPECT_EQ(Outcome(cluster.leader().Submit(Write(OpKind::kPut, "k", "later"))), "OK");
}

INSTANTIATE_TEST_SUITE_P(All, FullStore,
                         testing::Values(Shape{"SmallRows", 500, 1000},
                                         Shape{"BulkyCommits", 2 * kKiB, 1000},
                                         Shape{"LargeValues", 64 * kKiB, 40}),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace varve::sim
