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
  explicit ScanTable(size_t capacity) : capacity_(capacity) {}

  // A random cursor from 1 to 2^53 - 1, which neither another node nor a later run will know.
  uint64_t Add(ScanPosition position);
  std::optional<ScanPosition> Use(uint64_t cursor);

 private:
  struct Item {
    uint64_t cursor = 0;
    ScanPosition position;
    bool used = false;
  };

  void Trim(std::list<Item>& items);

  const size_t capacity_;
  std::mutex mutex_;
  std::list<Item> unused_;  // Oldest first.
  std::list<Item> used_;
  absl::flat_hash_map<uint64_t, std::list<Item>::iterator> index_;
};

}  // namespace varve::resp
