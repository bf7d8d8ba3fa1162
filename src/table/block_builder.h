#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "table/row.h"

namespace varve {

// Builds the blocks that table/block.h reads, one after another.
class BlockBuilder {
 public:
  // Begins a block whose first entry's extent starts at `offset`.
  void Reset(uint64_t offset = 0);

  // The entry's extent runs from the end of the one before to `end`.
  void Add(std::string_view key, Timestamp ts, RowKind kind, uint64_t end);

  size_t count() const { return timestamps_.size(); }
  std::string_view Key(size_t entry) const;
  Timestamp last_ts() const { return {static_cast<int64_t>(timestamps_.back())}; }
  // About the size of the block without its tail.
  size_t head_bytes() const;

  // The block, with room for its checksum. Needs at least one entry.
  std::string Finish(std::string_view tail) const;

 private:
  std::string keys_;
  std::vector<uint64_t> key_bounds_ = {0};
  std::vector<uint64_t> timestamps_;
  std::vector<uint64_t> kinds_;
  std::vector<uint64_t> extent_bounds_ = {0};
};

}  // namespace varve
