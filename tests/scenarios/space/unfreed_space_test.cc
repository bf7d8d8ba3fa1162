// Deleted rows whose room does not come back.
#include <gtest/gtest-spi.h>

#include "base/split_mix.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

class DeletedRows : public testing::Test {
 protected:
  static std::string Key(int row) { return fmt::format("{:08}", row); }

  // One commit, of values that do not compress.
  std::string PutRows(int first, int count, size_t bytes) {
    Commit commit;
    for (int i = 0; i < count; ++i) {
      std::vector<uint64_t> words(bytes / sizeof(uint64_t));
      for (uint64_t& word : words) word = random_.Next();
      std::string value(reinterpret_cast<const char*>(words.data()),
                        words.size() * sizeof(uint64_t));
      commit.ops.push_back({.key = Key(first + i), .value = Bytes(std::move(value))});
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

  // The least reserve is scaled down, as the stores are.
  TestCluster cluster_{{.nodes = 1, .node = {.tuning = {.reserve_bytes = kMiB}}}};
  TestNode& node_ = cluster_.leader();
  SimStore& store_ = cluster_.store();
  SplitMix random_{1};
};

TEST_F(DeletedRows, OpenBugStayForGoodIfTheyHadManyVersions) {
  cluster_.Set("retention", 20s);
  cluster_.Checkpoint();
  for (int version = 0; version < 16; ++version) ASSERT_EQ(PutRows(0, 500, 8 * kKiB), "OK");
  cluster_.Checkpoint();
  cluster_.Set("checkpoint-interval", 1s);
  cluster_.RunFor(10s);
  DeleteAtRandom(500, 100);
  cluster_.RunFor(2min);
  ASSERT_THAT(node_.Scan(), testing::IsEmpty());
  const uint64_t left = store_.TotalBytes("blobs/");
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(left, 100 * kKiB), "left");
}

TEST_F(DeletedRows, OpenBugLeaveAStoreFullIfTheLoadOutranTheReserve) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "OK"), "FULL");
}

TEST_F(DeletedRows, OpenBugFailToBePurgedBesideAWholeReserve) {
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
  // Each is a spell of FULL. One for each table would do, if the next try had the reserve.
  const uint64_t failures = cluster_.times_reached("checkpoint.job_abandoned");
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(failures, 4), "failures");
}

}  // namespace
}  // namespace varve::sim
