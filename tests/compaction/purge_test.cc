#include <gtest/gtest.h>

#include "tests/compaction/test_tree.h"

namespace varve {
namespace {

// The defaults, at a thousandth of the size.
constexpr StorageTuning kSmall{
    .table_bytes = 32 * kKiB, .blob_bytes = 32 * kKiB, .step_bytes = 512 * kKiB};
constexpr uint64_t kRows = 20'000;
constexpr size_t kDocumentBytes = 50'000;

// Documents and rows, each in a key range of their own, with one cycle of history.
class PurgeTest : public testing::Test {
 protected:
  void Load(uint64_t documents) {
    for (uint64_t i = 0; i < documents; ++i) PutDocument(i);
    for (uint64_t i = 0; i < kRows; ++i) PutRow(i);
    Cycle();
    live_ = stored("tables/");
  }
  void PutDocument(uint64_t i) {
    tree_.Put(fmt::format("document/{:08}", i), std::string(kDocumentBytes, 'd'));
  }
  void PutRow(uint64_t i) { tree_.Put(fmt::format("shipment/{:08}", i), tree_.Noise(200)); }
  void OverwriteRows(int count) {
    while (count-- > 0) PutRow(tree_.random().Below(kRows));
  }
  // Gives the bytes of tables that it wrote.
  uint64_t Cycle() {
    const uint64_t before = tree_.table_bytes_written();
    tree_.state().horizon = std::exchange(last_cycle_, tree_.now());
    tree_.Cycle();
    return tree_.table_bytes_written() - before;
  }
  uint64_t stored(std::string_view prefix) { return tree_.objects().TotalBytes(prefix); }

  TestTree tree_{kSmall};
  Timestamp last_cycle_;
  uint64_t live_ = 0;
};

TEST_F(PurgeTest, DeadDocumentsAreFreedWithoutRewritingTheRows) {
  constexpr uint64_t kDocuments = 20;
  Load(kDocuments);
  uint64_t written = 0;
  for (int cycle = 0; cycle < 30; ++cycle) {
    for (uint64_t i = 0; i < kDocuments; ++i) PutDocument(i);
    OverwriteRows(20);
    written += Cycle();
    ASSERT_LT(stored("blobs/"), 4 * kDocuments * kDocumentBytes);
  }
  EXPECT_LT(written, live_ / 4);
  tree_.ExpectReadsMatch();
}

TEST_F(PurgeTest, LiveDocumentsDoNotHideDeadRows) {
  Load(500);
  for (int cycle = 0; cycle < 60; ++cycle) {
    OverwriteRows(500);
    Cycle();
    ASSERT_LT(stored("tables/"), live_ * 3 / 2);
  }
}

TEST_F(PurgeTest, EvenOverwritesAreFreedALittleAtATime) {
  Load(0);
  for (int cycle = 0; cycle < 150; ++cycle) {
    OverwriteRows(200);
    ASSERT_LT(Cycle(), live_ / 2);
    ASSERT_LT(stored("tables/"), live_ * 7 / 5);
  }
  tree_.ExpectReadsMatch();
}

TEST_F(PurgeTest, AFalseMarkOfDeathCostsOnePurge) {
  Load(0);
  PutRow(0);
  // As if each sampled key had the hash of one that this flush wrote.
  TestTree::Done flush = tree_.RunFlush();
  for (const TableInfo& table : tree_.Tables()) {
    for (const RowSample& sample : table.samples) {
      flush.edit->overwritten[sample.key_hash] = tree_.now();
    }
  }
  ASSERT_TRUE(tree_.Commit(flush).ok());
  const uint64_t before = tree_.table_bytes_written();
  tree_.state().horizon = tree_.now();
  PutRow(1);
  tree_.Cycle();
  EXPECT_LT(tree_.table_bytes_written() - before, 2 * live_);
  tree_.ExpectReadsMatch();
}

}  // namespace
}  // namespace varve
