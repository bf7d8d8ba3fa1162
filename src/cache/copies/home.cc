#include "cache/copies/home.h"

#include <absl/cleanup/cleanup.h>

#include "base/hooks.h"
#include "cache/pieces/fetch.h"

namespace varve {

Task<Result<Bytes>> Home::Fetch(UnitPart part) {
  const Piece& unit = part.unit;
  const auto get_alone = [&] { return gets_.Join(PieceKey(part.piece()), GetAlone(part)); };
  if (unit.kind == ObjectKind::kBlob) co_return co_await get_alone();
  // A peer asks here because it cannot reach the unit's home. If this node can, that home will fill
  // the unit, so only the part is fetched.
  if (!peers_.Place(unit).home) {
    if (PeerAnswer bytes = co_await AskFormerHome(part, false)) co_return *std::move(bytes);
    if (!peers_.Place(unit).home) co_return co_await AskStore(part);
  }

  // A unit is far more than was asked for. If a full disk fetched one at every miss, data that does
  // not fit would swamp the store. So it fetches only a unit that also missed a short while ago.
  const bool full = units_.bytes() + 2 * unit.size > units_.budget();
  const bool worth_it = !full || share_.HomeFits() || misses_.Repeats(unit);
  ++waiting_;
  const absl::Cleanup waited = [this] { --waiting_; };
  const auto fill = fills_.Join(unit, worth_it ? QueueLimit(unit) : 0);
  if (!fill) co_return co_await get_alone();
  if (backlogged() && passing_ < tuning_.passing_readers) {
    ++passing_;
    const absl::Cleanup passed = [this] { --passing_; };
    co_return co_await get_alone();
  }
  const Result<Bytes> whole = co_await *fill;
  // An object that is cut short may still hold the piece.
  if (whole.Is(ErrorCode::kCorrupt) || whole.Is(ErrorCode::kOverloaded)) {
    co_return co_await get_alone();
  }
  CO_RETURN_IF_ERROR(whole);
  // A slice would keep the whole unit in memory.
  co_return Bytes::Copy(whole->view().substr(part.wanted.offset, part.wanted.size));
}

Task<Result<Bytes>> Home::Fill(UnitPart part) {
  const bool own = peers_.Place(part.unit).home;
  const auto fill = fills_.Join(part.unit, own ? QueueLimit(part.unit) : 0);
  if (!fill) co_return Error{ErrorCode::kOverloaded, "too many units are on their way"};
  CO_ASSIGN_OR_RETURN(const Bytes whole, co_await *fill);
  co_return whole.Slice(part.wanted.offset, part.wanted.size);
}

Task<Result<Bytes>> Home::ForPeer(Piece piece, Task<Result<Bytes>> fetch) {
  if (stalled_) {
    REACHED("cache.home_is_stalled");
    if (!trying_store_.exchange(true)) Executor::Current().tasks().Spawn(TryStore(piece));
    co_return Error{ErrorCode::kUnavailable, "the store does not answer this node"};
  }
  const auto deadline = [this, asked_at = Now()] {
    return std::max(asked_at, brought_at_.load()) +
           (cold_ ? tuning_.cold_stalled_after : tuning_.stalled_after);
  };
  const Result<Bytes> bytes = co_await Within(deadline, std::move(fetch));
  if (bytes.Is(ErrorCode::kUnavailable)) stalled_ = true;
  co_return bytes;
}

Task<> Home::TryStore(Piece piece) {
  const Result<Bytes> bytes =
      co_await Within(Now() + tuning_.stalled_after, FetchPiece(store_, piece, Lane::kClient));
  if (!bytes.Is(ErrorCode::kUnavailable)) stalled_ = false;
  trying_store_ = false;
}

// A get of one block costs a store an eighth as much as a get of its unit, for 1/256 of the bytes.
// So if all of this home's units can be here soon, readers queue for whole units. Otherwise they
// would wait too long, and those who find every fill busy get their own blocks.
size_t Home::QueueLimit(const Piece& unit) const {
  if (!units_.Accepts(unit)) return 0;
  return share_.HomeFits(tuning_.queueing_home_bytes) ? tuning_.queued_fills
                                                      : tuning_.fills_at_once;
}

Task<Result<Bytes>> Home::FillAlone(Piece unit) {
  const Span whole{0, unit.size};
  // Another fill may have brought it since the caller looked.
  if (std::optional<Bytes> held = co_await units_.Read(unit, whole, false)) co_return *held;
  // A leader is nobody's home, so a unit that was queued before this node led now belongs
  // elsewhere.
  if (peers_.ring().spares_self()) co_return Error{ErrorCode::kOverloaded, "this node leads"};
  std::vector<Bytes> slices;
  bool former_has_it = true;
  Duration waited{};
  for (uint64_t done = 0; done < unit.size; done += slices.back().size()) {
    const bool hurried = (waiting_ > 0 || cold_) && !pace_.yielding();
    UnitPart next{unit, {done, std::min(unit.size - done, tuning_.fill_slice_bytes)}};
    if (!hurried) {
      REACHED("cache.fill_awaits_pace");
      co_await pace_.Turn(next.wanted.size);
      REACHED("cache.fill_goes_on");
    }
    PeerAnswer slice;
    if (former_has_it) {
      const Instant asked_at = Now();
      slice = co_await AskFormerHome(next, waiting_ > 0, waited);
      waited += Elapsed(asked_at, Now());
    }
    former_has_it = slice.has_value();
    if (!slice) {
      if (hurried) next.wanted.size = unit.size - done;
      CO_ASSIGN_OR_RETURN(slice, co_await AskStore(next));
    }
    slices.push_back(*std::move(slice));
  }
  const Bytes bytes = Joined(slices, unit.size);
  CountCopy(unit);
  units_.Add(unit, bytes);
  co_return bytes;
}

Task<Result<Bytes>> Home::GetAlone(UnitPart part) {
  PeerAnswer bytes = co_await AskFormerHome(part, /*for_reader=*/true);
  if (!bytes) {
    CO_ASSIGN_OR_RETURN(bytes, co_await AskStore(part));
  }
  if (part.wanted.size == part.unit.size) units_.Add(part.unit, *bytes);
  co_return *std::move(bytes);
}

Task<PeerAnswer> Home::AskFormerHome(UnitPart part, bool for_reader, Duration used) {
  const Ring& ring = peers_.ring();
  const Placement former = for_reader ? ring.PlaceFormerly(part.unit) : ring.Place(part.unit);
  const Instant began = Now() - used;
  const Instant deadline = began + head_starts_.For(former, part.unit.size);
  auto answer = peers_.Ask(former, {Want::kHeld, part.piece()}).OrAt(deadline, std::nullopt);
  PeerAnswer bytes = co_await answer;
  if (bytes) {
    REACHED("cache.former_home_had_it");
    brought_at_ = Now();
  } else {
    head_starts_.DidWithout(former, part.unit.size, Elapsed(began, Now()));
  }
  co_return bytes;
}

Task<Result<Bytes>> Home::AskStore(UnitPart part) {
  CO_ASSIGN_OR_RETURN(Bytes bytes, co_await FetchPiece(store_, part.piece(), Lane::kClient));
  stalled_ = false;
  brought_at_ = Now();
  co_return bytes;
}

}  // namespace varve
