#pragma once

#include <vector>

#include "cache/pieces/unit_store.h"

namespace varve {

// A unit, and the bytes of it that a piece covers.
struct UnitPart {
  Piece piece() const {
    return {unit.kind, unit.object, unit.object_size, unit.offset + wanted.offset, wanted.size};
  }

  Piece unit;
  Span wanted;
};

// A table is kept in large aligned units, since its neighbouring blocks will be wanted too. A
// blob's neighbouring values have nothing in common, so there the piece is the unit. A piece that
// cannot be cached has no parts.
std::vector<UnitPart> PartsOf(const Piece& piece, uint64_t table_unit_bytes);

// The one of those parts that begins at this byte of a table.
UnitPart TablePartAt(const Piece& piece, uint64_t offset, uint64_t table_unit_bytes);

// The parts' bytes, one after another.
Bytes Joined(const std::vector<Bytes>& parts, uint64_t size);

}  // namespace varve
