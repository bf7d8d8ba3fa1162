#include "cache/unit_tier.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "base/counter.h"
#include "base/hooks.h"
#include "cache/fetch.h"

namespace varve {
namespace {

Counter disk_hits("cache_disk_hits", "Reads that this node's disk cache answered.");

// The rest of a disk is for large values, and for tables that are being replaced.
constexpr double kTablesShareOfDisk = 0.75;
// Few, since copies share the node's link with its records and its readers' blocks.
constexpr int kMaxCopies = 4;
constexpr size_t kPrefetchers = 2;

Bytes Joined(const std::vector<Bytes>& parts, uint64_t size) {
  if (parts.size() == 1) return parts.front();
  std::string joined;
  joined.reserve(size);
  for (const Bytes& part : parts) joined.append(part.view());
  return Bytes(std::move(joined));
}

}  // namespace

UnitTier::UnitTier(Store& store, std::unique_ptr<UnitStore> units, uint64_t table_unit_bytes,
                   Peers& peers)
    : store_(store),
      units_(std::move(units)),
      table_unit_bytes_(table_unit_bytes),
      misses_(units_->budget() / table_unit_bytes),
      peers_(peers),
      home_(store, *units_, peers_, misses_) {}

Task<Result<Bytes>> UnitTier::Read(Piece piece) {
  std::vector<Bytes> found;
  bool missed = false;
  for (const UnitPart& part : PartsOf(piece, table_unit_bytes_)) {
    std::optional<Bytes> bytes = co_await units_->Read(part.unit, part.wanted, true);
    if (!bytes) {
      missed = true;
      CO_ASSIGN_OR_RETURN(bytes, co_await Fetch(part));
    }
    found.push_back(*std::move(bytes));
  }
  if (found.empty()) co_return co_await FetchPiece(store_, piece, Lane::kClient);
  if (!missed) disk_hits.Add();
  co_return Joined(found, piece.size);
}

// The reader waits only for its own bytes. A copy of the unit follows.
Task<Result<Bytes>> UnitTier::Fetch(UnitPart part) {
  const bool table = part.unit.kind == ObjectKind::kTable;
  Placement placement = peers_.Place(part.unit);
  // A home that fails leaves the ring, and the next one is asked. But not a third.
  for (int homes = 0; homes < 2 && !placement.home; ++homes) {
    const Future<PeerAnswer> answer = peers_.Ask(placement, {Want::kPiece, part.piece()});
    if (table && copying_ < kMaxCopies && Belongs(placement)) {
      Executor::Current().tasks().Spawn(Copy(part.unit));
    }
    if (const PeerAnswer bytes = co_await answer) {
      // Large values never all fit, so only a hot one is worth a second place.
      if (!table && misses_.Repeats(part.unit)) units_->Add(part.unit, *bytes);
      co_return *bytes;
    }
    const Placement asked = std::exchange(placement, peers_.Place(part.unit));
    if (!placement.home && placement.peer == asked.peer) break;
    PROBE("cache.next_home");
  }
  if (placement.home) co_return co_await home_.Fetch(part);
  PROBE("cache.home_gave_nothing");
  co_return co_await FetchPiece(store_, part.piece(), Lane::kClient);
}

Task<Result<Bytes>> UnitTier::Peek(Piece piece, Lane lane) {
  const std::vector<UnitPart> parts = PartsOf(piece, table_unit_bytes_);
  TaskScope scope;
  std::vector<Future<PeerAnswer>> answers;
  answers.reserve(parts.size());
  for (const UnitPart& part : parts) answers.push_back(Start(scope, FindAnywhere(part)));

  std::vector<Bytes> found;
  Piece rest = piece;
  for (const Future<PeerAnswer>& answer : answers) {
    const PeerAnswer bytes = co_await answer;
    if (!bytes) break;
    found.push_back(*bytes);
    rest.offset += bytes->size();
    rest.size -= bytes->size();
  }
  if (found.empty() || rest.size > 0) {
    CO_ASSIGN_OR_RETURN(Bytes stored, co_await FetchPiece(store_, rest, lane));
    found.push_back(std::move(stored));
  }
  co_return Joined(found, piece.size);
}

Task<PeerAnswer> UnitTier::FindAnywhere(UnitPart part) {
  if (std::optional<Bytes> bytes = co_await units_->Read(part.unit, part.wanted, false)) {
    disk_hits.Add();
    co_return bytes;
  }
  co_return co_await peers_.Ask(peers_.Place(part.unit), {Want::kHeld, part.piece()});
}

void UnitTier::Discard(const Piece& piece) {
  for (const UnitPart& part : PartsOf(piece, table_unit_bytes_)) {
    units_->Discard(part.unit);
    std::ignore = peers_.Ask(peers_.Place(part.unit), {Want::kDiscard, part.piece()});
  }
}

Task<Result<Bytes>> UnitTier::Serve(Want want, Piece piece) {
  const Error nothing{ErrorCode::kUnavailable, {}};
  const bool fits = piece.kind == ObjectKind::kBlob || piece.size <= table_unit_bytes_;
  const std::vector<UnitPart> parts = PartsOf(fits ? piece : Piece(), table_unit_bytes_);
  if (parts.size() != 1) co_return nothing;
  const auto& [unit, wanted] = parts.front();
  if (want == Want::kDiscard) {
    // It is passed on only by a node that held the unit, so it comes to an end.
    if (units_->Contains(unit)) Discard(piece);
    co_return nothing;
  }
  if (auto bytes = co_await units_->Read(unit, wanted, want == Want::kPiece)) co_return *bytes;
  if (want == Want::kPiece) co_return co_await home_.Fetch(parts.front());
  if (want == Want::kUnit && wanted.size == unit.size) co_return co_await home_.Fill(unit);
  co_return nothing;
}

// A fixed share of the units, so tables that do not fit cause no churn. They are those for which
// this node ranks high, so it already holds most of what it would inherit from a failed peer.
bool UnitTier::Belongs(const Placement& placement) const {
  return placement.home || (1 - placement.affinity) * static_cast<double>(table_bytes_) <=
                               kTablesShareOfDisk * static_cast<double>(units_->budget());
}

void UnitTier::Keep(const Piece& table, const Bytes& bytes) {
  for (const auto& [unit, whole] : PartsOf(table, table_unit_bytes_)) {
    if (Belongs(peers_.Place(unit))) units_->Add(unit, bytes.Slice(unit.offset, unit.size));
  }
}

Task<> UnitTier::Copy(Piece unit) {
  std::ignore = co_await copies_.Join(PieceKey(unit), CopyAlone(unit));
}

Task<Result<Bytes>> UnitTier::CopyAlone(Piece unit) {
  if (units_->Contains(unit) || !units_->Accepts(unit)) co_return Bytes();
  ++copying_;
  const absl::Cleanup leave = [this] { --copying_; };
  if (const PeerAnswer bytes = co_await peers_.Ask(peers_.Place(unit), {Want::kUnit, unit})) {
    units_->Add(unit, *bytes);
  }
  co_return Bytes();
}

// Every node does this at once. Each begins with the units whose home it is, and then copies the
// rest in an order of its own, so that they do not all turn to one peer.
Task<> UnitTier::Prefetch(std::vector<Piece> tables) {
  std::vector<std::pair<std::pair<bool, double>, Piece>> ranked;
  for (const Piece& table : tables) {
    for (const auto& [unit, whole] : PartsOf(table, table_unit_bytes_)) {
      const Placement placement = peers_.Place(unit);
      if (Belongs(placement)) ranked.push_back({{placement.home, placement.affinity}, unit});
    }
  }
  std::ranges::sort(ranked, {}, [](const auto& entry) { return entry.first; });
  std::vector<Piece> units;
  units.reserve(ranked.size());
  for (const auto& [rank, unit] : ranked) units.push_back(unit);

  TaskScope scope;
  std::vector<Future<Unit>> workers;
  while (workers.size() < kPrefetchers) workers.push_back(Start(scope, PrefetchFrom(units)));
  for (const Future<Unit>& worker : workers) co_await worker;
}

Task<Unit> UnitTier::PrefetchFrom(std::vector<Piece>& units) {
  while (!units.empty()) {
    const Piece unit = units.back();
    units.pop_back();
    if (units_->Contains(unit)) continue;
    if (peers_.Place(unit).home) {
      std::ignore = co_await home_.Fill(unit);
    } else {
      co_await Copy(unit);
    }
  }
  co_return kOk;
}

}  // namespace varve
