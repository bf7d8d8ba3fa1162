#include "layers/generation.h"

#include <atomic>
#include <map>
#include <set>
#include <thread>

#include <gtest/gtest.h>

#include "tests/table/test_storage.h"

namespace varve {
namespace {

TEST(Generation, FindsAndWalksLikeSortedRows) {
  TestStorage test;
  for (uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    sim::Random random(seed);
    const TestRows rows = RandomRows(random, random.Spread(1, 1'500));
    Generation generation({});
    std::vector<RowView> batch;
    for (const TestRow& row : rows) {
      batch.push_back(row.view());
      if (random.Chance(0.05)) generation.Add(Space::kRows, std::exchange(batch, {}));
    }
    generation.Add(Space::kRows, batch);

    const TestRows sorted = Sorted(rows);
    for (int read = 0; read < 100; ++read) {
      const std::string key = random.Chance(0.8) ? random.Pick(rows).key : RandomKey(random);
      const Timestamp at = random.Pick(rows).ts;
      const auto expected = std::ranges::find_if(
          sorted, [&](const TestRow& row) { return row.key == key && row.ts <= at; });
      const std::optional<RowView> found = generation.Find(Space::kRows, key, at);
      ASSERT_EQ(found.has_value(), expected != sorted.end());
      if (found) EXPECT_EQ(TestRow::Of(*found), *expected);
    }
    for (int walk = 0; walk < 6; ++walk) {
      std::string key;
      const CursorStart start = RandomStart(random, rows, key);
      test.ExpectWalk(*generation.NewCursor(Space::kRows, start), start, rows, random);
    }
  }
}

TEST(Generation, SkipsNoKeyThatArrivedInThePeriod) {
  size_t spared = 0;
  for (uint64_t seed = 0; seed < 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    sim::Random random(seed);
    TestStorage test;
    const TestRows rows = RandomRangeRows(random, random.Spread(100, 8'000));
    Generation generation({});
    std::map<std::string, RowKind> newest;
    std::set<Timestamp> arrivals;
    std::vector<RowView> batch;
    for (const TestRow& row : rows) {
      const auto [older, is_first] = newest.try_emplace(row.key);
      const bool was_deleted = std::exchange(older->second, row.kind) == RowKind::kDelete;
      if (is_first || (was_deleted && row.kind != RowKind::kDelete)) arrivals.insert(row.ts);
      batch.push_back(row.view());
      if (random.Chance(0.05)) generation.Add(Space::kRows, std::exchange(batch, {}));
    }
    generation.Add(Space::kRows, batch);

    for (const bool reverse : {false, true, false, true}) {
      spared +=
          test.ExpectSkips(*generation.NewCursor(Space::kRows, {.reverse = reverse}), reverse, rows,
                           random, [&](const TestRow& row) { return arrivals.contains(row.ts); });
    }
  }
  EXPECT_GT(spared, 100'000);
}

TEST(Generation, KeepsItsSpacesApart) {
  Generation generation({});
  generation.Add(Space::kTokens, {"k", Timestamp{1}, RowKind::kInline, "token"});

  EXPECT_EQ(generation.Find(Space::kTokens, "k", Timestamp{1})->payload, "token");
  EXPECT_FALSE(generation.Find(Space::kRows, "k", Timestamp{1}));
  EXPECT_TRUE(generation.NewCursor(Space::kRows)->done());
}

TEST(Generation, HoldsLittleMoreThanItsRows) {
  Generation generation({});
  EXPECT_LT(generation.bytes(), 4 * kKiB);

  const std::string value(600, 'v');
  for (const TestRow& row : NumberedRows(50'000, Timestamp{1})) {
    generation.Add(Space::kRows, {row.key, row.ts, row.kind, value});
  }
  EXPECT_GT(generation.bytes(), 50'000 * value.size());
  EXPECT_LT(generation.bytes(), 50'000 * (value.size() + 300));
}

// Walking the chain for each read would take hours.
TEST(Generation, FindsEachOfAMillionVersions) {
  constexpr int64_t kVersions = 1'000'000;
  Generation generation({});
  for (int64_t i = 1; i <= kVersions; ++i) generation.Add(Space::kRows, {"k", Timestamp{2 * i}});

  for (int64_t i = 1; i <= kVersions; ++i) {
    ASSERT_EQ(generation.Find(Space::kRows, "k", Timestamp{(2 * i) + 1})->ts, Timestamp{2 * i});
  }
}

// Row `ts` of the test below. Keys come in a scattered order, and then each comes again.
constexpr int64_t kKeys = 20'011;
TestRow RowAt(int64_t ts) {
  return {std::to_string(ts * 7'919 % kKeys), Timestamp{ts}, RowKind::kInline, std::to_string(ts)};
}

void ExpectRowsUpTo(const Generation& generation, int64_t applied, sim::Random& random) {
  const TestRow row = RowAt(static_cast<int64_t>(random.Between(1, applied)));
  const std::optional<RowView> found = generation.Find(Space::kRows, row.key, row.ts);
  ASSERT_TRUE(found);
  ASSERT_EQ(TestRow::Of(*found), row);

  const bool reverse = random.Chance(0.5);
  const auto cursor = generation.NewCursor(Space::kRows, {row.key, row.ts, reverse});
  TestRow previous = TestRow::Of(cursor->row());
  ASSERT_EQ(previous, row);
  cursor->Next();
  for (int step = 0; step < 10 && !cursor->done(); ++step, cursor->Next()) {
    const TestRow next = TestRow::Of(cursor->row());
    ASSERT_EQ(next, RowAt(next.ts.value));
    ASSERT_TRUE(Precedes(std::exchange(previous, next), next, reverse));
  }
}

// The keys that arrive while it skips must not hide one that had arrived.
void ExpectSkipToArrival(const Generation& generation, int64_t applied) {
  const TestRow row = RowAt(std::min(applied, kKeys));
  const Period period{row.ts - 1us, row.ts};
  const auto cursor = generation.NewCursor(Space::kRows, {.reverse = applied % 2 == 0});
  while (!cursor->done() && cursor->row().ts != row.ts) cursor->SkipOutside(period);
  ASSERT_FALSE(cursor->done());
  ASSERT_EQ(TestRow::Of(cursor->row()), row);
}

TEST(Generation, ReadersSeeEveryAppliedRowWhileTheWriterAdds) {
  constexpr int64_t kRows = 3 * kKeys;
  Generation generation({});
  generation.Add(Space::kRows, RowAt(1).view());
  std::atomic<int64_t> applied = 1;

  std::array<std::jthread, 3> readers;
  for (uint64_t seed = 0; seed < readers.size(); ++seed) {
    readers[seed] = std::jthread([&, seed] {
      sim::Random random(seed);
      for (int64_t seen = 0; seen < kRows && !HasFailure();) {
        seen = applied.load(std::memory_order_acquire);
        ExpectRowsUpTo(generation, seen, random);
        if (random.Chance(0.1)) ExpectSkipToArrival(generation, seen);
        EXPECT_GT(generation.bytes(), 0);
      }
    });
  }
  for (int64_t ts = 2; ts <= kRows; ++ts) {
    generation.Add(Space::kRows, RowAt(ts).view());
    applied.store(ts, std::memory_order_release);
  }
}

}  // namespace
}  // namespace varve
