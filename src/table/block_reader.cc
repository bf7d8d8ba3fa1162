#include "table/block_reader.h"

#include <algorithm>

#include "base/hooks.h"

namespace varve {
namespace {

constexpr uint64_t kMaxReadAheadBytes = 4 * kMiB;
// The windows of a long scan. A serving thread reads one by itself if it is in the page cache.
constexpr uint64_t kLeastScanWindowBlocks = 16;
constexpr uint64_t kMostScanWindowBlocks = 64;
constexpr size_t kMostPrefetchedBytes = 4 * kKiB;

uint64_t End(const Piece& piece) { return piece.offset + piece.size; }

bool Covers(const Piece& outer, const Piece& inner) {
  return outer.object == inner.object && outer.offset <= inner.offset && End(inner) <= End(outer);
}

}  // namespace

bool BlockReader::MoveTo(const Piece& piece) {
  if (piece.size == piece_.size && Covers(piece_, piece)) return true;
  if (options_.scan != nullptr && piece.object != piece_.object) {
    options_.scan->NoteInUse(piece.object);
  }
  piece_ = piece;
  passed_bytes_ += piece.size;
  if (stream_ != nullptr) stream_->page_bytes = passed_bytes_;
  if (Covers(window_.piece, piece) && TakeFromWindow().ok()) return true;
  if (options_.lane == Lane::kBulk) return false;
  std::optional<Bytes> decoded = storage_.cache->Find(piece);
  if (!decoded) return false;
  TakeDecoded(*std::move(decoded));
  return true;
}

// Each block comes one hop nearer at each move.
void BlockReader::Expect(std::span<const Piece> pieces) const {
  if (options_.lane == Lane::kBulk || pieces.empty()) return;
  const MemoryCache::Reader cache(storage_.cache->memory());
  for (size_t distance = 1; distance < pieces.size(); ++distance) {
    cache.Prefetch(PieceKey(pieces[distance]), MemoryCache::kHops - static_cast<int>(distance));
  }
  cache.PrefetchBytes(PieceKey(pieces.front()),
                      options_.needs_tail ? kMostPrefetchedBytes : kUsualHeadBytes);
}

Task<Status> BlockReader::Fetch(uint64_t limit) {
  const WindowStream::Options read = PlanRead(limit);
  // A short range is likely to be read again, like a single key.
  const bool keep =
      options_.lane != Lane::kBulk && !in_long_scan() && read.window_bytes < 3 * piece_.size;
  fetched_bytes_ += piece_.size;
  if (!keep && !ChooseStream().HasPassed(piece_)) {
    CO_RETURN_IF_ERROR(ChargeForWindow(std::max(read.window_bytes, read.needed_bytes)));
    CO_ASSIGN_OR_RETURN(window_, co_await stream_->Read(storage_, piece_, read));
    fetched_bytes_ += window_.piece.size - piece_.size;
    if (TakeFromWindow().ok()) co_return kOk;
    // Only Load can tell the cache that its copy is damaged, and so get the store's.
    REACHED("table.damaged_read_ahead");
    window_ = {};
    *stream_ = WindowStream(options_.reverse);
  }
  CO_ASSIGN_OR_RETURN(Bytes decoded, co_await storage_.cache->Load(piece_, Block::Decode));
  TakeDecoded(std::move(decoded));
  co_return kOk;
}

WindowStream::Options BlockReader::PlanRead(uint64_t limit) {
  WindowStream::Options read{
      .lane = options_.lane, .limit = limit, .least_lead_bytes = options_.lead_bytes};
  const uint64_t estimate = std::min<uint64_t>(options_.read_ahead_bytes, kMaxReadAheadBytes);
  // The first read is the caller's estimate of all that it needs, so later ones start smaller.
  uint64_t wish = fetched_bytes_ == 0 || estimate == 0 ? estimate : fetched_bytes_ / 2;
  if (in_long_scan()) {
    wish = ScanWindowBytes();
    read.least_lead_bytes = std::max(estimate, wish);
    if (ChooseStream().lead_bytes() > 0 && !stream_->HasAskedFor(piece_)) {
      // Nothing was read ahead from a store that makes it wait, so one get brings the whole page.
      read.needed_bytes = RestOfPage();
      wish = std::min(wish, read.needed_bytes);
    }
  }
  const uint64_t room = options_.reverse ? End(piece_) - std::min(limit, piece_.offset)
                                         : std::max(limit, End(piece_)) - piece_.offset;
  read.window_bytes = std::max(piece_.size, std::min({wish, room, kMaxReadAheadBytes}));
  return read;
}

// A page is much like the last. What it leaves of a window may find no room, and be fetched again.
uint64_t BlockReader::RestOfPage() const {
  const uint64_t expected = last_page_bytes_ + (last_page_bytes_ / 8);
  const uint64_t rest =
      passed_bytes_ < expected ? expected - passed_bytes_ : passed_bytes_ - expected;
  const uint64_t least = kLeastScanWindowBlocks * storage_.tuning.block_bytes;
  return std::min(std::max(rest, least), kMaxReadAheadBytes);
}

// Unless the scan has already begun on this table, a stream goes on from the last with its lead.
WindowStream& BlockReader::ChooseStream() {
  if (options_.scan == nullptr) {
    stream_ = &own_stream_;
  } else if (WindowStream* begun = options_.scan->Find(piece_.object, options_.blocks)) {
    if (std::exchange(stream_, begun) == nullptr) last_page_bytes_ = begun->page_bytes;
  } else if (stream_ == nullptr) {
    stream_ = &options_.scan->AddStream(options_.blocks);
  }
  stream_->page_bytes = passed_bytes_;
  return *stream_;
}

Task<> BlockReader::Approach(const TableInfo& next) {
  if (!in_long_scan() || stream_ == nullptr || stream_->lead_bytes() == 0) co_return;
  co_await options_.scan->Approach(storage_, *stream_, next, ScanWindowBytes());
}

uint64_t BlockReader::ScanWindowBytes() const {
  const uint64_t block_bytes = storage_.tuning.block_bytes;
  return std::clamp<uint64_t>(options_.read_ahead_bytes, kLeastScanWindowBlocks * block_bytes,
                              kMostScanWindowBlocks * block_bytes);
}

// The last window is held until the next arrives.
Status BlockReader::ChargeForWindow(uint64_t bytes) {
  bytes += window_.piece.size;
  if (options_.reservation == nullptr || bytes <= charged_bytes_) return kOk;
  return options_.reservation->Charge(bytes - std::exchange(charged_bytes_, bytes));
}

Status BlockReader::TakeFromWindow() {
  const std::string_view stored =
      window_.bytes.view().substr(piece_.offset - window_.piece.offset, piece_.size);
  ASSIGN_OR_RETURN(block_, Block::Check(storage_.sealer(), piece_, stored));
  // A row's header says whether it has expired, which even a scan of keys alone must know.
  const bool needs_tail = options_.needs_tail || block_.HasRowHeaders();
  return needs_tail ? block_.Inflate(piece_, inflated_) : kOk;
}

void BlockReader::TakeDecoded(Bytes decoded) {
  decoded_ = std::move(decoded);
  block_ = Block::Of(decoded_.view());
}

}  // namespace varve
