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
// How long a page that asks for no more values goes on taking those that it has asked for.
constexpr Duration kLastWaits = 500ms;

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

// The values of one page, which are asked for and taken in order.
class ValueStream::Queue {
 public:
  Queue(const Storage& storage, std::span<const BlobPointer> wanted, std::list<Early> early,
        std::optional<Instant> ask_until)
      : storage_(storage),
        unasked_(wanted.subspan(early.size())),
        early_(std::move(early)),
        ask_until_(ask_until) {}

  // Asked for, and not yet taken.
  size_t open() const { return early_.size() + late_.size(); }
  bool next_is_under_way() const {
    return early_.empty() ? !late_.front().ready() : early_.front().under_way();
  }
  // How long a read took, if it had to be waited for.
  std::optional<Duration> waited_for() const { return waited_for_; }

  bool MayAsk() const {
    if (unasked_.empty() || late_.size() == kParallelReads) return false;
    if (!ask_until_) return true;
    if (has_taken_ && Now() >= *ask_until_) return false;
    return open() == 0 || !storage_.store->client_line().IsTooLongFor(open());
  }

  // Gives the bytes that this thread has read meanwhile.
  uint64_t Ask() {
    const BlobPointer& pointer = std::exchange(unasked_, unasked_.subspan(1)).front();
    late_.push_back(Start(scope_, ReadBlobValue(storage_, pointer)));
    return late_.back().ready() ? pointer.value_size : 0;
  }

  Task<Result<Bytes>> Take(TurnMeter& turn) {
    has_taken_ = true;
    const bool waits = next_is_under_way();
    if (early_.empty()) {
      Result<Bytes> value = co_await late_.front();
      late_.pop_front();
      if (waits && !waited_for_) waited_for_ = Elapsed(began_, Now());
      co_return value;
    }
    CO_ASSIGN_OR_RETURN(Bytes value, co_await Open(storage_, early_.front()));
    if (waits) waited_for_ = early_.front().read->took();
    early_.pop_front();
    if (turn.Spend(value.size())) co_await Yield();
    co_return value;
  }

 private:
  const Storage& storage_;
  std::span<const BlobPointer> unasked_;
  std::list<Early> early_;
  std::deque<Future<Result<Bytes>>> late_;
  const std::optional<Instant> ask_until_;
  const Instant began_ = Now();
  std::optional<Duration> waited_for_;
  bool has_taken_ = false;
  TaskScope scope_;
};

Task<Result<std::vector<Bytes>>> ValueStream::Read(const Storage& storage,
                                                   std::span<const BlobPointer> wanted,
                                                   std::span<const BlobPointer> upcoming,
                                                   std::optional<Instant> ask_until) {
  std::vector<Bytes> values;
  if (wanted.empty()) co_return values;
  values.reserve(wanted.size());
  Queue queue(storage, wanted, Claim(wanted), ask_until);
  std::optional<Instant> wait_until;
  uint64_t page_bytes = 0;
  for (TurnMeter turn;; page_bytes += values.back().size()) {
    while (queue.MayAsk()) {
      if (turn.Spend(queue.Ask())) co_await Yield();
    }
    if (queue.open() == 0) break;
    co_await Request(storage, std::exchange(upcoming, {}), turn);

    Task<Result<Bytes>> next = queue.Take(turn);
    if (wait_until && queue.next_is_under_way()) next = Within(*wait_until, std::move(next));
    Result<Bytes> value = co_await next;
    if (value.Is(ErrorCode::kUnavailable) && wait_until && Now() >= *wait_until) break;
    CO_ASSIGN_OR_RETURN(values.emplace_back(), std::move(value));
    if (ask_until && !wait_until) wait_until = std::max(*ask_until, Now()) + kLastWaits;
  }
  if (const std::optional<Duration> waited_for = queue.waited_for()) {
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
  std::vector<std::list<Early>::iterator> added;
  std::vector<BlobPointer> pointers;
  for (const BlobPointer& pointer : upcoming) {
    ReadAheadPool::Room room = storage.read_ahead->Take(StoredValueSize(pointer.value_size));
    if (!room) break;
    const auto early = early_.emplace(early_.end(), pointer, std::move(room));
    if (storage.cache->Find(PieceOf(pointer))) continue;
    added.push_back(early);
    pointers.push_back(pointer);
  }
  for (const auto& [piece, values] : PlanReads(*storage.cache, pointers)) {
    if (storage.store->client_line().IsTooLongToReadAhead()) {
      early_.erase(added[std::ranges::min(values)], early_.end());
      break;
    }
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
        storage.sealer(), piece,
        stored->Slice(piece.offset - early.read->piece().offset, piece.size));
    if (value.ok()) co_return value;
  }
  // The fault may be long over, or only in a cached copy.
  REACHED("scan.early_read_failed");
  co_return co_await ReadBlobValue(storage, early.pointer);
}

}  // namespace varve
