// Snapshots against a plain multi-version map, however the rows are spread over layers.
#include <map>

#include <gtest/gtest.h>

#include "base/async.h"
#include "base/hooks.h"
#include "tests/layers/test_layers.h"

namespace varve {
namespace {

constexpr uint64_t kSeeds = 150;

bool Holds(const KeyRange& range, const std::string& key) {
  const auto& [lower, upper, prefix] = range;
  return key.starts_with(prefix) &&
         (!lower || (lower->inclusive ? key >= lower->key : key > lower->key)) &&
         (!upper || (upper->inclusive ? key <= upper->key : key < upper->key));
}

// One random history, and several Views of it, as different nodes might have at different times.
class Trial {
 public:
  explicit Trial(uint64_t seed, bool in_ranges = false)
      : random_(seed),
        rows_(in_ranges ? RandomRangeRows(random_, random_.Spread(50, 2'000))
                        : RandomRows(random_, random_.Spread(1, 800))) {
    for (ViewPtr& view : views_) view = RandomView();
  }

  void CheckGet() {
    const Timestamp ts = RandomTs();
    const std::string key = SomeKey();
    const ValueRange part =
        random_.Chance(0.5) ? ValueRange{} : ValueRange{random_.Below(60), random_.Below(60)};
    const std::map<std::string, TestRow> state = StateAt(ts);
    const TestRow expected = state.contains(key) ? state.at(key) : TestRow{};

    const Entry entry = *test_.Get(random_.Pick(views_), ts, key, part);
    EXPECT_EQ(entry.version, expected.ts);
    EXPECT_EQ(entry.value_size, expected.payload.size());
    EXPECT_EQ(entry.value.view(),
              expected.payload.substr(std::min(part.offset, expected.payload.size()), part.size));
  }

  // Each page comes from any of the Views.
  void CheckScan() {
    const Timestamp ts = RandomTs();
    RangeQuery query = RandomQuery();
    TestRows expected;
    for (auto& [key, row] : StateAt(ts)) {
      if (query.keys_only) row.payload.clear();
      if (Holds(query.range, key)) expected.push_back(row);
    }

    TestRows scanned;
    while (true) {
      const Page page = *test_.Range(random_.Pick(views_), ts, query);
      EXPECT_EQ(page.ts, ts);
      ASSERT_LE(page.rows.size(), query.limit);
      std::ranges::copy(RowsOf(page), std::back_inserter(scanned));
      if (!page.next) break;
      ASSERT_TRUE(Holds(query.range, *page.next)) << "next must advance";
      Resume(query, page);
    }
    EXPECT_EQ(scanned, Sorted(expected, query.reverse));
  }

  void CheckHistory() {
    const std::string key = SomeKey();
    const size_t limit = random_.Spread(1, 1'000);
    TestRows expected;
    for (const TestRow& row : Sorted(rows_)) {
      if (row.key == key && row.ts > horizon_) expected.push_back(row);
    }
    if (const auto state = StateAt(horizon_); state.contains(key)) {
      expected.push_back(state.at(key));
    }
    expected.resize(std::min(expected.size(), limit));

    const auto history = test_.History(random_.Pick(views_), key, limit);
    TestRows listed;
    for (const HistoryEntry& entry : *history) {
      listed.push_back({key, entry.version, entry.value ? RowKind::kInline : RowKind::kDelete,
                        std::string(entry.value.value_or(Bytes()).view())});
    }
    EXPECT_EQ(listed, expected);
  }

 private:
  std::map<std::string, TestRow> StateAt(Timestamp ts) const {
    std::map<std::string, TestRow> state;
    for (const TestRow& row : rows_) {
      if (row.ts > ts) break;
      state[row.key] = row;
      if (row.kind == RowKind::kDelete) state.erase(row.key);
    }
    return state;
  }

  // Half of the Views lack all that compaction may drop.
  ViewPtr RandomView() {
    const bool compacted = random_.Chance(0.5);
    const std::map<std::string, TestRow> kept = StateAt(horizon_);
    std::vector<TestRows> layers(1);
    const double cut_chance =
        static_cast<double>(random_.Below(8)) / static_cast<double>(rows_.size());
    for (const TestRow& row : rows_) {
      if (compacted && row.ts <= horizon_ && !(kept.contains(row.key) && kept.at(row.key) == row)) {
        continue;
      }
      while (random_.Chance(std::min(cut_chance, 0.5))) layers.emplace_back();
      layers.back().push_back(row);
    }
    const auto cut = layers.begin() + static_cast<ptrdiff_t>(random_.Between(0, layers.size()));
    View view = *test_.MakeView({layers.begin(), cut}, {cut, layers.end()}, horizon_);
    view.gaps = gaps_;
    return std::make_shared<View>(std::move(view));
  }

  Timestamp RandomTs() {
    return horizon_ + random_.Between(Duration(), rows_.back().ts - horizon_);
  }
  std::string SomeKey() {
    return random_.Chance(0.7) ? random_.Pick(rows_).key : RandomKey(random_);
  }

  RangeQuery RandomQuery() {
    RangeQuery query{.reverse = random_.Chance(0.5),
                     .limit = random_.Spread(1, 500),
                     .keys_only = random_.Chance(0.3)};
    if (random_.Chance(0.4)) query.range.lower = Bound{SomeKey(), random_.Chance(0.5)};
    if (random_.Chance(0.4)) query.range.upper = Bound{SomeKey(), random_.Chance(0.5)};
    if (random_.Chance(0.3)) query.range.prefix = SomeKey().substr(0, random_.Between(1, 3));
    return query;
  }

  sim::Random random_;
  TestLayers test_{RandomTuning(random_), random_.OneOf({size_t{1}, 64 * kKiB, 64 * kMiB})};
  TestRows rows_;
  Timestamp horizon_ = random_.Pick(rows_).ts - 1us;
  // What a scan of one View finds out, a scan of any other may use.
  std::shared_ptr<Gaps> gaps_ = std::make_shared<Gaps>();
  std::array<ViewPtr, 3> views_;
};

void RunTrials(void (Trial::*check)(), int checks_per_seed, bool in_ranges = false) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    Trial trial(seed, in_ranges);
    for (int i = 0; i < checks_per_seed && !testing::Test::HasFailure(); ++i) (trial.*check)();
  }
}

TEST(SnapshotModel, GetGivesTheStateAtItsTimestamp) { RunTrials(&Trial::CheckGet, 40); }
TEST(SnapshotModel, ScanAcrossViewsSkipsAndRepeatsNothing) { RunTrials(&Trial::CheckScan, 15); }

class BranchCounts final : public Hooks {
 public:
  BranchCounts() : replaced_(std::exchange(installed, this)) {}
  BranchCounts(const BranchCounts&) = delete;
  BranchCounts& operator=(const BranchCounts&) = delete;
  ~BranchCounts() override { installed = replaced_; }

  Future<Done> Pause(std::string_view /*point*/) override { return Yield(); }
  void Reached(std::string_view name) override { ++counts[name]; }

  std::map<std::string_view, int> counts;

 private:
  Hooks* replaced_;
};

TEST(SnapshotModel, ScanSkipsGapsAndNoKeyThatIsPresent) {
  BranchCounts branches;
  RunTrials(&Trial::CheckScan, 30, /*in_ranges=*/true);
  for (const char* skip :
       {"scan.gap_entered", "table.sections_skipped", "ingest.stretches_skipped"}) {
    EXPECT_GT(branches.counts[skip], 300) << skip;
  }
}

TEST(SnapshotModel, HistoryIsTheSameWhateverWasCompacted) { RunTrials(&Trial::CheckHistory, 10); }

}  // namespace
}  // namespace varve
