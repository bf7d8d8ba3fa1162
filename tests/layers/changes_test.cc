// Snapshot::Changes against a plain list of rows, in any arrangement of layers.
#include <algorithm>
#include <random>

#include <gmock/gmock.h>

#include "base/counter.h"
#include "tests/layers/test_layers.h"

namespace varve {
namespace {

using End = ChangePage::End;
using Lines = std::vector<std::string>;

std::string Line(Timestamp ts, std::string_view key, std::optional<std::string_view> value,
                 std::optional<std::string_view> old) {
  return fmt::format("{} {} {} {}", ts, key, value.value_or("-"), old.value_or("-"));
}

std::optional<std::string_view> ViewOf(const std::optional<Bytes>& value) {
  return value ? std::optional(value->view()) : std::nullopt;
}

Result<ChangePage> Changes(TestLayers& layers, const ViewPtr& view, Timestamp since,
                           const ChangeQuery& query) {
  ASSIGN_OR_RETURN(const Snapshot snapshot, Snapshot::At(view, since));
  return layers.box().Run(snapshot.Changes(query));
}

// Every page up to the present, each through the next of the Views.
Lines Follow(TestLayers& layers, const std::vector<ViewPtr>& views, Timestamp since,
             const ChangeQuery& query) {
  Lines lines;
  for (size_t pages = 0;; ++pages) {
    const ChangePage page = *Changes(layers, views[pages % views.size()], since, query);
    for (const KeyChange& change : page.changes) {
      EXPECT_TRUE(change.version > since && change.version <= page.ts);
      lines.push_back(Line(change.version, change.key, ViewOf(change.value), ViewOf(change.old)));
    }
    since = page.ts;
    if (page.end == End::kPresent) return lines;
  }
}

Lines Expected(TestRows rows, Timestamp since, std::string_view prefix = "") {
  std::ranges::sort(rows, {}, [](const TestRow& row) { return std::tie(row.ts, row.key); });
  std::map<std::string, std::optional<std::string_view>> values;
  Lines lines;
  for (const TestRow& row : rows) {
    std::optional<std::string_view> value;
    if (row.kind != RowKind::kDelete) value = row.payload;
    const auto old = std::exchange(values[row.key], value);
    if (row.ts > since && row.key.starts_with(prefix))
      lines.push_back(Line(row.ts, row.key, value, old));
  }
  return lines;
}

// One commit at each timestamp, with its keys in no order. Now and then one is huge.
TestRows RandomCommits(std::mt19937& random, int64_t first, int64_t last) {
  std::vector<std::string> keys(60);
  for (size_t i = 0; i < keys.size(); ++i) keys[i] = fmt::format("{}/{}", "abc"[i % 3], i);
  TestRows rows;
  for (int64_t ts = first; ts <= last; ++ts) {
    std::ranges::shuffle(keys, random);
    for (const std::string& key :
         std::span(keys).first(random() % 20 == 0 ? 50 : random() % 4 + 1)) {
      const bool deletes = random() % 4 == 0;
      const size_t padding = random() % 10 == 0 ? 200 : 0;
      rows.push_back({key,
                      {ts},
                      deletes ? RowKind::kDelete : RowKind::kInline,
                      deletes ? "" : std::to_string(ts) + std::string(padding, '.')});
    }
  }
  return rows;
}

TestRows Joined(const std::vector<TestRows>& parts) {
  TestRows rows;
  for (const TestRows& part : parts) rows.insert(rows.end(), part.begin(), part.end());
  return rows;
}

uint64_t TableRowsExamined() {
  const auto& all = Counter::All();
  return (*std::ranges::find(all, "feed_table_rows", &Counter::name))->total();
}

TEST(Changes, AreTheRowsInOrderOfTimeWhileTheLayersChangeUnderThePagesAndThePasses) {
  for (uint32_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    TestLayers layers({.block_bytes = 64 + random() % 500,
                       .table_bytes = 500 + random() % 4000,
                       .large_value_bytes = 100,
                       .page_bytes = size_t{1} << (4 + random() % 14),
                       .page_steps = size_t{1} << (3 + random() % 10),
                       .skip_rows = 1 + random() % 8});
    const std::vector<TestRows> parts = {
        RandomCommits(random, 1, 40), RandomCommits(random, 41, 80), RandomCommits(random, 81, 100),
        RandomCommits(random, 101, 120)};
    const ViewPtr before = layers.MakeView({parts[0], parts[1]}, {parts[2], parts[3]});
    auto merged = std::make_shared<View>(
        *layers.MakeView({Joined({parts[0], parts[1]})}, {parts[2], parts[3]}));
    merged->change_lists = before->change_lists;
    for (const std::string prefix : {"", "b/", ""}) {
      const Timestamp since{static_cast<int64_t>(random() % 100)};
      const ChangeQuery query{
          .range = {.prefix = prefix}, .limit = 1 + random() % 30, .with_old = true};
      EXPECT_EQ(Follow(layers, {before, merged}, since, query),
                Expected(Joined(parts), since, prefix));
    }
  }
}

TEST(Changes, KeepToTheirBoundsAndUnderKeysOnlyShowOnlyWhatIsPresent) {
  const TestRows rows = {{"a", {1}, RowKind::kInline, "1"},
                         {"b", {2}, RowKind::kInline, "2"},
                         {"c", {3}, RowKind::kInline, "3"},
                         {"b", {4}, RowKind::kDelete, ""}};
  TestLayers layers;
  for (const ViewPtr& view : {layers.MakeView({rows}), layers.MakeView({}, {rows})}) {
    const auto follow = [&](KeyRange range) {
      return Follow(layers, {view}, {},
                    {.range = std::move(range), .keys_only = true, .with_old = true});
    };
    EXPECT_EQ(follow({Bound{"a", false}, Bound{"c", false}}), (Lines{"2 b  -", "4 b - "}));
    EXPECT_EQ(follow({Bound{"b"}, Bound{"c"}}), (Lines{"2 b  -", "3 c  -", "4 b - "}));
    EXPECT_EQ(follow({Bound{"c"}, Bound{"a"}}), Lines{});
  }
}

TestRows Shipments(int64_t first_ts, int64_t count, int64_t stride) {
  TestRows rows;
  for (int64_t i = 0; i < count; ++i) {
    rows.push_back({fmt::format("shipment/{:06}", i * stride % 50'000),
                    {first_ts + i},
                    RowKind::kInline,
                    "v"});
  }
  return rows;
}

TEST(Changes, ExamineEachRowOfATableOnceHoweverSmallThePages) {
  TestLayers layers;
  const ViewPtr view = layers.MakeView({Shipments(1, 20'000, 7'919)});
  const uint64_t before = TableRowsExamined();
  EXPECT_EQ(Follow(layers, {view}, {}, {.limit = 100}).size(), 20'000);
  EXPECT_EQ(Follow(layers, {view}, {5'000}, {.limit = 100}).size(), 15'000);
  EXPECT_EQ(TableRowsExamined() - before, 20'000);
}

TEST(Changes, PassOverOlderRowsInTheSameTables) {
  TestLayers layers;
  const ViewPtr view =
      layers.MakeView({Joined({Shipments(1, 50'000, 1), Shipments(50'001, 3, 20'000)})});
  const uint64_t before = TableRowsExamined();
  EXPECT_EQ(Follow(layers, {view}, {50'000}, {}).size(), 3);
  EXPECT_LT(TableRowsExamined() - before, 3'000);
}

TEST(Changes, ListsKeepToTheirMemory) {
  constexpr size_t kPageBytes = 4 * kKiB;
  TestLayers layers({.page_bytes = kPageBytes});
  const ViewPtr view = layers.MakeView({Shipments(1, 20'000, 7'919)});
  for (const std::string prefix : {"", "s", "sh"}) {
    EXPECT_FALSE(Changes(layers, view, {}, {.range = {.prefix = prefix}})->changes.empty());
    EXPECT_LE(view->change_lists->bytes(), 32 * kPageBytes);
  }
}

// The first half of the pass saw every row. The second lacks those that compaction has dropped.
TEST(Changes, AListThatTheHorizonOvertookServesNoReadFromBeforeIt) {
  TestLayers layers({.page_steps = 1});
  const TestRows rows = {{"a", {1}, RowKind::kInline, "1"},
                         {"z", {2}, RowKind::kInline, "2"},
                         {"z", {3}, RowKind::kInline, "3"},
                         {"b", {4}, RowKind::kInline, "4"}};
  const ViewPtr old = layers.MakeView({rows});
  auto compacted =
      std::make_shared<View>(*layers.MakeView({{rows[0], rows[2], rows[3]}}, {}, /*horizon=*/{3}));
  compacted->change_lists = old->change_lists;
  EXPECT_EQ(Changes(layers, old, {}, {})->end, End::kListing);
  EXPECT_EQ(Follow(layers, {compacted}, {3}, {.with_old = true}), Expected(rows, {3}));
  EXPECT_EQ(Follow(layers, {old}, {}, {.with_old = true}), Expected(rows, {}));
}

}  // namespace
}  // namespace varve
