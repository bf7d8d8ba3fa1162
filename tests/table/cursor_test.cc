#include <gtest/gtest.h>

#include "base/limits.h"
#include "table/merging_cursor.h"
#include "table/run_cursor.h"
#include "tests/table/test_storage.h"

namespace varve {
namespace {

TableReadOptions RandomOptions(sim::Random& random) {
  return {.lane = random.OneOf({Lane::kBulk, Lane::kClient}),
          .read_ahead_bytes = random.Spread(1, 1 * kMiB)};
}

TEST(RunCursor, WalksLikeSortedRows) {
  for (uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    sim::Random random(seed);
    TestStorage test(RandomTuning(random), random.OneOf({size_t{1}, 64 * kKiB, 64 * kMiB}));
    const TestRows rows = RandomRows(random, random.Spread(1, 1'500));
    const std::vector<TableInfo> run = test.WriteRun(rows);

    EXPECT_EQ(*test.Drain(*NewRunCursor(test.storage(), run)), Sorted(rows));
    for (int walk = 0; walk < 6; ++walk) {
      std::string key;
      const CursorStart start = RandomStart(random, rows, key);
      test.ExpectWalk(*NewRunCursor(test.storage(), run, start, RandomOptions(random)), start, rows,
                      random);
    }
  }
}

TEST(MergingCursor, WalksLikeAllTheRowsSorted) {
  for (uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    sim::Random random(seed);
    TestStorage test(RandomTuning(random));
    const TestRows rows = RandomRows(random, random.Spread(1, 1'500));
    std::vector<TestRows> shares(random.Between(1, 7));
    for (const TestRow& row : rows) random.Pick(shares).push_back(row);
    std::vector<std::vector<TableInfo>> runs(shares.size());
    std::ranges::transform(shares, runs.begin(), [&](const auto& s) { return test.WriteRun(s); });

    for (int walk = 0; walk < 4; ++walk) {
      std::string key;
      const CursorStart start = RandomStart(random, rows, key);
      std::vector<std::unique_ptr<RowCursor>> cursors;
      cursors.reserve(runs.size());
      for (const auto& run : runs) {
        cursors.push_back(NewRunCursor(test.storage(), run, start, RandomOptions(random)));
      }
      test.ExpectWalk(*NewMergingCursor(std::move(cursors), start.reverse), start, rows, random);
    }
  }
}

TEST(RunCursor, SkipsOnlyRowsOutsideThePeriod) {
  size_t spared = 0;
  for (uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    sim::Random random(seed);
    TestStorage test(RandomTuning(random), random.OneOf({size_t{1}, 64 * kMiB}));
    const auto draw_rows = random.OneOf({RandomRows, RandomRangeRows});
    const TestRows rows = draw_rows(random, random.Spread(1, 1'500));
    const std::vector<TableInfo> run = test.WriteRun(rows);
    for (const bool reverse : {false, true, false, true}) {
      const auto cursor =
          NewRunCursor(test.storage(), run, {.reverse = reverse}, RandomOptions(random));
      spared +=
          test.ExpectSkips(*cursor, reverse, rows, random, [](const TestRow&) { return true; });
    }
  }
  EXPECT_GT(spared, 30'000);
}

TEST(RunCursor, BulkReadTakesFewGetsAndLeavesTheMemoryCacheAlone) {
  TestStorage test;
  const TestRows rows = NumberedRows(100'000, Timestamp{5});
  const std::vector<TableInfo> run = test.WriteRun(rows);

  EXPECT_EQ(*test.Drain(*NewRunCursor(test.storage(), run)), rows);
  EXPECT_EQ(test.gets(), 3) << "the root, the index blocks and the data blocks";
  EXPECT_EQ(test.storage().cache->memory_bytes(), 0);
}

TEST(RunCursor, DoesNotOpenTablesThatAreTooNewOrPastTheStop) {
  TestStorage test;
  const std::vector<TableInfo> run = test.WriteRun(NumberedRows(10, Timestamp{5}));

  EXPECT_TRUE(NewRunCursor(test.storage(), run, {}, {.at = Timestamp{4}})->done());
  EXPECT_TRUE(NewRunCursor(test.storage(), run, {}, {.stop_key = "a"})->done());
  EXPECT_TRUE(NewRunCursor(test.storage(), run, {.reverse = true}, {.stop_key = "z"})->done());
}

TEST(RunCursor, CarriesTheLongestKeysAndValuesLargerThanABlock) {
  TestStorage test;
  const TestRows rows = {{std::string(kMaxKeyBytes, 'a'), Timestamp::Max(), RowKind::kInline,
                          std::string(3 * kMiB, 'x')},
                         {std::string(kMaxKeyBytes, '\xff'), Timestamp{1}, RowKind::kPointer, "p"}};
  const std::vector<TableInfo> run = test.WriteRun(rows);

  EXPECT_EQ(*test.Drain(*NewRunCursor(test.storage(), run)), rows);
}

}  // namespace
}  // namespace varve
