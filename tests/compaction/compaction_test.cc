#include <gtest/gtest.h>

#include "tests/compaction/test_tree.h"

namespace varve {
namespace {

// The defaults, at a five-hundredth of the size.
constexpr StorageTuning kSmall{
    .table_bytes = 64 * kKiB, .blob_bytes = 64 * kKiB, .step_bytes = 1 * kMiB};

std::string Key(uint64_t number) { return fmt::format("key/{:08}", number); }

class CompactionTest : public testing::Test {
 protected:
  void Load(uint64_t rows) {
    for (uint64_t i = 0; i < rows; ++i) tree_.Put(Key(i), tree_.Noise(200));
    tree_.Cycle();
  }
  uint64_t stored() { return tree_.objects().TotalBytes("tables/"); }

  TestTree tree_{kSmall};
};

TEST_F(CompactionTest, LoadInKeyOrderIsWrittenAboutOnce) {
  for (uint64_t i = 0; i < 100'000; ++i) {
    tree_.Put(Key(i), tree_.Noise(200));
    if (i % 2000 == 1999) tree_.CycleWithoutHistory();
  }
  EXPECT_LT(tree_.table_bytes_written(), stored() * 11 / 10);
  EXPECT_LE(tree_.tree().row_runs.size(), kSmall.runs);
  tree_.ExpectReadsMatch();
}

// As when several connections each send the next rows.
TEST_F(CompactionTest, LoadNearlyInKeyOrderIsWrittenAboutOnce) {
  for (uint64_t i = 0; i < 100'000; ++i) {
    tree_.Put(Key(i ^ 15), tree_.Noise(200));
    if (i % 1001 == 1000) tree_.CycleWithoutHistory();
    ASSERT_LE(tree_.tree().row_runs.size(), kSmall.runs);
  }
  EXPECT_LT(tree_.table_bytes_written(), stored() * 11 / 10);
  tree_.ExpectReadsMatch();
}

TEST_F(CompactionTest, LoadInRandomOrderIsWrittenAFewTimes) {
  for (uint64_t i = 0; i < 100'000; ++i) {
    tree_.Put(Key(i * 61'803 % 100'000), tree_.Noise(200));
    if (i % 2000 == 1999) tree_.CycleWithoutHistory();
    ASSERT_LE(tree_.tree().row_runs.size(), kSmall.runs);
  }
  EXPECT_LT(tree_.table_bytes_written(), 4 * stored());
  tree_.ExpectReadsMatch();
}

TEST_F(CompactionTest, TinyFlushesNeitherPileUpNorRewriteTheRest) {
  Load(20'000);
  const uint64_t loaded = tree_.table_bytes_written();
  for (int i = 0; i < 500; ++i) {
    tree_.Put(Key(tree_.random().Below(20'000)), tree_.Noise(200));
    tree_.CycleWithoutHistory();
    ASSERT_LE(tree_.tree().row_runs.size(), kSmall.runs);
  }
  EXPECT_LT(tree_.table_bytes_written() - loaded, loaded / 4);
}

TEST_F(CompactionTest, IdleCyclesWriteNoTable) {
  Load(1000);
  const std::vector<std::string> tables = tree_.objects().Names("tables/");
  for (int i = 0; i < 20; ++i) EXPECT_EQ(tree_.CycleWithoutHistory(), 0);
  EXPECT_EQ(tree_.objects().Names("tables/"), tables);
}

TEST_F(CompactionTest, OneStepOfALongMergeIsBounded) {
  for (int round = 0; round < 2; ++round) Load(30'000);
  tree_.state().horizon = tree_.now();
  ASSERT_TRUE(tree_.Commit(tree_.RunFlush()).ok());
  while (NeedsCompaction(tree_.checkpoint())) {
    const uint64_t before = tree_.table_bytes_written();
    ASSERT_TRUE(tree_.Commit(tree_.RunCompaction()).ok());
    EXPECT_LT(tree_.table_bytes_written() - before, 2 * kSmall.step_bytes);
  }
  EXPECT_EQ(tree_.tree().row_runs.size(), 1);
}

TEST_F(CompactionTest, HistoryIsKeptUntilTheHorizonPassesAndThenFreedWithoutWrites) {
  Load(5000);
  const uint64_t live = stored();
  for (int round = 0; round < 4; ++round) Load(5000);
  EXPECT_GT(stored(), 4 * live);
  tree_.ExpectReadsMatch();

  tree_.CycleWithoutHistory();
  EXPECT_LT(stored(), live * 11 / 10);
  tree_.ExpectReadsMatch();
}

TEST_F(CompactionTest, TinyDeletesFreeTheRowsBeneathThem) {
  Load(10'000);
  const uint64_t loaded = stored();
  for (uint64_t i = 0; i < 10'000; i += 2) tree_.Delete(Key(i));
  tree_.CycleWithoutHistory();
  EXPECT_LT(stored(), loaded * 6 / 10);
  for (const TableInfo& table : tree_.Tables()) EXPECT_EQ(table.deletes, 0);
}

TEST_F(CompactionTest, DeleteOutlivesAMergeThatLeavesItsKeyBeneath) {
  Load(10'000);
  tree_.Delete(Key(7));
  int steps = 0;
  for (uint64_t i = 0; i < 8; ++i) {
    tree_.Put(Key(100 + i), "new");
    steps += tree_.CycleWithoutHistory();
  }
  EXPECT_GT(steps, 0);
  EXPECT_EQ(*tree_.Get(Key(7)), std::nullopt);
}

TEST_F(CompactionTest, SteadyOverwritesLevelOffWithinOneAndAHalfTimesTheLiveData) {
  Load(20'000);
  const uint64_t live = stored();
  for (int round = 0; round < 100; ++round) {
    for (int i = 0; i < 500; ++i) tree_.Put(Key(tree_.random().Below(20'000)), tree_.Noise(200));
    tree_.CycleWithoutHistory();
    ASSERT_LT(stored(), live * 3 / 2);
  }
}

TEST_F(CompactionTest, ExpiredTokensAreDroppedWithoutWriting) {
  tree_.PutToken("old");
  tree_.Cycle();
  tree_.state().token_horizon = tree_.now();
  tree_.PutToken("young");
  ASSERT_TRUE(tree_.Commit(tree_.RunFlush()).ok());

  const sim::SimStore::Trap writes(tree_.objects(), {sim::StoreOp::kCreate, "tables/"},
                                   sim::Fate::kNormal);
  tree_.Cycle();
  EXPECT_FALSE(tree_.HasToken("old"));
  EXPECT_TRUE(tree_.HasToken("young"));
  EXPECT_TRUE(writes.caught().empty());
}

TEST_F(CompactionTest, CancelledOrFailedFlushLeavesNothingAfterTheNextSweep) {
  for (uint64_t i = 0; i < 10'000; ++i) tree_.Put(Key(i), tree_.Noise(200));
  tree_.cancelled() = true;
  EXPECT_TRUE(tree_.Commit(tree_.RunFlush()).Is(ErrorCode::kUnavailable));
  tree_.cancelled() = false;
  {
    const sim::SimStore::Trap late(tree_.objects(), {sim::StoreOp::kCreate}, sim::Fate::kLoseReply);
    EXPECT_TRUE(tree_.Commit(tree_.RunFlush()).Is(ErrorCode::kUnavailable));
  }
  tree_.Cycle();
  tree_.ExpectReadsMatch();
  tree_.ExpectNoGarbage();
}

TEST_F(CompactionTest, DamagedTableFailsTheStepInsteadOfLosingRows) {
  for (int round = 0; round < 2; ++round) Load(1000);
  tree_.objects().FlipBit(ObjectName(ObjectKind::kTable, tree_.Tables().front().id), 100);
  tree_.state().horizon = tree_.now();
  ASSERT_TRUE(tree_.Commit(tree_.RunFlush()).ok());
  EXPECT_TRUE(tree_.RunCompaction().edit.Is(ErrorCode::kCorrupt));
}

}  // namespace
}  // namespace varve
