// A unit is what a disk cache keeps as one file: an aligned MiB of a table. A large value is kept
// whole, as a unit of its own.
#pragma once

#include <optional>
#include <vector>

#include "base/future.h"
#include "cache/pieces/piece.h"

namespace varve {

inline constexpr uint64_t kMaxUnitBytes = 4 * kMiB;

struct Span {
  uint64_t offset = 0;
  uint64_t size = 0;
};

// Where a node keeps units, within a budget: its disk, or the simulator's stand-in. It may lose any
// of them at any time. Any thread may call, and no call blocks.
class UnitStore {
 public:
  virtual ~UnitStore() = default;

  virtual bool Contains(const Piece& unit) const = 0;
  // Nothing on a miss. With `reward`, the unit counts as used.
  virtual Future<std::optional<Bytes>> Read(const Piece& unit, Span wanted, bool reward) = 0;
  // Copies the bytes to `out` at once, if they are in memory, and counts as a use. They are
  // unchecked, so it is for pieces that have checksums of their own.
  virtual bool ReadResident(const Piece& unit, Span wanted, char* out) = 0;
  // As Read, but empty if it would have to wait for the disk.
  virtual std::optional<Bytes> ReadAtOnce(const Piece& /*unit*/, Span /*wanted*/, bool /*reward*/) {
    return std::nullopt;
  }

  // Whether Add would take the unit just now.
  virtual bool Accepts(const Piece& unit) const = 0;
  // A unit that it takes can be read at once.
  virtual void Add(const Piece& unit, Bytes bytes) = 0;
  // Ready once the units taken so far have reached the disk, or failed to.
  virtual Future<Done> Written() = 0;
  virtual void Discard(const Piece& unit) = 0;

  // Slow. The units have no object_size.
  virtual std::vector<Piece> List() const = 0;

  virtual uint64_t bytes() const = 0;
  // It may change.
  virtual uint64_t budget() const = 0;
};

}  // namespace varve
