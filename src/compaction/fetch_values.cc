#include "compaction/fetch_values.h"

#include <algorithm>
#include <deque>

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

}  // namespace

Task<std::vector<Result<std::string>>> FetchValues(Storage storage,
                                                   std::span<const BlobPointer> pointers,
                                                   Instant deadline) {
  std::vector<Result<std::string>> values(pointers.size(), std::string());
  const std::vector<BlobRange> ranges = BlobRangesOf(pointers, kMaxGapBytes);
  std::deque<Future<Result<Bytes>>> replies;
  TaskScope scope;
  for (size_t sent = 0; const BlobRange& range : ranges) {
    while (sent < ranges.size() && replies.size() < kRequestsInFlight) {
      replies.push_back(Start(scope, Send(*storage.store, ranges[sent++].piece, deadline)));
    }
    const Result<Bytes> stored = co_await replies.front();
    replies.pop_front();
    for (const size_t i : range.values) {
      values[i] = Open(storage.cluster, pointers[i], range.piece, stored);
    }
  }
  co_return values;
}

}  // namespace varve
