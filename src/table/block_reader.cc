#include "table/block_reader.h"

#include <algorithm>

#include "base/hooks.h"

namespace varve {
namespace {

constexpr uint64_t kMaxReadAheadBytes = 4 * kMiB;
constexpr size_t kMostPrefetchedBytes = 4 * kKiB;

uint64_t End(const Piece& piece) { return piece.offset + piece.size; }

bool Covers(const Piece& outer, const Piece& inner) {
  return outer.object == inner.object && outer.offset <= inner.offset && End(inner) <= End(outer);
}

}  // namespace

bool BlockReader::MoveTo(const Piece& piece) {
  if (piece.size == piece_.size && Covers(piece_, piece)) return true;
  piece_ = piece;
  if (Covers(window_piece_, piece) && TakeFromWindow().ok()) return true;
  if (options_.lane == Lane::kBulk) return false;
  std::optional<Bytes> decoded = cache_.Find(piece);
  if (!decoded) return false;
  TakeDecoded(*std::move(decoded));
  return true;
}

// Each block comes one hop nearer at each move.
void BlockReader::Expect(std::span<const Piece> pieces) const {
  if (options_.lane == Lane::kBulk || pieces.empty()) return;
  const MemoryCache::Reader cache(cache_.memory());
  for (size_t distance = 1; distance < pieces.size(); ++distance) {
    cache.Prefetch(PieceKey(pieces[distance]), MemoryCache::kHops - static_cast<int>(distance));
  }
  cache.PrefetchBytes(PieceKey(pieces.front()),
                      options_.needs_tail ? kMostPrefetchedBytes : kUsualHeadBytes);
}

Task<Status> BlockReader::Fetch(uint64_t limit) {
  const Piece ahead = ReadAheadPiece(limit);
  // A short range is likely to be read again, like a single key.
  const bool keep = options_.lane != Lane::kBulk && ahead.size < 3 * piece_.size;
  fetched_bytes_ += keep ? piece_.size : ahead.size;
  if (!keep) {
    CO_RETURN_IF_ERROR(ChargeForWindow(ahead.size));
    CO_ASSIGN_OR_RETURN(window_, co_await cache_.ReadStored(ahead, options_.lane));
    window_piece_ = ahead;
    if (TakeFromWindow().ok()) co_return kOk;
    // Only Load can tell the cache that its copy is damaged, and so get the store's.
    REACHED("table.damaged_read_ahead");
    window_piece_ = {};
  }
  CO_ASSIGN_OR_RETURN(Bytes decoded, co_await cache_.Load(piece_, Block::Decode));
  TakeDecoded(std::move(decoded));
  co_return kOk;
}

// The first read is the caller's estimate of all that it needs, so later ones start smaller.
Piece BlockReader::ReadAheadPiece(uint64_t limit) const {
  if (options_.read_ahead_bytes == 0) return piece_;
  const uint64_t room = options_.reverse ? End(piece_) - std::min(limit, piece_.offset)
                                         : std::max(limit, End(piece_)) - piece_.offset;
  const uint64_t wish = fetched_bytes_ == 0 ? options_.read_ahead_bytes : fetched_bytes_ / 2;
  Piece ahead = piece_;
  ahead.size = std::max(piece_.size, std::min({wish, room, kMaxReadAheadBytes}));
  if (options_.reverse) ahead.offset = End(piece_) - ahead.size;
  return ahead;
}

// A window is held twice over while the cache joins its parts, or the next one arrives.
Status BlockReader::ChargeForWindow(uint64_t bytes) {
  if (options_.reservation == nullptr || bytes <= largest_window_bytes_) return kOk;
  return options_.reservation->Charge(2 * (bytes - std::exchange(largest_window_bytes_, bytes)));
}

Status BlockReader::TakeFromWindow() {
  const std::string_view stored =
      window_.view().substr(piece_.offset - window_piece_.offset, piece_.size);
  ASSIGN_OR_RETURN(block_, Block::Check(cluster_, piece_, stored));
  return options_.needs_tail ? block_.Inflate(piece_, inflated_) : kOk;
}

void BlockReader::TakeDecoded(Bytes decoded) {
  decoded_ = std::move(decoded);
  block_ = Block::Of(decoded_.view());
}

}  // namespace varve
