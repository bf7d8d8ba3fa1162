// The room of deleted rows comes back, however little room there is to work in.
#include <gtest/gtest-spi.h>

#include "base/split_mix.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

class DeletedRows : public testing::Test {
 protected:
  static std::string Key(int row) { return fmt::format("{:08}", row); }

  // One commit, of values that do not compress.
  std::string PutRows(int first, int count, size_t bytes, int stride = 1) {
    Commit commit;
    for (int i = 0; i < count; ++i) {
      std::vector<uint64_t> words(bytes / sizeof(uint64_t));
      for (uint64_t& word : words) word = random_.Next();
      std::string value(reinterpret_cast<const char*>(words.data()),
                        words.size() * sizeof(uint64_t));
      commit.ops.push_back({.key = Key(first + i * stride), .value = Bytes(std::move(value))});
    }
    return Outcome(node_.Submit(std::move(commit)));
  }

  void DeleteAtRandom(int rows, uint64_t percent) {
    Commit commit;
    for (int row = 0; row < rows; ++row) {
      if (random_.Next() % 100 < percent)
        commit.ops.push_back({.kind = OpKind::kDel, .key = Key(row)});
    }
    EXPECT_EQ(Outcome(node_.Submit(std::move(commit))), "OK");
  }

  // As when another program has taken the rest.
  void LeaveRoom(uint64_t bytes) {
    store_.SetCapacity(store_.UsedBytes() - store_.TotalBytes("reserve/") + bytes);
  }

  bool full() const { return node_.view()->state->store_full; }
  size_t runs() const { return node_.view()->checkpoint->manifest().tree.row_runs.size(); }

  void WriteManyVersions() {
    cluster_.Set("retention", 20s);
    cluster_.Checkpoint();
    for (int version = 0; version < 16; ++version) ASSERT_EQ(PutRows(0, 500, 8 * kKiB), "OK");
    cluster_.Checkpoint();
    cluster_.Set("checkpoint-interval", 1s);
    cluster_.RunFor(10s);
  }

  void ExpectNoBlobsInTheEnd() {
    cluster_.RunFor(2min);
    ASSERT_THAT(node_.Scan(), testing::IsEmpty());
    EXPECT_LT(store_.TotalBytes("blobs/"), 100 * kKiB);
  }

  // The least reserve is scaled down, as the stores are.
  TestCluster cluster_{{.nodes = 1, .node = {.tuning = {.reserve_bytes = kMiB}}}};
  TestNode& node_ = cluster_.leader();
  SimStore& store_ = cluster_.store();
  SplitMix random_{1};
};

TEST_F(DeletedRows, AreFreedThoughTheyHadManyVersions) {
  WriteManyVersions();
  DeleteAtRandom(500, 100);
  ExpectNoBlobsInTheEnd();
}

TEST_F(DeletedRows, AreFreedThoughTheirDeletesWereFlushedDuringAPurge) {
  WriteManyVersions();
  SimStore::Trap purge(store_, {StoreOp::kCreate, "tables/", "", 1}, Fate::kHold);
  WaitUntilCaught(cluster_, purge);
  DeleteAtRandom(500, 100);
  cluster_.Checkpoint();
  cluster_.RunFor(500ms);
  purge.Release();
  ExpectNoBlobsInTheEnd();
}

TEST_F(DeletedRows, AreFreedThoughTheirDeletesWereFlushedWhileAPurgeWasCommitted) {
  WriteManyVersions();
  SimStore::Trap purge(store_, {StoreOp::kCreate, "tables/", "", 1}, Fate::kHold);
  WaitUntilCaught(cluster_, purge);
  SimStore::Trap manifest(store_, {StoreOp::kCreate, "manifests/", "", 1}, Fate::kHold);
  purge.Release();
  WaitUntilCaught(cluster_, manifest);
  DeleteAtRandom(500, 100);
  cluster_.RunFor(2s);
  manifest.Release();
  ExpectNoBlobsInTheEnd();
}

// A merge of these runs needs more room than there is, and would free none.
TEST_F(DeletedRows, AreFreedThoughMergesAreUrgent) {
  for (int first = 0; first < 512; first += 16) ASSERT_EQ(PutRows(first, 16, 64 * kKiB), "OK");
  cluster_.Checkpoint();
  std::optional<SimStore::Trap> merge;
  for (int run = 0; runs() <= 16; ++run) {
    ASSERT_EQ(PutRows(1000 + run, 150, 3000, /*stride=*/20), "OK");
    SimStore::Trap manifest(store_, {StoreOp::kCreate, "manifests/"}, Fate::kHold);
    TestClient client = node_.Connect();
    auto checkpoint = client.Call([](Session& session) { return session.Checkpoint(); });
    WaitUntilCaught(cluster_, manifest);
    if (run == 3)
      merge.emplace(store_, StoreFilter{StoreOp::kCreate, "tables/", "", 1}, Fate::kHold);
    manifest.Release();
    ASSERT_EQ(Outcome(checkpoint.get()), "OK");
    cluster_.RunFor(1s);
  }
  LeaveRoom(kMiB);
  node_.Kill();
  merge.reset();
  node_.Restart();
  cluster_.RunFor(10s);
  ASSERT_TRUE(full());
  ASSERT_GT(runs(), 16);

  cluster_.Set("retention", 1s);
  DeleteAtRandom(512, 100);
  cluster_.WaitUntil([&] { return !full() && runs() <= 8; }, "room, and then the merges", 1min);
  cluster_.ExpectMatchesOracle();
}

