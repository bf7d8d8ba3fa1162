// Where the tables outgrow a node's disk, the keys are divided into ranges, and each range has one
// node of each zone as its owner. That only decides where bytes are cached and asked for first.
#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/optional_fields.h"
#include "store/object_id.h"

namespace varve {

// No range begins with a longer key, so this much of any key decides its range.
inline constexpr size_t kRangeKeyBytes = 128;

// The keys from `first_key` up to the next range's. In a list, the first begins with the empty key.
struct OwnedRange {
  std::string first_key;
  // Roughly, its live rows in tables. Owners follow from this, so it is left alone while it is
  // near.
  uint64_t bytes = 0;
  // Its rows mostly point to large values, whose homes go by slot.
  bool mostly_values = false;
  OptionalFields optional_fields;

  friend bool operator==(const OwnedRange&, const OwnedRange&) = default;
};

// The list must not be empty. Gives some place in it even if it is out of order.
inline size_t RangeOf(std::span<const OwnedRange> ranges, std::string_view key) {
  const auto after = std::ranges::upper_bound(ranges.subspan(1), key, {}, &OwnedRange::first_key);
  return static_cast<size_t>(after - ranges.begin()) - 1;
}

// The first and last keys of a table of rows.
struct TableKeys {
  static TableKeys Of(ObjectId table, std::string_view first_key, std::string_view last_key) {
    return {table, std::string(first_key.substr(0, kRangeKeyBytes)),
            std::string(last_key.substr(0, kRangeKeyBytes))};
  }

  ObjectId table;
  std::string first_key;
  std::string last_key;
};

// The map that clients route by. An owner is a peer address, or empty for none.
struct OwnerList {
  struct Range {
    std::string first_key;
    std::string owner;  // None for a range that is mostly values.
  };

  std::vector<Range> ranges;
  // A large value's home goes by its key's slot, since one table can point to most of a store.
  std::vector<std::string> slots;
};

// The rest of a disk cache is for large values, and for tables that are being replaced.
constexpr uint64_t RoomForTables(uint64_t disk_bytes) { return disk_bytes / 4 * 3; }

}  // namespace varve
