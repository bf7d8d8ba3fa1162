// Point reads through hash indexes, in a simulated store.
#include <gtest/gtest.h>

#include "table/filter.h"
#include "tests/layers/test_layers.h"

namespace varve {
namespace {

// Every `stride`th of `count` keys, with values that do not compress to nothing.
TestRows Shipments(size_t count, size_t stride, Timestamp ts) {
  sim::Random random(stride);
  TestRows rows;
  for (size_t i = 0; i < count; i += stride) {
    std::string value;
    while (value.size() < 100) value += fmt::format("loaded at {}; ", random.Next());
    rows.push_back({fmt::format("shipment/{:07}", i), ts, RowKind::kInline, value});
  }
  return rows;
}

size_t IndexedTables(const Checkpoint& checkpoint, size_t run) {
  return std::ranges::count_if(
      checkpoint.runs(Space::kRows)[run].tables(),
      [](const OpenTable& table) { return table.index() != nullptr && !table.index()->empty(); });
}

class HashIndexes : public testing::Test {
 protected:
  static constexpr Timestamp kNewest{3};

  void Load() { ASSERT_TRUE(test.box().Run(view->checkpoint->LoadHashIndexes()).ok()); }
  // The same tables in a new checkpoint and a new cache.
  void Reopen(size_t cache_bytes) {
    View next = *view;
    test.ResetCache(cache_bytes);
    next.checkpoint = std::make_shared<Checkpoint>(test.storage(), view->checkpoint->manifest());
    view = std::make_shared<View>(next);
  }
  uint64_t GetsFor(const TestRow& row, Timestamp at = kNewest) {
    const uint64_t before = test.gets();
    EXPECT_EQ(test.Get(view, at, row.key)->value.view(), row.payload);
    return test.gets() - before;
  }

