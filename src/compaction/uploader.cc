#include "compaction/uploader.h"

#include "base/async.h"
#include "compaction/stack.h"
#include "store/create.h"

namespace varve {
namespace {

constexpr size_t kUploadsInFlight = 3;
// Tables that end with their ranges may be small, and a distant store needs more of those at once.
constexpr size_t kSmallUploadsInFlight = 12;
constexpr Duration kPatience = 5s;

}  // namespace

void Uploader::ScaleTablesFrom(const Extent& extent) {
  growing_ = extent;
  storage_.tuning.table_bytes = Scaled(unscaled_, extent, room_).table_bytes;
  storage_.tuning.blob_bytes = ScaledBlobBytes(unscaled_, extent);
}

Task<Status> Uploader::Begin(ObjectKind kind, ObjectId id, Bytes bytes) {
  const bool small = IsSmallTable(bytes.size(), storage_.tuning);
  CO_RETURN_IF_ERROR(
      co_await WaitUntilLeft((small ? kSmallUploadsInFlight : kUploadsInFlight) - 1));
  if (kind == ObjectKind::kTable) {
    table_bytes_ += bytes.size();
    storage_.cache->Keep(id, bytes);
  }
  if (std::optional<Extent> extent = growing_) {
    (kind == ObjectKind::kTable ? extent->row_tables : extent->blobs) += bytes.size();
    ScaleTablesFrom(*extent);
  }
  in_flight_.push_back(Start(scope_, Upload(kind, id, std::move(bytes))));
  co_return kOk;
}

Task<Status> Uploader::Upload(ObjectKind kind, ObjectId id, Bytes bytes) {
  const uint64_t size = bytes.size();
  CO_RETURN_IF_ERROR(co_await Create(ObjectName(kind, id), std::move(bytes)));
  storage_.NoteProgress();
  if (kind == ObjectKind::kTable) storage_.cache->Announce(id, size);
  co_return kOk;
}

Task<Status> Uploader::Create(std::string name, Bytes bytes) {
  // The store may take a moment to free the room that the reserve has given up for this job.
  const Instant deadline = room_ == Room::kShort ? Now() + kPatience : kLongAgo;
  for (Backoff backoff(100ms, 500ms);; co_await backoff.Wait()) {
    const Status created = co_await CreateExactly(*storage_.store, name, bytes, lane_, kPatience);
    if (!created.Is(ErrorCode::kFull) || Now() >= deadline) co_return created;
  }
}

Task<Status> Uploader::WaitUntilLeft(size_t uploads) {
  while (in_flight_.size() > uploads) {
    const Future<Status> oldest = std::move(in_flight_.front());
    in_flight_.pop_front();
    CO_RETURN_IF_ERROR(co_await oldest);
  }
  co_return kOk;
}

}  // namespace varve
