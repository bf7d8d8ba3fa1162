// What reads ask for, and what they return.
#pragma once

#include <algorithm>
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
  // As GETRANGE's: both are inclusive, and a negative one counts from the end of the value.
  struct Ends {
    friend bool operator==(const Ends&, const Ends&) = default;

    int64_t first = 0;
    int64_t last = 0;
  };

  friend bool operator==(const ValueRange&, const ValueRange&) = default;

  // The offset and size of what it takes from a value of that size.
  ValueRange Of(uint64_t value_size) const {
    const auto whole = static_cast<int64_t>(value_size);
    if (!ends) {
      const uint64_t begin = std::min(offset, value_size);
      return {begin, std::min(size, value_size - begin)};
    }
    const auto place = [whole](int64_t end) {
      return end < 0 ? std::max<int64_t>(whole + end, 0) : end;
    };
    const int64_t first = place(ends->first);
    const int64_t last = std::min(place(ends->last), whole - 1);
    if (first > last || (ends->first < 0 && ends->first > ends->last)) return {.size = 0};
    return {static_cast<uint64_t>(first), static_cast<uint64_t>(last - first + 1)};
  }

  uint64_t offset = 0;
  uint64_t size = UINT64_MAX;
  std::optional<Ends> ends;  // In place of those two.
};

// A key as of some timestamp. Its bytes do not keep a View alive.
struct Entry {
  Timestamp version;  // Zero if the key is absent.
  Bytes value;        // The part that was asked for.
  uint64_t value_size = 0;
  Timestamp expires_ts;  // Zero for never.

  bool present() const { return version != Timestamp{}; }
};

struct Entries {
  Timestamp ts;
  std::vector<Entry> entries;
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

// What a protocol puts around a row's key and value. Each function writes at `out`, and gives the
// end of what it wrote.
struct RowFormat {
  static constexpr size_t kMostBytes = 80;  // For one row, in all.

  char* (*before_key)(char* out, size_t key_size);
  char* (*before_value)(char* out, size_t value_size);
  char* (*after_value)(char* out, Timestamp version);
  char* (*after_version)(char* out, Timestamp expires_ts) = nullptr;
};

// With a slow store or a busy thread, a page that went on until full could time out on every try.
inline constexpr Duration kLongestPage = 1s;

class Filter;

struct RangeQuery {
  KeyRange range;
  bool reverse = false;
  size_t limit = kDefaultPageRows;
  bool keys_only = false;
  // If set, the page's pieces can be sent as they are.
  const RowFormat* format = nullptr;
  // If set, only the rows that it keeps are given, and count toward the limit.
  std::shared_ptr<const Filter> filter;
  bool with_expired = false;  // Also the rows that have expired, and are not yet deleted.
};

// Its bytes live as long as its page.
struct PageRow {
  std::string_view key;
  std::string_view value;  // Empty under keys_only.
  Timestamp version;
};

// Bounded in rows, bytes and work, so it may be short or empty. Its bytes do not keep a View alive.
struct Page {
  Timestamp ts;
  // The scan goes on strictly past this key, which need not exist. Unset when the scan is over.
  std::optional<std::string> next;
  std::vector<PageRow> rows;
  std::vector<Bytes> pieces;  // The rows' keys and values in order, in the query's format.
};

struct HistoryEntry {
  Timestamp version;
  std::optional<Bytes> value;  // Unset for a delete, and for the moment of an expiry.
};

}  // namespace varve