  TestLayers test{{.table_bytes = 256 * kKiB}};
  const TestRows oldest = Shipments(20'000, 1, Timestamp{1});
  ViewPtr view =
      test.MakeView({oldest, Shipments(20'000, 10, Timestamp{2}), Shipments(20'000, 50, kNewest)});
};

TEST_F(HashIndexes, ReadTakesOneBlockWhereTheTreesTakeSeven) {
  EXPECT_EQ(GetsFor(oldest[7'777]), 7);
  Reopen(64 * kMiB);
  Load();
  for (size_t i = 1; i < oldest.size(); i += 100) EXPECT_EQ(GetsFor(oldest[i]), 1);
}

TEST_F(HashIndexes, AbsentKeyTakesAlmostNoBlock) {
  Load();
  const uint64_t before = test.gets();
  for (const TestRow& row : oldest) ASSERT_FALSE(test.Get(view, kNewest, row.key + "x")->present());
  EXPECT_LE(test.gets() - before, 2);
}

TEST_F(HashIndexes, PickupKeepsThoseOfTheTablesThatStay) {
  Load();
  const auto next = std::make_shared<Checkpoint>(test.storage(), view->checkpoint->manifest());
  const uint64_t gets = test.gets();
  const size_t bytes = test.storage().cache->memory_bytes();
  test.box().Run(next->Warm(*view->checkpoint));
  ASSERT_TRUE(test.box().Run(next->LoadHashIndexes()).ok());
  view.reset();

  EXPECT_EQ(IndexedTables(*next, 2), next->runs(Space::kRows)[2].tables().size());
  EXPECT_EQ(test.gets(), gets);
  EXPECT_EQ(test.storage().cache->memory_bytes(), bytes);
}

TEST_F(HashIndexes, NewestRunsComeFirstInASmallCacheAndGiveTheirRoomBack) {
  constexpr size_t kBudget = 128 * kKiB;
  Reopen(kBudget);
  Load();
  const size_t index_bytes = test.storage().cache->memory_bytes();
  EXPECT_GT(index_bytes, kBudget / 4);
  EXPECT_EQ(IndexedTables(*view->checkpoint, 0), 1);
  EXPECT_EQ(IndexedTables(*view->checkpoint, 1), 2);
  EXPECT_LT(IndexedTables(*view->checkpoint, 2),
            view->checkpoint->runs(Space::kRows)[2].tables().size());

  for (size_t i = 1; i < oldest.size(); i += 10) {
    GetsFor(oldest[i]);
    ASSERT_LE(test.storage().cache->memory_bytes(), kBudget);
  }
  const size_t full = test.storage().cache->memory_bytes();
  view.reset();
  EXPECT_EQ(test.storage().cache->memory_bytes(), full - index_bytes);
}

TEST_F(HashIndexes, DamagedOneLeavesItsTableToTheTree) {
  const TableInfo& table = view->checkpoint->manifest().tree.row_runs.back().tables.front();
  test.objects().FlipBit(TestLayers::Name(table), table.size - table.root_size - 1);
  Load();
  EXPECT_EQ(GetsFor(oldest[1]), 3);
  EXPECT_EQ(GetsFor(oldest.back()), 1);
}

TEST_F(HashIndexes, OneThatTheStoreFailedToGiveIsLoadedLater) {
  sim::SimStore::Trap failing(test.objects(), {.op = sim::StoreOp::kGet}, sim::Fate::kFail);
  EXPECT_FALSE(test.box().Run(view->checkpoint->LoadHashIndexes()).ok());
  failing.Release();
  Load();
  EXPECT_EQ(GetsFor(oldest[1]), 1);
}

TEST_F(HashIndexes, LongHistoryTakesOneBlockForItsNewestRowAndThreeForAnyOther) {
  TestRows rows = Shipments(3'000, 1, {});
  for (int64_t ts = 0; TestRow & row : rows) {
    row.ts = Timestamp{++ts};
    if (ts > 100 && ts <= 1'000) row.key = rows[100].key;
  }
  view = test.MakeView({rows});
  Load();
  EXPECT_EQ(GetsFor(rows[999], rows.back().ts), 1);
  EXPECT_EQ(GetsFor(rows[500], rows[500].ts), 3);
}

// Such a table is as release 0.1.0 wrote them all.
TEST_F(HashIndexes, TableOfTinyRowsHasNone) {
  const TestRows rows = NumberedRows(5'000, kNewest);
  view = test.MakeView({rows});
  Load();
  EXPECT_EQ(IndexedTables(*view->checkpoint, 0), 0);
  EXPECT_EQ(GetsFor(rows[1'234]), 3);
}

TEST(HashIndex, KeysWhoseSlotsLookAlikeAreLeftToTheTree) {
  // With this many blocks, a slot has only 13 bits of the hash.
  constexpr size_t kKeys = 200'000;
  constexpr ObjectId kId{Timestamp{1}, 2};
  HashIndexBuilder builder(kId);
  for (size_t i = 0; i < kKeys; ++i) {
    BlockBuilder entries;
    entries.Add(std::to_string(i), Timestamp{1}, RowKind::kInline, 0);
    builder.AddBlock(entries, 100 * (i + 1));
  }
  std::string stored = builder.Finish();
  const Piece piece{.object = kId, .offset = 100 * kKeys, .size = stored.size()};
  boost::endian::store_little_u64(reinterpret_cast<unsigned char*>(stored.data()),
                                  BlockChecksum({}, kId, piece.offset, stored));
  const HashIndex index = *HashIndex::Decode({}, piece, stored);

  size_t left_to_tree = 0;
  for (size_t i = 0; i < kKeys; ++i) {
    const HashIndex::Lead lead = index.Find(KeyHash(std::to_string(i)));
    ASSERT_TRUE(lead.possible);
    ASSERT_TRUE(lead.bounds == nullptr || *lead.bounds == 100 * i);
    left_to_tree += lead.bounds == nullptr ? 1 : 0;
  }
  EXPECT_GT(left_to_tree, 0);
  EXPECT_LT(left_to_tree, kKeys / 100);
}

// The rows are oldest first.
void ExpectNewest(const TestRows& rows, const TestRow& asked, const std::optional<Version>& found) {
  std::optional<TestRow> newest;
  for (const TestRow& row : rows) {
    if (row.key == asked.key && row.ts <= asked.ts) newest = row;
  }
  ASSERT_EQ(found.has_value(), newest.has_value());
  if (found)
    EXPECT_EQ(TestRow::Of({asked.key, found->ts, found->kind, found->payload.view()}), newest);
}

// Groups of reads at different timestamps, of more runs than a search chooses from at once.
TEST(HashIndex, AnswersAsTheRowsSayWhereverTheBlocksComeFrom) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    sim::Random random(seed);
    TestLayers test(
        {.block_bytes = random.Spread(1, 8 * kKiB), .table_bytes = random.Spread(kKiB, 64 * kKiB)},
        random.Spread(16 * kKiB, kMiB));
    TestRows rows = RandomRows(random, 900);
    const std::string prefix(random.OneOf({0, 14, 20}), 'k');
    std::vector<TestRows> runs(random.Between(1, 10));
    for (TestRow& row : rows) {
      row.key.insert(0, prefix);
      if (row.kind == RowKind::kInline)
        row.payload += fmt::format("{}{}", random.Next(), random.Next());
      runs[(row.ts.value - 1) * runs.size() / rows.size()].push_back(row);
    }
    const ViewPtr view = test.MakeView(runs);
    std::ignore = test.box().Run(view->checkpoint->LoadHashIndexes());
    test.objects().conditions().resident_share = random.OneOf({0.0, 0.5, 1.0});

    for (int round = 0; round < 20; ++round) {
      TestRows asked(random.Between(1, Search::kGroupSize));
      boost::container::static_vector<Search, Search::kGroupSize> searches;
      Search::Group group;
      for (TestRow& read : asked) {
        read = {random.Chance(0.8) ? random.Pick(rows).key : prefix + RandomKey(random),
                random.OneOf({rows.back().ts, random.Pick(rows).ts})};
        group.push_back(&searches.emplace_back(*view, Space::kRows, read.key, read.ts));
      }
      Search::Advance(group);
      for (size_t i = 0; i < asked.size(); ++i) {
        if (!searches[i].over()) test.box().Run(searches[i].Finish());
        ExpectNewest(rows, asked[i], *searches[i].outcome());
      }
    }
  }
}

}  // namespace
}  // namespace varve
