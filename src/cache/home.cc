#include "cache/home.h"

#include <absl/cleanup/cleanup.h>

#include "base/hooks.h"
#include "cache/fetch.h"

namespace varve {
namespace {

// Readers wait for fills, so their queue must be short even when every node's is full. Beyond it, a
// reader gets just its block.
constexpr int kMaxFills = 8;

}  // namespace

Task<Result<Bytes>> Home::Fetch(UnitPart part) {
  if (part.unit.kind == ObjectKind::kTable) {
    // A table's unit is far more than was asked for. If a full disk fetched one at every miss, data
    // that does not fit would swamp the store. So it must have missed a short while ago too.
    const bool full = units_.bytes() + 2 * part.unit.size > units_.budget();
    const Result<Bytes> whole = co_await StartFill(part.unit, /*on_probation=*/full);
    // A slice would keep the whole unit in memory.
    if (whole.ok())
      co_return Bytes::Copy(whole->view().substr(part.wanted.offset, part.wanted.size));
    // An object that is cut short may still hold the piece.
    if (!whole.Is(ErrorCode::kOverloaded) && !whole.Is(ErrorCode::kCorrupt)) co_return whole;
  }
  co_return co_await gets_.Join(PieceKey(part.piece()), Bring(part));
}

// The fill goes on if its reader gives up. Otherwise a store too busy to answer in time would be
// asked for the same units for ever, and stay too busy.
Future<Result<Bytes>> Home::StartFill(const Piece& unit, bool on_probation) {
  return Start(Executor::Current().tasks(),
               fills_.Join(PieceKey(unit), FillAlone(unit, on_probation)));
}

Task<Result<Bytes>> Home::FillAlone(Piece unit, bool on_probation) {
  const Span whole{0, unit.size};
  // Another fill may have landed since the caller looked.
  if (std::optional<Bytes> held = co_await units_.Read(unit, whole, false)) co_return *held;
  const absl::Cleanup leave = [this] { --filling_; };
  if (++filling_ > kMaxFills || !units_.Accepts(unit) || (on_probation && !misses_.Repeats(unit))) {
    co_return Error{ErrorCode::kOverloaded, {}};
  }
  co_return co_await Bring({unit, whole});
}

Task<Result<Bytes>> Home::Bring(UnitPart part) {
  PeerAnswer bytes = co_await peers_.Ask(peers_.Place(part.unit), {Want::kHeld, part.piece()});
  if (bytes) {
    PROBE("cache.former_home_had_it");
  } else {
    CO_ASSIGN_OR_RETURN(bytes, co_await FetchPiece(store_, part.piece(), Lane::kClient));
  }
  if (part.wanted.size == part.unit.size) units_.Add(part.unit, *bytes);
  co_return *std::move(bytes);
}

}  // namespace varve
