#include "compaction/fetch_values.h"

#include <algorithm>
#include <deque>
#include <numeric>

#include "base/async.h"
#include "table/blob_format.h"

namespace varve {
namespace {

constexpr size_t kRequestsInFlight = 16;
constexpr int kAttempts = 4;
// Reading across a gap of this size costs less than another request.
constexpr uint64_t kMaxGapBytes = 64 * kKiB;
constexpr uint64_t kRequestBytes = 4 * kMiB;

struct Request {
  ObjectId blob;
  uint64_t begin = 0;
  uint64_t end = 0;
  std::vector<size_t> values;
};

std::deque<Request> PlanRequests(std::span<const BlobPointer> pointers) {
  std::vector<size_t> order(pointers.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {},
                    [&](size_t i) { return std::pair(pointers[i].blob, pointers[i].offset); });
  std::deque<Request> requests;
  for (const size_t i : order) {
    const BlobPointer& pointer = pointers[i];
    if (requests.empty() || requests.back().blob != pointer.blob ||
        pointer.offset > requests.back().end + kMaxGapBytes ||
        pointer.offset > requests.back().begin + kRequestBytes) {
      requests.push_back({pointer.blob, pointer.offset});
    }
    Request& request = requests.back();
    request.end = std::max(request.end, pointer.offset + StoredValueSize(pointer.value_size));
    request.values.push_back(i);
  }
  return requests;
}

Task<Result<Bytes>> Send(Store& store, const Request& request, Instant deadline) {
  const std::string name = ObjectName(ObjectKind::kBlob, request.blob);
  const GetOptions range{Lane::kBulk, request.begin, request.end - request.begin};
  Backoff backoff(10ms, 250ms);
  for (int attempt = 1;; ++attempt, co_await backoff.Wait()) {
    Result<Bytes> stored = co_await store.Get(name, range);
    if (!stored.Is(ErrorCode::kUnavailable) || (attempt >= kAttempts && Now() >= deadline)) {
      co_return stored;
    }
  }
}

Result<std::string> Open(ClusterId cluster, const BlobPointer& pointer, const Request& request,
                         const Result<Bytes>& stored) {
  RETURN_IF_ERROR(stored);
  const std::string_view chunks =
      stored->view().substr(std::min(pointer.offset - request.begin, stored->size()),
                            StoredValueSize(pointer.value_size));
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
  std::deque<Request> requests = PlanRequests(pointers);
  std::deque<Future<Result<Bytes>>> replies;
  TaskScope scope;
  for (; !requests.empty(); requests.pop_front(), replies.pop_front()) {
    while (replies.size() < std::min(requests.size(), kRequestsInFlight)) {
      replies.push_back(Start(scope, Send(*storage.store, requests[replies.size()], deadline)));
    }
    const Result<Bytes> stored = co_await replies.front();
    for (const size_t i : requests.front().values) {
      values[i] = Open(storage.cluster, pointers[i], requests.front(), stored);
    }
  }
  co_return values;
}

}  // namespace varve
