// What scans cost behind deleted rows and rows that are too new, counted in rows stepped over.
#include "layers/gaps.h"

#include <gtest/gtest.h>

#include "base/counter.h"
#include "layers/gap_finder.h"
#include "tests/layers/test_layers.h"

namespace varve {
namespace {

constexpr size_t kRows = 30'000;
// For each layer, a few sections.
constexpr uint64_t kFewRows = 600;
constexpr StorageTuning kTuning{.table_bytes = 128 * kKiB, .page_steps = 9'000, .skip_rows = 64};

uint64_t PassedRows() {
  return (*std::ranges::find(Counter::All(), "scan_passed_rows", &Counter::name))->total();
}

TestRow Put(std::string key, int64_t ts) { return {std::move(key), Timestamp{ts}}; }
TestRows Puts(int64_t ts) { return NumberedRows(kRows, Timestamp{ts}); }
TestRows Deletes(int64_t ts) { return NumberedRows(kRows, Timestamp{ts}, RowKind::kDelete); }

TestRows Joined(std::initializer_list<TestRows> parts) {
  TestRows rows;
  for (const TestRows& part : parts) rows.insert(rows.end(), part.begin(), part.end());
  return rows;
}

// Every third delete.
TestRows SomeDeletes(int64_t ts) {
  TestRows rows;
  for (size_t i = 0; TestRow & row : Deletes(ts)) {
    if (i++ % 3 == static_cast<size_t>(ts) % 3) rows.push_back(std::move(row));
  }
  return rows;
}

// One key on each side of the numbered ones.
TestRows Ends() { return {Put("a", 1), Put("z", 1)}; }

class GapsTest : public testing::Test {
 protected:
  // The same node's next View.
  void Publish(const std::vector<TestRows>& runs, const std::vector<TestRows>& generations = {},
               Timestamp horizon = {}) {
    View view = *test_.MakeView(runs, generations, horizon);
    view.gaps = gaps_;
    views_.Publish(std::make_shared<View>(std::move(view)));
  }

  TestRows Scan(int64_t ts, RangeQuery query = {}) {
    TestRows rows;
    for (;;) {
      const Page page = *test_.Range(views_.Load(), Timestamp{ts}, query);
      std::ranges::copy(RowsOf(page), std::back_inserter(rows));
      if (!page.next) return rows;
      Resume(query, page);
    }
  }

  void ExpectCheapScans(int64_t ts, const TestRows& expected) {
    for (const bool reverse : {false, true}) {
      const uint64_t before = PassedRows();
      EXPECT_EQ(Scan(ts, {.reverse = reverse}), Sorted(expected, reverse));
      EXPECT_LT(PassedRows() - before, kFewRows) << (reverse ? "in reverse" : "forward");
    }
  }

  void Apply(const TestRows& rows) {
    std::vector<RowView> views;
    for (const TestRow& row : rows) views.push_back(row.view());
    gap_finder_.NoteRows(views);
    test_.box().RunFor(10s);
  }

  TestLayers test_{kTuning};
  std::shared_ptr<Gaps> gaps_ = std::make_shared<Gaps>();
  ViewCell views_;
  GapFinder gap_finder_{views_, test_.box().executor(), kTuning};
};

struct Layout {
  const char* name;
  std::vector<TestRows> runs;
  std::vector<TestRows> generations;
};

Layout LayoutNumber(int number) {
  const TestRows old = Joined({Ends(), Puts(2)});
  switch (number) {
    case 0:
      return {"all in ingest", {}, {Joined({old, Deletes(5)})}};
    case 1:
      return {"deletes in ingest", {old}, {Deletes(5)}};
    case 2:
      return {"deletes in a newer run", {old, Deletes(5)}};
    case 3:
      return {"all in one run", {Joined({old, Deletes(5)})}};
    default:
      return {"deletes in three layers", {old, SomeDeletes(3)}, {SomeDeletes(4), SomeDeletes(5)}};
  }
}

class GapsInAnyLayout : public GapsTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, GapsInAnyLayout, testing::Range(0, 5));

TEST_P(GapsInAnyLayout, FirstScanSkipsDeletesThatTheNodeApplied) {
  const Layout layout = LayoutNumber(GetParam());
  SCOPED_TRACE(layout.name);
  Publish(layout.runs, layout.generations);
  Apply(Deletes(5));

  ExpectCheapScans(5, Ends());
  EXPECT_EQ(Scan(2), Sorted(Joined({Ends(), Puts(2)})));
}

TEST_P(GapsInAnyLayout, ScanSkipsWhatEarlierOnesCrossed) {
  const Layout layout = LayoutNumber(GetParam());
  SCOPED_TRACE(layout.name);
  Publish(layout.runs, layout.generations);
  Scan(5);
  Scan(5);  // This joins the pages of the first.

  ExpectCheapScans(5, Ends());
}

TEST_F(GapsTest, NodeThatStartsFindsTheGapsInItsCheckpoint) {
  Publish({Joined({Ends(), Puts(2)}), Deletes(5)});
  gap_finder_.NoteCheckpoint();
  test_.box().RunFor(10s);

  ExpectCheapScans(5, Ends());
}

TEST_F(GapsTest, LastDeleteJoinsTheGapsOnEachSideOfIt) {
  TestRows deletes = Deletes(3);
  TestRows last;
  for (size_t i = kRows - 50; i > 50; i -= 100) {
    last.push_back({deletes[i].key, Timestamp{4}, RowKind::kDelete});
    deletes.erase(deletes.begin() + static_cast<ptrdiff_t>(i));
  }
  const TestRows old = Joined({Ends(), Puts(2)});
  Publish({old}, {deletes});
  std::vector<RowView> applied;
  for (const TestRow& row : deletes) applied.push_back(row.view());
  gap_finder_.NoteRows(applied);
  test_.box().RunFor(1ms);
  Publish({old}, {Joined({deletes, last})});
  Apply(last);

  ExpectCheapScans(4, Ends());
}

TEST_F(GapsTest, GapOutlastsPickupsAndShowsKeysThatCameBack) {
  const TestRows old = Joined({Ends(), Puts(2), Deletes(3)});
  Publish({}, {old});
  Apply(Deletes(3));
  const TestRows back = {Put("shipment/0012345", 7), Put("shipment/0020000x", 7)};

  Publish({}, {Joined({old, back})});
  ExpectCheapScans(7, Joined({Ends(), back}));
  Publish({Joined({old, back})}, {{Put("zz", 8)}});
  ExpectCheapScans(8, Joined({Ends(), back, {Put("zz", 8)}}));
  ExpectCheapScans(6, Ends());
}

TEST_F(GapsTest, GapSaysNothingOfTimesBelowTheHorizonThatItWasFoundAt) {
  TestRows hidden = {Put("shipment/0012345x", 1)};
  const TestRow removal{hidden[0].key, Timestamp{4}, RowKind::kDelete};
  Publish({Joined({hidden, Deletes(2), {removal}})}, {{Put("z", 5)}});
  const ViewPtr older = views_.Load();
  Publish({Deletes(2)}, {{Put("z", 5)}}, /*horizon=*/Timestamp{4});
  Scan(5);

  views_.Publish(older);
  EXPECT_EQ(Scan(3), hidden);
}

TEST_F(GapsTest, FirstScanSkipsRowsThatAreTooNew) {
  const TestRows old = Joined({Ends(), {Put("shipment/0012345x", 1)}});
  for (const bool flushed : {false, true}) {
    for (const bool reverse : {false, true}) {
      gaps_ = std::make_shared<Gaps>();
      const std::vector<TestRows> layers = {Joined({old, Puts(2)})};
      flushed ? Publish(layers) : Publish({}, layers);
      const uint64_t before = PassedRows();
      EXPECT_EQ(Scan(1, {.reverse = reverse}), Sorted(old, reverse));
      EXPECT_LT(PassedRows() - before, kFewRows);
    }
  }
}

TEST_F(GapsTest, ScatteredDeletesCostTheGapFinderAFewRowsForEachSample) {
  Publish({Puts(2)}, {SomeDeletes(3)});
  const uint64_t before = PassedRows();
  Apply(SomeDeletes(3));

  EXPECT_LT(PassedRows() - before, kRows / 3 / 100);
}

TEST_F(GapsTest, DamagedSummaryIsAnError) {
  Publish({Joined({{Put("a", 1)}, Puts(2)})});
  const TableInfo& table = views_.Load()->checkpoint->manifest().tree.row_runs[0].tables[0];
  std::string bytes(test_.objects().Read(TestLayers::Name(table))->view());
  const Block root = Block::Of(std::string_view(bytes).substr(RootPiece(table).offset));
  bytes[SummaryPiece(table, root)->offset] ^= 1;
  test_.objects().Write(TestLayers::Name(table), Bytes(std::move(bytes)));

  EXPECT_TRUE(test_.Range(views_.Load(), Timestamp{1}, {}).Is(ErrorCode::kCorrupt));
}

TEST(Gaps, BusyQueueKeepsAnEvenHistoryAndLeavesOtherGapsAlone) {
  constexpr int64_t kSteps = 5 * Gaps::kCapacity;
  const auto head = [](int64_t step) { return fmt::format("queue/{:06}", step); };
  Gaps gaps;
  gaps.Add({"idle/", "idle0", Timestamp{1}, Timestamp{1}, 100}, {});
  for (int64_t step = 1; step <= kSteps; ++step) {
    gaps.Add({"queue/", head(step), Timestamp{step}, Timestamp{step}, 1}, {});
  }

  EXPECT_TRUE(gaps.Find("idle/1", Timestamp{kSteps}, false));
  for (int64_t step = 100; step <= kSteps; step += 100) {
    EXPECT_GT(gaps.Find("queue/", Timestamp{step}, false).value_or(Gap{}).upper, head(step - 20));
  }
}

}  // namespace
}  // namespace varve
