// Tables in a simulated store, and plain sorted rows to check them against.
#pragma once

#include <algorithm>
#include <memory>
#include <ostream>
#include <span>
#include <string>
#include <vector>

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "sim/world/sandbox.h"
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
          .page_steps = random.Spread(1, 10'000)};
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
  }

  // The rows may come in any order.
  std::vector<TableInfo> WriteRun(const TestRows& unsorted) {
    const TestRows rows = Sorted(unsorted);
    std::vector<TableInfo> tables;
    for (auto row = rows.begin(); row != rows.end();) {
      TableBuilder builder(storage_, NewId());
      while (row != rows.end() && (builder.estimated_size() < storage_.tuning.table_bytes ||
                                   row->key == builder.last_key())) {
        builder.Add((row++)->view());
      }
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

 private:
  sim::Sandbox box_;
  std::unique_ptr<Cache> cache_;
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