// Until the pin goes, the only garbage is in a blob that is too large to repack.
TEST_F(DeletedRows, AreFreedSoonAfterTheirPinGoesThoughCompactionHasLongFailed) {
  cluster_.Set("retention", 1s);
  ASSERT_EQ(PutRows(1000, 32, 64 * kKiB), "OK");
  for (int first = 0; first < 512; first += 16) ASSERT_EQ(PutRows(first, 16, 64 * kKiB), "OK");
  const Timestamp pinned = cluster_.Delete(Key(1000));
  const int64_t pin = cluster_.Pin(pinned);
  DeleteAtRandom(512, 75);
  cluster_.RunFor(5s);
  cluster_.Checkpoint();
  LeaveRoom(3 * kMiB);
  cluster_.WaitUntil([&] { return cluster_.times_reached("checkpoint.job_abandoned") >= 15; },
                     "long pauses", 30min);
  cluster_.ExpectMatchesOracle(pinned);

  ASSERT_EQ(Outcome(node_.Submit(RemovePin{pin})), "OK");
  cluster_.WaitUntil([&] { return !full(); }, "room", 40s);
  EXPECT_EQ(node_.Get(Key(0), pinned), "TOOOLD");
  cluster_.ExpectMatchesOracle();
}

TEST_F(DeletedRows, AreFreedThoughTheLoadOutranTheReserve) {
  store_.SetCapacity(128 * kMiB);
  store_.conditions().bulk_delay = 50ms;  // Stands for the pacing of the reserve.
  int rows = 0;
  while (PutRows(rows, 16, 64 * kKiB) == "OK") rows += 16;
  store_.conditions().bulk_delay = 0s;
  cluster_.RunFor(5s);
  cluster_.Set("retention", 1s);
  cluster_.Set("checkpoint-interval", 10s);
  DeleteAtRandom(rows, 75);
  cluster_.RunFor(2min);
  const std::string outcome = PutRows(rows, 1, 8);
  EXPECT_EQ(outcome, "OK");
}

TEST_F(DeletedRows, LeaveALeaderThoughTheReserveIsFarShortOfTheLogsShare) {
  for (int first = 0; first < 1024; first += 16) ASSERT_EQ(PutRows(first, 16, 64 * kKiB), "OK");
  for (int first = 1024; first < 21'024; first += 5000) ASSERT_EQ(PutRows(first, 5000, 8), "OK");
  cluster_.Cycle(2);
  LeaveRoom(600 * kKiB);
  cluster_.RunFor(5s);
  for (int first = 1024; first < 21'024; first += 500) {
    Commit commit;
    for (int i = 0; i < 500; ++i)
      commit.ops.push_back({.kind = OpKind::kDel, .key = Key(first + i)});
    ASSERT_THAT(Outcome(node_.Submit(std::move(commit))), testing::AnyOf("OK", "FULL"));
  }
  for (int second = 0; second < 300; ++second) {
    cluster_.RunFor(1s);
    ASSERT_EQ(node_.Get(Key(1024)), kAbsent);
  }
  EXPECT_EQ(Outcome(node_.Submit(AddPin{node_.Now(), 1min})), "OK");
  EXPECT_EQ(EpochOf(cluster_.leader()), 1);
}

TEST_F(DeletedRows, ArePurgedWithTheReservesRoom) {
  // A step must write more than half of the log's share. That takes gigabytes, or as here, tables
  // that were sized for a larger store.
  const int rows = 2000;
  for (int version = 0; version < 64; ++version) ASSERT_EQ(PutRows(rows, 1, kMiB), "OK");
  cluster_.Checkpoint();
  for (int first = 0; first < rows; first += 250) ASSERT_EQ(PutRows(first, 250, 3000), "OK");
  cluster_.Checkpoint();
  cluster_.Set("retention", 1s);
  cluster_.Set("checkpoint-interval", 1s);
  cluster_.RunFor(30s);
  store_.SetCapacity(store_.UsedBytes() + kMiB);
  DeleteAtRandom(rows, 26);
  cluster_.RunFor(1min);
  // The store has room again only once the next step would not fill it.
  EXPECT_EQ(cluster_.times_reached("checkpoint.job_abandoned"), 1);
  EXPECT_EQ(cluster_.times_reached("reserve.store_full"), 1);
  EXPECT_FALSE(full());
  EXPECT_LT(store_.TotalBytes("tables/"), rows * 3000 * 0.9);
}

TEST_F(DeletedRows, OpenBugFillTheStoreAgainJustAfterItHasRoom) {
  cluster_.Set("retention", 1s);
  store_.SetCapacity(24 * kMiB);
  bool refilled = false;
  for (int turn = 0; turn < 10'000 && !refilled; ++turn) {
    std::ignore = PutRows(turn % 32, 128, 2 * kKiB, /*stride=*/32);
    if (!full()) continue;
    cluster_.WaitUntil([&] { return !full(); }, "room");
    const uint64_t spells = cluster_.times_reached("reserve.rebuilt");
    cluster_.RunFor(300ms);
    refilled = cluster_.times_reached("reserve.store_full") > spells;
  }
  RecordProperty("spells", static_cast<int>(cluster_.times_reached("reserve.rebuilt")));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(refilled), "refilled");
}

}  // namespace
}  // namespace varve::sim
