#include "compaction/fetch_values.h"

#include <algorithm>
#include <utility>

#include "base/async.h"
#include "table/blob_format.h"
#include "table/blob_ranges.h"

namespace varve {
namespace {

// From a store 30 ms away, this many read eight times as many small blobs as the peak makes.
constexpr size_t kRequestsInFlight = 64;
constexpr int kAttempts = 4;
// Reading across a gap of this size costs less than another request.
constexpr uint64_t kMaxGapBytes = 64 * kKiB;

Task<Result<Bytes>> Send(Store& store, Piece piece, Instant deadline) {
  const std::string name = ObjectName(ObjectKind::kBlob, piece.object);
  const GetOptions range{Lane::kBulk, piece.offset, piece.size};
  Backoff backoff(10ms, 250ms);
  for (int attempt = 1;; ++attempt, co_await backoff.Wait()) {
    Result<Bytes> stored = co_await store.Get(name, range);
    if (!stored.Is(ErrorCode::kUnavailable) || (attempt >= kAttempts && Now() >= deadline)) {
      co_return stored;
    }
  }
}

Result<std::string> Open(ClusterId cluster, const BlobPointer& pointer, const Piece& piece,
                         const Result<Bytes>& stored) {
  RETURN_IF_ERROR(stored);
  const std::string_view chunks = stored->view().substr(
      std::min(pointer.offset - piece.offset, stored->size()), StoredValueSize(pointer.value_size));
  std::string value;
  value.reserve(pointer.value_size);
  RETURN_IF_ERROR(OpenChunks(cluster, pointer.blob, pointer.offset, chunks, value));
  if (value.size() == pointer.value_size) return value;
  return MakeError(ErrorCode::kCorrupt, "{} is cut short",
                   ObjectName(ObjectKind::kBlob, pointer.blob));
}

// Takes ranges from the front of `left`, which other tasks share, so a slow get holds up no other.
Task<Done> FetchRanges(const Storage& storage, std::span<const BlobPointer> pointers,
                       Instant deadline, std::span<const BlobRange>& left,
                       std::span<Result<std::string>> values) {
  while (!left.empty()) {
    const BlobRange& range = std::exchange(left, left.subspan(1)).front();
    const Result<Bytes> stored = co_await Send(*storage.store, range.piece, deadline);
    for (const size_t i : range.values) {
      values[i] = Open(storage.sealer(), pointers[i], range.piece, stored);
    }
  }
  co_return Done{};
}

}  // namespace

Task<std::vector<Result<std::string>>> FetchValues(Storage storage,
                                                   std::span<const BlobPointer> pointers,
                                                   Instant deadline) {
  std::vector<Result<std::string>> values(pointers.size(), std::string());
  const std::vector<BlobRange> ranges = BlobRangesOf(pointers, kMaxGapBytes);
  std::span<const BlobRange> left = ranges;
  TaskScope scope;
  std::vector<Future<Done>> fetchers;
  while (fetchers.size() < std::min(kRequestsInFlight, ranges.size()))
    fetchers.push_back(Start(scope, FetchRanges(storage, pointers, deadline, left, values)));
  for (const Future<Done>& fetcher : fetchers) co_await fetcher;
  co_return values;
}

}  // namespace varve
