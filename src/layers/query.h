// What reads ask for, and what they return.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/limits.h"
#include "base/types.h"

namespace varve {

// The part of each value to fetch. A size of zero fetches nothing.
struct ValueRange {
  friend bool operator==(const ValueRange&, const ValueRange&) = default;

  uint64_t offset = 0;
  uint64_t size = UINT64_MAX;
};

// A key as of some timestamp. Its bytes do not keep a View alive.
struct Entry {
  Timestamp version;  // Zero if the key is absent.
  Bytes value;        // The part that was asked for.
  uint64_t value_size = 0;

  bool present() const { return version != Timestamp{}; }
};

struct Bound {
  std::string key;
  bool inclusive = true;
};

struct KeyRange {
  std::optional<Bound> lower;
  std::optional<Bound> upper;
  std::string prefix;
};

struct RangeQuery {
  KeyRange range;
  bool reverse = false;
  size_t limit = kDefaultPageRows;
  bool keys_only = false;
};

struct PageRow {
  std::string_view key;  // Lives as long as its page.
  Bytes value;           // Empty under keys_only.
  Timestamp version;
};

// Bounded in rows, bytes and work, so it may be short or empty. Its bytes do not keep a View alive.
struct Page {
  Timestamp ts;
  // The scan goes on strictly past this key, which need not exist. Unset when the scan is over.
  std::optional<std::string> next;
  std::vector<PageRow> rows;
  std::shared_ptr<const void> keys;  // Owns the rows' keys.
};

struct HistoryEntry {
  Timestamp version;
  std::optional<Bytes> value;  // Unset for a delete.
};

}  // namespace varve
