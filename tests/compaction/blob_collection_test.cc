#include <gtest/gtest.h>

#include "compaction/run_plan.h"
#include "compaction/slice_plan.h"
#include "table/blob_format.h"
#include "tests/compaction/test_tree.h"

namespace varve {
namespace {

constexpr size_t kValueBytes = 5000;
constexpr StorageTuning kSmall{.blob_bytes = 40 * kValueBytes, .small_blobs = 100};

std::string Key(uint64_t number) { return fmt::format("document/{:06}", number); }

// Writes these keys' values in one blob, and gives its name.
std::string PutTogether(TestTree& tree, const std::vector<uint64_t>& keys,
                        size_t value_bytes = kValueBytes) {
  std::vector<std::string> values(keys.size());
  for (std::string& value : values) value = tree.Noise(value_bytes);
  const std::vector<BlobPointer> pointers = tree.Upload(values);
  for (size_t i = 0; i < keys.size(); ++i) tree.PutPointer(Key(keys[i]), pointers[i], values[i]);
  return ObjectName(ObjectKind::kBlob, pointers.front().blob);
}

TEST(BlobCollection, FewHugeValuesUnderTinyOverwritesAreFreedAmongManyRows) {
  TestTree tree(kSmall);
  for (int i = 0; i < 20'000; ++i) tree.Put(Key(i), "small");
  for (int i = 0; i < 3; ++i) tree.Put(Key(i * 5000), tree.Noise(1 * kMiB));
  tree.Cycle();
  for (int i = 0; i < 3; ++i) tree.Put(Key(i * 5000), "small again");
  tree.Cycle();
  EXPECT_EQ(tree.objects().Names("blobs/").size(), 3);

  tree.CycleWithoutHistory();
  EXPECT_EQ(tree.objects().Names("blobs/").size(), 0);
}

TEST(BlobCollection, MostlyDeadBlobIsRewrittenAndNoVersionChanges) {
  TestTree tree(kSmall);
  const std::string blob = PutTogether(tree, {0, 1, 2, 3, 4, 5, 6, 7});
  tree.Cycle();
  for (int i = 0; i < 6; ++i) tree.Delete(Key(i));
  tree.CycleWithoutHistory();

  EXPECT_FALSE(tree.objects().Read(blob));
  EXPECT_LT(tree.objects().TotalBytes("blobs/"), 3 * kValueBytes);
  tree.ExpectReadsMatch();
}

TEST(BlobCollection, MostlyDeadBlobIsRewrittenByALeaderWithALargerBlobSize) {
  TestTree tree({.blob_bytes = kValueBytes});
  const std::string blob = PutTogether(tree, {0, 1, 2, 3, 4, 5, 6, 7});
  for (int i = 0; i < 6; ++i) tree.Delete(Key(i));
  tree.state().horizon = tree.now();
  ASSERT_TRUE(tree.Commit(tree.RunFlush()).ok());

  tree.Retune({});
  tree.CycleWithoutHistory();
  EXPECT_FALSE(tree.objects().Read(blob));
  tree.ExpectReadsMatch();
}

TEST(BlobCollection, MostlyDeadBlobDoesNotWaitForTheWholeStoreToBeWasteful) {
  TestTree tree(kSmall);
  const std::string blob = PutTogether(tree, {0, 1, 2, 3, 4, 5, 6, 7});
  for (int i = 8; i < 50; ++i) tree.Put(Key(i), tree.Noise(kValueBytes));
  for (int i = 0; i < 6; ++i) tree.Delete(Key(i));
  tree.CycleWithoutHistory();
  EXPECT_FALSE(tree.objects().Read(blob));
  tree.ExpectReadsMatch();
}

TEST(BlobCollection, KeyDeletedWhileItsValueMovesStaysGone) {
  TestTree tree(kSmall);
  PutTogether(tree, {0, 1, 2, 3});
  for (int i = 0; i < 3; ++i) tree.Delete(Key(i));
  tree.state().horizon = tree.now();
  ASSERT_TRUE(tree.Commit(tree.RunFlush()).ok());

  const TestTree::Done move = tree.RunCompaction();
  ASSERT_EQ(move.edit->start_draining.size(), 1);
  tree.state().horizon = tree.Delete(Key(3));
  ASSERT_TRUE(tree.Commit(tree.RunFlush()).ok());
  ASSERT_TRUE(tree.Commit(move).ok());
  EXPECT_EQ(*tree.Get(Key(3)), std::nullopt);

  tree.CycleWithoutHistory();
  EXPECT_EQ(*tree.Get(Key(3)), std::nullopt);
  EXPECT_EQ(tree.objects().Names("blobs/").size(), 0);
}

TEST(BlobCollection, BlobStaysWhileAnotherOfItsPointersIsOnItsWay) {
  TestTree tree(kSmall);
  const std::vector<std::string> values = {tree.Noise(kValueBytes), tree.Noise(kValueBytes)};
  const std::vector<BlobPointer> pointers = tree.Upload(values);
  tree.PutPointer("early", pointers[0], values[0]);
  tree.Cycle();
  tree.Delete("early");
  tree.CycleWithoutHistory();
  ASSERT_TRUE(tree.tree().blobs.empty());

  tree.PutPointer("late", pointers[1], values[1]);
  tree.CycleWithoutHistory();
  tree.ExpectReadsMatch();
  tree.ExpectBlobsCounted();
}

TEST(BlobCollection, TooManySmallBlobsAreRepacked) {
  TestTree tree(kSmall);
  for (uint64_t i = 0; i < 2000; ++i) {
    tree.Put(Key(i * 1237 % 2000), tree.Noise(kValueBytes));
    if (i % 50 == 49) tree.Cycle();
  }
  EXPECT_LT(tree.objects().Names("blobs/").size(), 3 * kSmall.small_blobs);
  tree.ExpectReadsMatch();
}

TEST(BlobCollection, RepackingCopiesLoneValuesBeforeAnOlderBlobOfMany) {
  TestTree tree(kSmall);
  const std::string shared = PutTogether(tree, {0, 1, 2, 3, 4, 5, 6, 7});
  for (uint64_t i = 0; i < kSmall.small_blobs; ++i) tree.Put(Key(10 + i), tree.Noise(kValueBytes));
  tree.Cycle();
  EXPECT_LT(tree.objects().Names("blobs/").size(), kSmall.small_blobs);
  EXPECT_TRUE(tree.objects().Read(shared));
}

TEST(BlobCollection, SmallValuesThatCameByBlobAreFlushedIntoTheirRows) {
  TestTree tree(kSmall);
  PutTogether(tree, {5, 4, 3, 2, 1}, 100);
  const sim::SimStore::Trap reads(tree.objects(), {sim::StoreOp::kGet}, sim::Fate::kNormal);
  tree.Cycle();
  EXPECT_EQ(reads.caught().size(), 1);
  EXPECT_EQ(tree.objects().Names("blobs/").size(), 0);
  tree.ExpectReadsMatch();
}

TEST(BlobCollection, SteadyOverwritesLevelOffAndEachByteIsWrittenAtMostTwice) {
  constexpr uint64_t kKeys = 2000;
  constexpr uint64_t kRounds = 200;
  TestTree tree(kSmall);
  std::vector<uint64_t> keys(40);
  for (uint64_t next = 0; next < kKeys; PutTogether(tree, keys)) {
    for (uint64_t& key : keys) key = next++;
  }
  std::map<ObjectId, uint64_t> copies;
  for (uint64_t round = 0; round < kRounds; ++round) {
    for (uint64_t& key : keys) key = tree.random().Below(kKeys);
    PutTogether(tree, keys);
    tree.CycleWithoutHistory();
    ASSERT_LT(tree.objects().TotalBytes(), kKeys * kValueBytes * 3 / 2);
    for (const BlobInfo& blob : tree.tree().blobs) copies[blob.id] = blob.repacked ? blob.size : 0;
  }
  uint64_t copied = 0;
  for (const auto& [id, size] : copies) copied += size;
  EXPECT_LT(copied, kRounds * keys.size() * kValueBytes);
}

TEST(BlobCollection, RepackingNewBlobsLeavesOldTablesOfPointersAlone) {
  constexpr uint64_t kKeys = 6000;
  TestTree tree({.table_bytes = 16 * kKiB, .large_value_bytes = 1, .small_blobs = 400});
  // Blobs that stay small, and are the cheapest to repack. Every old table points to some.
  std::vector<uint64_t> keys;
  for (uint64_t key = 0; key < kKeys; ++key) {
    keys.push_back(key);
    if (keys.size() == 20) PutTogether(tree, std::exchange(keys, {}), 60);
  }
  tree.Cycle();
  const std::vector<TableInfo> old = tree.Tables();
  ASSERT_GT(old.size(), 5);

  for (int round = 0; round < 6; ++round) {
    for (int i = 0; i < 120; ++i) tree.Put(Key(tree.random().Below(kKeys)), tree.Noise(100));
    tree.Cycle();
  }
  EXPECT_LE(std::ranges::count(tree.tree().blobs, false, &BlobInfo::repacked), 400);
  for (const TableInfo& table : old) {
    EXPECT_TRUE(tree.objects().Read(ObjectName(ObjectKind::kTable, table.id)));
  }
  tree.ExpectReadsMatch();
}

TEST(BlobCollection, StepEndsSoonThoughEachValueTakesARequestToASlowStore) {
  TestTree tree(
      {.large_value_bytes = 1, .blob_bytes = 2000 * StoredValueSize(100), .small_blobs = 1});
  for (int i = 0; i < 5000; ++i) tree.Put(Key(i), tree.Noise(100));
  ASSERT_TRUE(tree.Commit(tree.RunFlush()).ok());
  tree.objects().conditions().least_latency = tree.objects().conditions().most_latency = 200ms;
  ASSERT_TRUE(tree.Commit(tree.RunCompaction()).ok());
  EXPECT_EQ(tree.tree().blobs.Draining().size(), 5000 - 2000);

  tree.Cycle();
  EXPECT_EQ(tree.tree().blobs.size(), 3);
  tree.ExpectBlobsCounted();
}

TEST(BlobCollection, OneStepTakesManyTablesOfPointersIfFewOfTheirValuesMove) {
  TestTree tree({.table_bytes = 16 * kKiB,
                 .blob_bytes = 40 * kValueBytes,
                 .small_blobs = 100,
                 .step_bytes = 1 * kMiB});
  std::vector<uint64_t> keys;
  for (uint64_t key = 0; key < 4800; ++key) {
    if (key % 40 == 0) {
      tree.Put(Key(key), tree.Noise(kValueBytes));
    } else {
      keys.push_back(key);
    }
    if (keys.size() == 39) PutTogether(tree, std::exchange(keys, {}));
  }
  ASSERT_TRUE(tree.Commit(tree.RunFlush()).ok());
  ASSERT_GT(tree.Tables().size(), 3);
  ASSERT_GT(tree.Tables().front().blob_bytes, 1 * kMiB);

  ASSERT_TRUE(tree.Commit(tree.RunCompaction(Chore::kDrain)).ok());
  EXPECT_GT(std::ranges::count(tree.tree().blobs, true, &BlobInfo::repacked), 0);
  EXPECT_FALSE(AnyTableIsDue(tree.tree().row_runs));
  tree.ExpectBlobsCounted();
}

TEST(BlobCollection, DrainLeavesSmallTablesOfRowsAlone) {
  std::vector<varve::Run> runs(1);
  runs[0].tables = {{.size = 1, .first_key = "a", .last_key = "b", .blob_bytes = 1, .due = true},
                    {.size = 1, .first_key = "c", .last_key = "d", .blob_bytes = 1},
                    {.size = 1, .first_key = "e", .last_key = "f"}};
  EXPECT_EQ(NextSlice(runs, {}).value_or(Slice{}).last_key, "d");
}

TEST(BlobCollection, BacklogCountsTheSmallBlobsThatWaitForLaterPasses) {
  constexpr uint64_t kBlobs = 1000;
  TestTree tree(
      {.blob_bytes = 10 * kValueBytes, .small_blobs = 100, .step_bytes = 10 * kValueBytes});
  for (uint64_t key = 0; key < kBlobs; ++key) tree.Put(Key(key), tree.Noise(kValueBytes));
  ASSERT_TRUE(tree.Commit(tree.RunFlush()).ok());
  ASSERT_TRUE(tree.Commit(tree.RunCompaction(Chore::kDrain)).ok());
  ASSERT_LT(tree.tree().blobs.Draining().size(), kBlobs / 10);
  EXPECT_GT(BacklogOf(tree.checkpoint())[Chore::kDrain], kBlobs * kValueBytes * 3 / 4);
}

TEST(BlobCollection, LoadInBlobsOfAFewMiBIsNotCopiedAgain) {
  TestTree tree({.small_blobs = 1});
  for (uint64_t key = 0; key < 20; ++key) PutTogether(tree, {key}, kMiB);
  EXPECT_EQ(tree.Cycle(), 0);
  PutTogether(tree, {20}, kMiB);
  tree.Cycle();
  EXPECT_EQ(tree.tree().blobs.size(), 15 + 1);
}

TEST(BlobCollection, FewDeadDocumentsDoNotCauseTheRowsToBeRewritten) {
  TestTree tree;
  for (int i = 0; i < 2000; ++i) tree.Put(fmt::format("row/{}", i), tree.Noise(500));
  for (int i = 0; i < 1000; ++i) tree.Put(Key(i), tree.Noise(kValueBytes));
  tree.Cycle();
  for (int i = 0; i < 100; ++i) tree.Delete(Key(i));
  EXPECT_EQ(tree.CycleWithoutHistory(), 0);
  for (int i = 100; i < 600; ++i) tree.Delete(Key(i));
  tree.CycleWithoutHistory();
  EXPECT_EQ(tree.objects().Names("blobs/").size(), 400);
}

TEST(BlobCollection, DamagedAndMissingBlobsStopNoCheckpointAndHideNoError) {
  TestTree tree(kSmall);
  tree.objects().FlipBit(PutTogether(tree, {0, 1, 2, 3, 4, 5, 6, 7}), 100);
  tree.objects().Remove(PutTogether(tree, {10, 11, 12, 13}));
  tree.objects().Remove(PutTogether(tree, {20}, 100));
  for (const int key : {2, 3, 4, 5, 6, 7, 11, 12, 13}) tree.Delete(Key(key));
  EXPECT_GT(tree.CycleWithoutHistory(), 0);

  EXPECT_EQ(tree.CycleWithoutHistory(), 0);
  EXPECT_TRUE(tree.Get(Key(0)).Is(ErrorCode::kCorrupt));
  EXPECT_TRUE(tree.Get(Key(1)).ok());
  EXPECT_TRUE(tree.Get(Key(10)).Is(ErrorCode::kNotFound));
  EXPECT_TRUE(tree.Get(Key(20)).Is(ErrorCode::kNotFound));
  tree.ExpectBlobsCounted();
}

TEST(Sweep, WithManyBlobsFindsNewGarbageAtOnceAndLateUploadsInTime) {
  TestTree tree({.large_value_bytes = 1, .listed_objects = 40});
  for (int i = 0; i < 2000; ++i) tree.Put(Key(i), tree.Noise(100));
  tree.Cycle();
  const std::string late = ObjectName(ObjectKind::kBlob, {Timestamp{1500}, 1});
  tree.objects().Write(late, Bytes());

  for (int i = 0; i < 900; ++i) tree.Delete(Key(i));
  tree.Put("brief", tree.Noise(100));
  tree.Delete("brief");
  tree.CycleWithoutHistory();
  EXPECT_TRUE(tree.objects().Read(late)) << "old tickets were not listed again";
  EXPECT_EQ(tree.objects().Names("blobs/").size(), 1100 + 1);

  for (int i = 0; i < 1100 / 40 + 1; ++i) tree.Cycle();
  tree.ExpectNoGarbage();
}

TEST(Sweep, SparesARunningJobsTablesAndForeignObjects) {
  TestTree tree;
  tree.objects().Write("tables/notes.txt", Bytes());
  tree.Put("key", "value");
  const TestTree::Done flush = tree.RunFlush();
  ASSERT_TRUE(tree.Commit(tree.RunCompaction()).ok());
  ASSERT_TRUE(tree.Sweep().ok());
  ASSERT_TRUE(tree.Commit(flush).ok());
  EXPECT_EQ(*tree.Get("key"), "value");
  EXPECT_TRUE(tree.objects().Read("tables/notes.txt"));
}

}  // namespace
}  // namespace varve
