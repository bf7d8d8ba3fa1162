#include "cache/pieces/unit_part.h"

#include <algorithm>

namespace varve {

std::vector<UnitPart> PartsOf(const Piece& piece, uint64_t table_unit_bytes) {
  if (piece.size == 0 || piece.offset > piece.object_size ||
      piece.size > piece.object_size - piece.offset) {
    return {};
  }
  if (piece.kind == ObjectKind::kBlob) {
    if (piece.size > kMaxUnitBytes) return {};
    return {{piece, {0, piece.size}}};
  }
  std::vector<UnitPart> parts;
  const uint64_t end = piece.offset + piece.size;
  for (uint64_t next = piece.offset; next < end; next += parts.back().wanted.size) {
    parts.push_back(TablePartAt(piece, next, table_unit_bytes));
  }
  return parts;
}

UnitPart TablePartAt(const Piece& piece, uint64_t offset, uint64_t table_unit_bytes) {
  Piece unit = piece;
  unit.offset = offset / table_unit_bytes * table_unit_bytes;
  unit.size = std::min(table_unit_bytes, piece.object_size - unit.offset);
  const uint64_t end = std::min(unit.offset + unit.size, piece.offset + piece.size);
  return {unit, {offset - unit.offset, end - offset}};
}

Bytes Joined(const std::vector<Bytes>& parts, uint64_t size) {
  if (parts.size() == 1) return parts.front();
  std::string joined;
  joined.reserve(size);
  for (const Bytes& part : parts) joined.append(part.view());
  return Bytes(std::move(joined));
}

}  // namespace varve
