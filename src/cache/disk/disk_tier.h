#pragma once

#include <memory>
#include <vector>

#include "cache/disk/disk_cache.h"
#include "cache/flights.h"

namespace varve {

// Reads stored bytes through the disk cache. A table is kept in large aligned units, since its
// neighbouring blocks will be wanted too. A blob's neighbouring values have nothing in common, so
// there the piece that was asked for is the unit. Any executor may call.
class DiskTier {
 public:
  DiskTier(Store& store, std::unique_ptr<DiskCache> disk, uint64_t table_unit_bytes)
      : store_(store), disk_(std::move(disk)), table_unit_bytes_(table_unit_bytes) {}

  // Fills the disk cache, and counts as a use of it.
  Task<Result<Bytes>> Read(Piece piece);
  // Uses what the disk cache holds, and leaves it as it was.
  Task<Result<Bytes>> Peek(Piece piece, Lane lane);
  void Discard(const Piece& piece);

  uint64_t bytes() const { return disk_->bytes(); }

 private:
  // A unit, and the bytes of it that a piece covers.
  struct Part {
    Piece unit;
    Span wanted;
  };

  // None for a piece that cannot be cached.
  std::vector<Part> PartsOf(const Piece& piece) const;

  Store& store_;
  const std::shared_ptr<DiskCache> disk_;
  const uint64_t table_unit_bytes_;
  Flights fills_;
};

}  // namespace varve
