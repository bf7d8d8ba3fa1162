#pragma once

#include <span>

#include "cache/pieces/owned_range.h"
#include "table/row.h"
#include "table/storage.h"

namespace varve {

// Says where a stream of sorted rows passes from one owned range into another, so that a table can
// end there and only one node of each zone need keep it. Ranges that get few rows share a table,
// since each table also costs a request and a line of the manifest.
class RangeCuts {
 public:
  RangeCuts(std::span<const OwnedRange> ranges, const StorageTuning& tuning)
      : ahead_(ranges), least_bytes_(tuning.table_bytes / kCutsInTable) {}

  // Takes each key once, in order.
  bool CutsBefore(std::string_view key) {
    if (ahead_.size() < 2 || key < ahead_[1].first_key) return false;
    ahead_ = ahead_.subspan(RangeOf(ahead_, key));
    if (bytes_ <= least_bytes_) return false;
    bytes_ = 0;
    return true;
  }
  void Count(const RowView& row) { bytes_ += row.key.size() + row.payload.size(); }

 private:
  static constexpr uint64_t kCutsInTable = 64;

  std::span<const OwnedRange> ahead_;  // From the range of the last key on.
  const uint64_t least_bytes_;
  uint64_t bytes_ = 0;  // Since the last cut, before compression.
};

}  // namespace varve
