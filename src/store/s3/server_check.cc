#include "store/s3/server_check.h"

namespace varve {
namespace {

// How many drives MinIO needs for what this health check is about, or zero if it does not say.
Task<int> QuorumAt(S3Channel& channel, std::string path) {
  const S3Request request{.method = "GET", .server_path = std::move(path)};
  co_return (co_await channel.Call(request)).http.quorum;
}

// A create that is cut short stays on the drives that it had reached. If those are enough for a
// read but not for a write, the object comes and goes, and whoever finds it takes it for durable.
Task<Status> CheckQuorums(S3Channel& channel) {
  const int to_write = co_await QuorumAt(channel, "/minio/health/cluster");
  const int to_read = co_await QuorumAt(channel, "/minio/health/cluster/read");
  if (to_read == 0 || to_read >= to_write) co_return kOk;
  co_return MakeError(
      ErrorCode::kInvalid,
      "MinIO writes to at least {} drives but reads from {}, so it can show an object that it has "
      "not kept, which loses acknowledged writes. Give it parity on fewer than half of its drives, "
      "with MINIO_STORAGE_CLASS_STANDARD=EC:{} and MINIO_STORAGE_CLASS_OPTIMIZE=capacity",
      to_write, to_read, to_read - 1);
}

}  // namespace

Task<Status> CheckServerOf(S3Channel& channel, ServerKind kind) {
  if (kind == ServerKind::kOther) co_return kOk;
  const bool minio = kind == ServerKind::kMinio;
  if (!channel.settings().server_syncs) {
    co_return MakeError(
        ErrorCode::kInvalid,
        "this kind of store by default answers before it syncs, so a power cut "
        "loses acknowledged writes. {}, and then set VARVE_S3_SYNCS=yes for Varve",
        minio ? "Run MinIO with MINIO_FS_OSYNC=on" : "Make SeaweedFS sync every write");
  }
  co_return minio ? co_await CheckQuorums(channel) : kOk;
}

}  // namespace varve
