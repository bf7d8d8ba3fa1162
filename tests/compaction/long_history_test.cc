#include <gtest/gtest.h>

#include "tests/compaction/test_tree.h"

namespace varve {
namespace {

constexpr StorageTuning kSmall{.table_bytes = 16 * kKiB, .step_bytes = 256 * kKiB};
constexpr size_t kValueBytes = 500;

// One key is overwritten among quiet neighbours, and the horizon stands still.
class LongHistoryTest : public testing::Test {
 protected:
  LongHistoryTest() {
    for (int flush = 0; flush < 20; ++flush) {
      for (const char* neighbour : {"a", "z"}) {
        tree_.Put(fmt::format("{}/{}", neighbour, flush), tree_.Noise(kValueBytes));
      }
      for (int i = 0; i < 100; ++i) versions_.push_back(tree_.Put("hot", tree_.Noise(kValueBytes)));
      tree_.Cycle();
    }
  }

  TestTree tree_{kSmall};
  std::vector<Timestamp> versions_;
};

TEST_F(LongHistoryTest, TablesStaySmall) {
  for (const TableInfo& table : tree_.Tables()) EXPECT_LT(table.size, 2 * kSmall.table_bytes);
}

TEST_F(LongHistoryTest, EveryVersionIsFound) {
  for (const Timestamp ts : versions_) {
    tree_.ExpectReadsMatchAt(ts);
    ASSERT_FALSE(HasFailure());
  }
}

TEST_F(LongHistoryTest, IsNotRewrittenByMerges) {
  EXPECT_LT(tree_.table_bytes_written(), tree_.objects().TotalBytes("tables/") * 5 / 4);
}

TEST_F(LongHistoryTest, IsDroppedUnread) {
  const std::vector<TableInfo> tables = tree_.Tables();
  const auto oldest = std::ranges::find_if(tables, [&](const TableInfo& table) {
    return table.first_key == "hot" && table.oldest_ts == versions_.front();
  });
  ASSERT_NE(oldest, tables.end());
  tree_.objects().FlipBit(ObjectName(ObjectKind::kTable, oldest->id), 100);
  tree_.state().horizon = tree_.now();
  ASSERT_TRUE(tree_.Commit(tree_.RunFlush()).ok());
  while (NeedsCompaction(tree_.checkpoint())) ASSERT_TRUE(tree_.Commit(tree_.RunCompaction()).ok());
  tree_.ExpectReadsMatch();
}

TEST_F(LongHistoryTest, IsFreedUpToTheHorizon) {
  tree_.state().horizon = versions_[1900];
  tree_.Cycle();
  EXPECT_LT(tree_.objects().TotalBytes("tables/"), 200 * kValueBytes);
  tree_.ExpectReadsMatch();
}

}  // namespace
}  // namespace varve
