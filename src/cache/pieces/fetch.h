#pragma once

#include "base/task.h"
#include "cache/pieces/piece.h"
#include "store/store.h"

namespace varve {

// A piece's stored bytes, straight from the store. Fails with kCorrupt if the object is too short.
Task<Result<Bytes>> FetchPiece(Store& store, Piece piece, Lane lane);
// The same, into `out`, if Store::GetResident has them.
bool FetchResident(Store& store, const Piece& piece, char* out);

// Counts a whole unit of a table that was brought for the disk, from the store or a peer.
void CountCopy(const Piece& unit);

}  // namespace varve
