#pragma once

#include <list>
#include <mutex>
#include <optional>
#include <string>

#include <absl/container/flat_hash_map.h>

#include "base/types.h"

namespace varve::resp {

struct ScanPosition {
  Timestamp ts;
  std::string after_key;
};

// The positions behind SCAN's cursors, for all of a node's connections (V4). Cursors that have been
// used are kept apart, so a fast scan cannot push out the cursor that a slow one is about to use.
// Any executor may call.
class ScanTable {
 public:
  // Keeps this many of the newest unused cursors, and as many used ones.
  explicit ScanTable(size_t capacity, std::string_view node_name = {})
      : capacity_(capacity), node_mark_(MarkOf(node_name)) {}

  // Whether the cursor may be that node's. One name in 256 passes by chance.
  static bool MayBeFrom(uint64_t cursor, std::string_view node_name) {
    return cursor % kMarks == MarkOf(node_name);
  }

  // A cursor from 1 to 2^53 - 1, so random that neither another node nor a later run will know it.
  uint64_t Add(ScanPosition position);
  std::optional<ScanPosition> Use(uint64_t cursor);

 private:
  struct Item {
    uint64_t cursor = 0;
    ScanPosition position;
    bool used = false;
  };

  static constexpr uint64_t kMarks = 256;

  static uint64_t MarkOf(std::string_view node_name);
  void Trim(std::list<Item>& items);

  const size_t capacity_;
  const uint64_t node_mark_;
  std::mutex mutex_;
  std::list<Item> unused_;  // Oldest first.
  std::list<Item> used_;
  absl::flat_hash_map<uint64_t, std::list<Item>::iterator> index_;
};

}  // namespace varve::resp
