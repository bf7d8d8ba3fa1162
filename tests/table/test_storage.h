// Tables in a simulated store, and plain sorted rows to check them against.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <ostream>
#include <span>
#include <string>
#include <vector>

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "sim/world/sandbox.h"
#include "table/read_ahead_pool.h"
#include "table/run_cursor.h"
#include "table/table_builder.h"

namespace varve {

struct TestRow {
  std::string key;
  Timestamp ts;
  RowKind kind = RowKind::kInline;
  std::string payload;

  static TestRow Of(const RowView& row) {
    return {std::string(row.key), row.ts, row.kind, std::string(row.payload)};
  }
  RowView view() const { return {key, ts, kind, payload}; }

  friend bool operator==(const TestRow&, const TestRow&) = default;
  friend std::ostream& operator<<(std::ostream& out, const TestRow& row) {
    return out << Quoted(row.key) << '@' << row.ts.value << '='
               << Quoted(row.kind == RowKind::kDelete ? "(delete)" : row.payload);
  }
};

using TestRows = std::vector<TestRow>;

inline bool Precedes(const TestRow& a, const TestRow& b, bool reverse = false) {
  return a.key == b.key ? a.ts > b.ts : (a.key < b.key) != reverse;
}

inline TestRows Sorted(TestRows rows, bool reverse = false) {
  std::ranges::sort(rows, [=](const auto& a, const auto& b) { return Precedes(a, b, reverse); });
  return rows;
}

// Short keys over the bytes at which orders go wrong, so that many are prefixes of others.
inline std::string RandomKey(sim::Random& random) {
  std::string key(random.Between(1, 4), '\0');
  for (char& byte : key) byte = random.OneOf({'\0', 'a', 'b', '\x80', '\xff'});
  return key;
}

// Rows at timestamps from 1 to `count`, oldest first. Some keys have long histories.
inline TestRows RandomRows(sim::Random& random, size_t count) {
  std::vector<std::string> keys(random.Spread(1, 400));
  for (std::string& key : keys) key = RandomKey(random);
  const double delete_chance = random.OneOf({0.0, 0.2, 0.9});
  TestRows rows;
  for (int64_t ts = 1; rows.size() < count; ++ts) {
    TestRow& row = rows.emplace_back(keys[random.Spread(1, keys.size()) - 1], Timestamp{ts});
    if (random.Chance(delete_chance)) {
      row.kind = RowKind::kDelete;
    } else if (random.Chance(0.9)) {
      row.payload = std::to_string(random.Next()) + std::string(random.Spread(1, 300), 'v');
    }
  }
  return rows;
}

// The same, but written and deleted a range of keys at a time, as in queues and bulk loads.
inline TestRows RandomRangeRows(sim::Random& random, size_t count) {
  const size_t keys = random.Spread(count / 8 + 1, count);
  TestRows rows;
  for (size_t first = 0, size = 0; rows.size() < count;) {
    // The same range again is deleted or refilled exactly.
    if (size == 0 || random.Chance(0.6)) {
      first = random.Below(keys);
      size = random.OneOf({size_t{1}, random.Between(1, keys)});
    }
    const bool deletes = random.Chance(0.5);
    const size_t stride = random.OneOf({1, 1, 1, 7, 97});
    const bool downward = random.Chance(0.3);
    for (size_t i = 0; i < size && rows.size() < count; i += stride) {
      const Timestamp ts{static_cast<int64_t>(rows.size()) + 1};
      rows.push_back({fmt::format("a{:05}", first + (downward ? size - 1 - i : i)), ts,
                      deletes ? RowKind::kDelete : RowKind::kInline,
                      deletes ? "" : std::to_string(ts.value)});
    }
  }
  return rows;
}

inline TestRows NumberedRows(size_t count, Timestamp ts, RowKind kind = RowKind::kInline) {
  TestRows rows;
  for (size_t i = 0; i < count; ++i) {
    const std::string key = fmt::format("shipment/{:07}", i);
    rows.push_back({key, ts, kind, kind == RowKind::kDelete ? "" : "status of " + key});
  }
  return rows;
}

inline StorageTuning RandomTuning(sim::Random& random) {
  return {.block_bytes = random.Spread(1, 8 * kKiB),
          .table_bytes = random.Spread(1, 256 * kKiB),
          .large_value_bytes = random.Spread(1, 1 * kKiB),
          .page_bytes = random.Spread(1, 1 * kMiB),
          .page_steps = random.Spread(1, 10'000),
          .skip_rows = random.Spread(1, 64)};
}

class TestStorage {
 public:
  explicit TestStorage(StorageTuning tuning = {}, size_t cache_bytes = 64 * kMiB)
      : storage_{.store = &box_.store(), .cluster = {7}, .tuning = tuning} {
    ResetCache(cache_bytes);
  }

  sim::Sandbox& box() { return box_; }
  sim::SimStore& objects() { return box_.objects(); }
  Storage& storage() { return storage_; }
  uint64_t gets() { return objects().requests(sim::StoreOp::kGet); }
  ObjectId NewId() { return {Timestamp{1}, ++objects_made_}; }

  // Nothing may still use the old cache.
  void ResetCache(size_t bytes = 64 * kMiB) {
    cache_ = *Cache::Open(box_.store(), storage_.cluster, {.memory_bytes = bytes});
    storage_.cache = cache_.get();
    read_ahead_ = std::make_unique<ReadAheadPool>(bytes);
    storage_.read_ahead = read_ahead_.get();
  }

  // The rows may come in any order.
  std::vector<TableInfo> WriteRun(const TestRows& unsorted) {
    const TestRows rows = Sorted(unsorted);
    std::vector<TableInfo> tables;
    // A key whose history would fill a table has tables of its own.
    const auto is_long = [&](const std::string& key) {
      return std::ranges::equal_range(rows, key, {}, &TestRow::key).size() >
             storage_.tuning.table_bytes / 16;
    };
    for (auto row = rows.begin(); row != rows.end();) {
      TableBuilder builder(storage_, NewId());
      const bool alone = is_long(row->key);
      const auto takes = [&](const std::string& key) {
        const bool has_room = builder.estimated_size() < storage_.tuning.table_bytes;
        return key == builder.last_key() ? has_room || !alone : has_room && !alone && !is_long(key);
      };
      do {
        builder.Add((row++)->view());
      } while (row != rows.end() && takes(row->key));
      BuiltTable table = std::move(builder).Finish();
      objects().Write(Name(table.info), table.bytes);
      tables.push_back(std::move(table.info));
    }
    return tables;
  }

  std::string Hex(const std::string& name) {
    const Bytes bytes = *objects().Read(name);
    return fmt::format("{:02x}", fmt::join(std::as_bytes(std::span(bytes.view())), ""));
  }

  static std::string Name(const TableInfo& table) {
    return ObjectName(ObjectKind::kTable, table.id);
  }

  Result<TestRows> Drain(RowCursor& cursor) {
    TestRows rows;
    for (;; cursor.Next()) {
      if (cursor.waiting()) RETURN_IF_ERROR(box_.Run(cursor.Load()));
      if (cursor.done()) return rows;
      rows.push_back(TestRow::Of(cursor.row()));
    }
  }

  // Moves a cursor that began at `start` at random, to its end, and checks each row that it gives.
  void ExpectWalk(RowCursor& cursor, const CursorStart& start, const TestRows& unsorted,
                  sim::Random& random) {
    const TestRows rows = Sorted(unsorted, start.reverse);
    const auto seek = [&](std::string_view key, Timestamp ts) {
      const TestRow target{std::string(key), ts};
      return std::ranges::partition_point(
          rows, [&](const TestRow& row) { return Precedes(row, target, start.reverse); });
    };
    for (auto row = start.key ? seek(*start.key, start.ts) : rows.begin();;) {
      if (cursor.waiting()) ASSERT_TRUE(box_.Run(cursor.Load()).ok());
      ASSERT_EQ(cursor.done(), row == rows.end());
      if (cursor.done()) return;
      ASSERT_EQ(TestRow::Of(cursor.row()), *row);
      const Timestamp earlier{static_cast<int64_t>(random.Below(row->ts.value))};
      const Timestamp ts = random.OneOf({row->ts - 1us, row->ts - 1us, earlier, Timestamp{}});
      cursor.SkipTo(ts);
      row = seek(row->key, ts);
    }
  }

  // Moves a cursor from its first row to its last, skipping outside a random period up to a random
  // edge. Of the rows in that period it may leave out only those that are not `needed`. Returns how
  // many rows it was spared.
  size_t ExpectSkips(RowCursor& cursor, bool reverse, const TestRows& unsorted, sim::Random& random,
                     const std::function<bool(const TestRow&)>& needed) {
    Period period{.at = random.Pick(unsorted).ts};
    if (random.Chance(0.7)) period.after = std::min(period.at, random.Pick(unsorted).ts);
    if (random.Chance(0.7)) period.edge = random.Pick(unsorted).key;
    const auto is_past_edge = [&](std::string_view key) {
      return period.edge && IsPastEdge(key, *period.edge, reverse);
    };
    size_t spared = 0;
    for (const TestRow& row : Sorted(unsorted, reverse)) {
      if (cursor.waiting()) EXPECT_TRUE(box_.Run(cursor.Load()).ok());
      const bool inside = period.Meets(row.ts, row.ts);
      if (cursor.done() || TestRow::Of(cursor.row()) != row) {
        EXPECT_FALSE(is_past_edge(row.key) || (inside && needed(row))) << row << " was left out";
        ++spared;
      } else {
        inside || is_past_edge(row.key) ? cursor.Next() : cursor.SkipOutside(period);
      }
      if (testing::Test::HasFailure()) return spared;
    }
    if (cursor.waiting()) EXPECT_TRUE(box_.Run(cursor.Load()).ok());
    EXPECT_TRUE(cursor.done());
    return spared;
  }

 private:
  sim::Sandbox box_;
  std::unique_ptr<Cache> cache_;
  std::unique_ptr<ReadAheadPool> read_ahead_;
  Storage storage_;
  uint64_t objects_made_ = 0;
};

// The start points into `key`.
inline CursorStart RandomStart(sim::Random& random, const TestRows& rows, std::string& key) {
  const TestRow& row = random.Pick(rows);
  key = random.Chance(0.5) ? row.key : RandomKey(random);
  return {random.Chance(0.2) ? std::nullopt : std::optional<std::string_view>(key),
          random.OneOf({Timestamp::Max(), Timestamp{}, row.ts, row.ts - 1us}), random.Chance(0.5)};
}

}  // namespace varve
