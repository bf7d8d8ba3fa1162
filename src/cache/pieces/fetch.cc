#include "cache/pieces/fetch.h"

#include "base/counter.h"
#include "base/hooks.h"

namespace varve {
namespace {

Counter fetched_bytes("cache_store_bytes", "Bytes of tables and blobs that came from the store.");
Counter copied_bytes("cache_copied_bytes",
                     "Bytes of tables that were brought whole to the disk cache.");

}  // namespace

void CountCopy(const Piece& unit) { copied_bytes.Add(unit.size); }

Task<Result<Bytes>> FetchPiece(Store& store, Piece piece, Lane lane) {
  Result<Bytes> stored =
      co_await store.Get(ObjectName(piece.kind, piece.object),
                         {.lane = lane, .offset = piece.offset, .size = piece.size});
  if (stored.Is(ErrorCode::kNotFound) &&
      (PLANTED_BUG("read_not_tried_again") || PLANTED_BUG("read_trips_over_collection"))) {
    // Only kNotFound makes a reader try a newer checkpoint (V6).
    co_return Error{ErrorCode::kUnavailable, stored.error().message};
  }
  if (stored.ok() && stored->size() != piece.size) {
    co_return MakeError(ErrorCode::kCorrupt, "{} is cut short: it ends before byte {}",
                        ObjectName(piece.kind, piece.object), piece.offset + piece.size);
  }
  if (stored.ok()) fetched_bytes.Add(piece.size);
  co_return stored;
}

bool FetchResident(Store& store, const Piece& piece, char* out) {
  NameBuffer name;
  const bool fetched = store.GetResident(ObjectName(piece.kind, piece.object, name), piece.offset,
                                         {out, piece.size});
  if (fetched) fetched_bytes.Add(piece.size);
  return fetched;
}

}  // namespace varve
