#pragma once

#include <span>
#include <vector>

#include "cache/pieces/piece.h"
#include "table/row.h"

namespace varve {

// Where all of a value is stored.
Piece PieceOf(const BlobPointer& pointer);

// One read of a blob, which holds one value or several.
struct BlobRange {
  Piece piece;
  std::vector<size_t> values;  // Places in the list of pointers.
};

// Reads of a few MiB each that together cover these values. Neighbours share one if no more than
// `most_gap_bytes` lie between them.
std::vector<BlobRange> BlobRangesOf(std::span<const BlobPointer> pointers, uint64_t most_gap_bytes);

}  // namespace varve
