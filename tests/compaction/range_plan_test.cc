#include "compaction/range_plan.h"

#include <gmock/gmock.h>

#include "compaction/range_cuts.h"

namespace varve {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Field;
using testing::Ge;
using testing::IsEmpty;
using testing::Le;
using Ranges = std::vector<OwnedRange>;

constexpr RangeGoal kGoal{.room_bytes = 1000, .ranges = 20};

std::string KeyOf(int number) { return fmt::format("k{:06}", number); }

// Tables of 1,000 bytes, which share the keys from `first` up to `end` evenly.
varve::Run RunOf(int first, int end, int tables) {
  varve::Run run;
  const int step = (end - first) / tables;
  for (int key = first; key < end; key += step) {
    run.tables.push_back(
        {.size = 1000, .first_key = KeyOf(key), .last_key = KeyOf(key + step - 1)});
  }
  return run;
}

auto AreLevelAround(uint64_t bytes) {
  return Each(Field(&OwnedRange::bytes, AllOf(Ge(bytes * 2 / 5), Le(bytes * 3 / 2))));
}

TEST(PlanRanges, MakesNoneWhileTheTablesFitAndDoesNotFlap) {
  const Tree tree{.row_runs = {RunOf(0, 10'000, 100)}};
  EXPECT_THAT(PlanRanges(tree, {}, {100'000, 20}), IsEmpty());
  const Ranges ranges = PlanRanges(tree, {}, {99'000, 20});
  EXPECT_THAT(ranges, AllOf(testing::SizeIs(Ge(14)), AreLevelAround(5000)));
  EXPECT_EQ(ranges.front().first_key, "");
  EXPECT_EQ(PlanRanges(tree, ranges, {110'000, 20}), ranges);
  EXPECT_THAT(PlanRanges(tree, ranges, {130'000, 20}), IsEmpty());
  EXPECT_THAT(PlanRanges(tree, ranges, RangeGoal::None()), IsEmpty());
}

TEST(PlanRanges, ALoneLeaderNeitherMakesNorDropsThem) {
  const Tree tree{.row_runs = {RunOf(0, 10'000, 100)}};
  const RangeGoal alone = RangeGoal::For(std::vector<uint64_t>{1000});
  const Ranges ranges = PlanRanges(tree, {}, kGoal);
  EXPECT_THAT(PlanRanges(tree, {}, alone), IsEmpty());
  EXPECT_EQ(PlanRanges(tree, ranges, alone), ranges);
}

TEST(PlanRanges, FlushesAndRewritesChangeNothing) {
  const Ranges ranges = PlanRanges({.row_runs = {RunOf(0, 10'000, 100)}}, {}, kGoal);
  const Tree later{.row_runs = {RunOf(0, 10'000, 4), RunOf(0, 10'000, 8), RunOf(7, 10'007, 100)}};
  EXPECT_EQ(PlanRanges(later, ranges, kGoal), ranges);
}

TEST(PlanRanges, FollowsGrowthInOnePlaceAndItsEnd) {
  const varve::Run old = RunOf(0, 100'000, 100);
  const Ranges ranges = PlanRanges({.row_runs = {old}}, {}, kGoal);
  const Ranges grown = PlanRanges({.row_runs = {RunOf(50'100, 50'500, 40), old}}, ranges, kGoal);
  EXPECT_THAT(grown, AreLevelAround(7000));
  const auto kept = std::ranges::count_if(
      ranges, [&](const OwnedRange& range) { return std::ranges::count(grown, range) == 1; });
  EXPECT_GE(kept, std::ssize(ranges) - 2);
  EXPECT_LE(PlanRanges({.row_runs = {old}}, grown, kGoal).size(), ranges.size() + 1);
}

TEST(PlanRanges, KeysOfLargeValuesGetARangeOfTheirOwn) {
  Tree tree{.row_runs = {RunOf(0, 10'000, 100)}};
  tree.row_runs[0].tables[0].blob_bytes = kGiB;
  const Ranges ranges = PlanRanges(tree, {}, kGoal);
  EXPECT_TRUE(ranges[0].mostly_values);
  EXPECT_EQ(ranges[1].first_key, KeyOf(100));
  EXPECT_EQ(std::ranges::count(ranges, true, &OwnedRange::mostly_values), 1);
}

TEST(PlanRanges, KeysThatDifferOnlyFarInAreOneRange) {
  Tree tree{.row_runs = {RunOf(0, 10'000, 100)}};
  for (TableInfo& table : tree.row_runs[0].tables) {
    table.first_key.insert(0, kRangeKeyBytes, 'x');
    table.last_key.insert(0, kRangeKeyBytes, 'x');
  }
  EXPECT_EQ(PlanRanges(tree, {}, kGoal).size(), 1);
}

TEST(RangeCuts, EndsTablesWithRangesUnlessTheyWouldBeTiny) {
  const Ranges ranges = {{""}, {"b"}, {"c"}, {"d"}, {"e"}};
  RangeCuts cuts(ranges, {.table_bytes = 6400});
  std::string cut_before;
  for (const std::string key : {"a1", "a2", "b1", "c1", "c2", "e1", "f1"}) {
    if (cuts.CutsBefore(key)) cut_before += key;
    cuts.Count({.key = key, .payload = std::string(60, 'v')});
  }
  EXPECT_EQ(cut_before, "b1e1");
}

}  // namespace
}  // namespace varve
