#include "cache/disk/disk_tier.h"

#include <algorithm>

#include "base/async.h"
#include "base/counter.h"
#include "cache/fetch.h"

namespace varve {
namespace {

Counter disk_hits("cache_disk_hits", "Reads that the disk cache answered without the store.");

Bytes Joined(const std::vector<Bytes>& parts, uint64_t size) {
  if (parts.size() == 1) return parts.front();
  std::string joined;
  joined.reserve(size);
  for (const Bytes& part : parts) joined.append(part.view());
  return Bytes(std::move(joined));
}

// Fails with kOverloaded if the disk cache does not want the unit. It may outlive the cache.
Task<Result<Bytes>> Fill(Store& store, std::weak_ptr<DiskCache> disk, Piece unit) {
  DiskCache::Permit permit;
  if (const auto alive = disk.lock()) permit = alive->Admit(unit);
  if (!permit) co_return Error{ErrorCode::kOverloaded, {}};
  CO_ASSIGN_OR_RETURN(const Bytes bytes, co_await FetchPiece(store, unit, Lane::kClient));
  if (const auto alive = disk.lock()) alive->Add(unit, bytes, std::move(permit));
  co_return bytes;
}

}  // namespace

Task<Result<Bytes>> DiskTier::Read(Piece piece) {
  std::vector<Bytes> found;
  bool filled = false;
  for (const auto& [unit, wanted] : PartsOf(piece)) {
    if (std::optional<Bytes> bytes = co_await disk_->Read(unit, wanted, true)) {
      found.push_back(*std::move(bytes));
      continue;
    }
    // The fill goes on if this reader gives up, as its get does. Otherwise a store too busy to
    // answer in time would be asked for the same units for ever, and stay too busy.
    const Result<Bytes> whole = co_await Start(
        Executor::Current().tasks(), fills_.Join(PieceKey(unit), Fill(store_, disk_, unit)));
    // An object that is cut short may still hold the piece.
    if (whole.Is(ErrorCode::kOverloaded) || whole.Is(ErrorCode::kCorrupt)) {
      found.clear();
      break;
    }
    CO_RETURN_IF_ERROR(whole);
    // A slice would keep the whole unit in memory.
    found.push_back(wanted.size == unit.size
                        ? *whole
                        : Bytes::Copy(whole->view().substr(wanted.offset, wanted.size)));
    filled = true;
  }
  if (found.empty()) co_return co_await FetchPiece(store_, piece, Lane::kClient);
  if (!filled) disk_hits.Add();
  co_return Joined(found, piece.size);
}

Task<Result<Bytes>> DiskTier::Peek(Piece piece, Lane lane) {
  const std::vector<Part> parts = PartsOf(piece);
  std::vector<Bytes> found;
  if (std::ranges::all_of(parts, [this](const Part& part) { return disk_->Contains(part.unit); })) {
    for (const auto& [unit, wanted] : parts) {
      if (auto bytes = co_await disk_->Read(unit, wanted, false)) {
        found.push_back(*std::move(bytes));
      }
    }
  }
  if (found.empty() || found.size() < parts.size()) {
    co_return co_await FetchPiece(store_, piece, lane);
  }
  disk_hits.Add();
  co_return Joined(found, piece.size);
}

void DiskTier::Discard(const Piece& piece) {
  for (const Part& part : PartsOf(piece)) disk_->Discard(part.unit);
}

std::vector<DiskTier::Part> DiskTier::PartsOf(const Piece& piece) const {
  if (piece.size == 0 || piece.offset > piece.object_size ||
      piece.size > piece.object_size - piece.offset) {
    return {};
  }
  if (piece.kind == ObjectKind::kBlob) return {{piece, {0, piece.size}}};
  std::vector<Part> parts;
  const uint64_t end = piece.offset + piece.size;
  for (uint64_t next = piece.offset; next < end; next += parts.back().wanted.size) {
    Piece unit = piece;
    unit.offset = next / table_unit_bytes_ * table_unit_bytes_;
    unit.size = std::min(table_unit_bytes_, piece.object_size - unit.offset);
    parts.push_back({unit, {next - unit.offset, std::min(unit.offset + unit.size, end) - next}});
  }
  return parts;
}

}  // namespace varve
