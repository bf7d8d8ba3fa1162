#include "table/value_stream.h"

#include <algorithm>
#include <deque>

#include "base/async.h"
#include "base/hooks.h"
#include "table/blob.h"
#include "table/blob_format.h"
#include "table/blob_ranges.h"

namespace varve {
namespace {

// For values that were not asked for early. An S3 store takes this many small gets at once.
constexpr size_t kParallelReads = 128;
constexpr uint64_t kMostPagesAhead = 8;

bool Same(const BlobPointer& a, const BlobPointer& b) {
  return a.blob == b.blob && a.offset == b.offset && a.value_size == b.value_size;
}

// In the order of their first values. Disk caches hold each value by itself, so a read of several
// would neither use nor fill them.
std::vector<BlobRange> PlanReads(const Cache& cache, std::span<const BlobPointer> pointers) {
  std::vector<BlobRange> ranges;
  if (cache.has_disk()) {
    for (size_t i = 0; i < pointers.size(); ++i) ranges.push_back({PieceOf(pointers[i]), {i}});
    return ranges;
  }
  ranges = BlobRangesOf(pointers, /*most_gap_bytes=*/0);
  std::ranges::sort(ranges, {},
                    [](const BlobRange& range) { return std::ranges::min(range.values); });
  return ranges;
}

}  // namespace

Task<Result<std::vector<Bytes>>> ValueStream::Read(const Storage& storage,
                                                   std::span<const BlobPointer> wanted,
                                                   std::span<const BlobPointer> upcoming) {
  std::vector<Bytes> values;
  if (wanted.empty()) co_return values;
  values.reserve(wanted.size());
  std::list<Early> early = Claim(wanted);
  const Instant began = Now();
  std::optional<Duration> waited_for;
  uint64_t page_bytes = 0;
  TurnMeter turn;
  TaskScope scope;
  std::deque<Future<Result<Bytes>>> late;
  for (size_t asked = early.size(); values.size() < wanted.size();) {
    for (; asked < wanted.size() && late.size() < kParallelReads; ++asked) {
      late.push_back(Start(scope, ReadBlobValue(storage, wanted[asked])));
      if (turn.Spend(late.back().ready() ? wanted[asked].value_size : 0)) co_await Yield();
    }
    co_await Request(storage, std::exchange(upcoming, {}), turn);

    if (early.empty()) {
      const bool waits = !late.front().ready();
      CO_ASSIGN_OR_RETURN(values.emplace_back(), co_await late.front());
      late.pop_front();
      if (waits && !waited_for) waited_for = Elapsed(began, Now());
    } else {
      const bool waits = early.front().under_way();
      CO_ASSIGN_OR_RETURN(values.emplace_back(), co_await Open(storage, early.front()));
      if (waits) waited_for = early.front().read->took();
      early.pop_front();
      if (turn.Spend(values.back().size())) co_await Yield();
    }
    page_bytes += values.back().size();
  }
  if (waited_for) {
    lead_bytes_ = LeadAfterWait(lead_bytes_, *waited_for, page_bytes,
                                kMostPagesAhead * storage.tuning.page_bytes);
  }
  co_return values;
}

std::list<ValueStream::Early> ValueStream::Claim(std::span<const BlobPointer> wanted) {
  const auto [unclaimed, unmatched] = std::ranges::mismatch(early_, wanted, Same, &Early::pointer);
  std::list<Early> claimed;
  claimed.splice(claimed.end(), early_, early_.begin(), unclaimed);
  // A pickup has moved the values, or this is another scan that happens to be at the same key.
  if (unmatched != wanted.end()) early_.clear();
  return claimed;
}

Task<> ValueStream::Request(const Storage& storage, std::span<const BlobPointer> upcoming,
                            TurnMeter& turn) {
  if (storage.store->client_line().IsTooLongToReadAhead()) co_return;
  upcoming = upcoming.subspan(std::min(early_.size(), upcoming.size()));
  std::vector<Early*> added;
  std::vector<BlobPointer> pointers;
  for (const BlobPointer& pointer : upcoming) {
    ReadAheadPool::Room room = storage.read_ahead->Take(StoredValueSize(pointer.value_size));
    if (!room) break;
    Early& early = early_.emplace_back(pointer, std::move(room));
    if (storage.cache->Find(PieceOf(pointer))) continue;
    added.push_back(&early);
    pointers.push_back(pointer);
  }
  for (const auto& [piece, values] : PlanReads(*storage.cache, pointers)) {
    const auto read =
        std::make_shared<PendingRead>(piece, storage.cache->ReadStored(piece, Lane::kClient));
    for (const size_t value : values) added[value]->read = read;
    if (turn.Spend(read->ready() ? piece.size : kKiB)) co_await Yield();
  }
}

Task<Result<Bytes>> ValueStream::Open(const Storage& storage, const Early& early) {
  if (!early.read) co_return co_await ReadBlobValue(storage, early.pointer);
  const Piece piece = PieceOf(early.pointer);
  if (const Result<Bytes> stored = co_await early.read->Wait(); stored.ok()) {
    Result<Bytes> value = co_await OpenBlobChunks(
        storage.cluster, piece,
        stored->Slice(piece.offset - early.read->piece().offset, piece.size));
    if (value.ok()) co_return value;
  }
  // The fault may be long over, or only in a cached copy.
  REACHED("scan.early_read_failed");
  co_return co_await ReadBlobValue(storage, early.pointer);
}

}  // namespace varve
