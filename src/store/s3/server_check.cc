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

std::string_view HowToMakeItSync(ServerKind kind) {
  if (kind == ServerKind::kMinio) return "Run MinIO with MINIO_FS_OSYNC=on";
  if (kind == ServerKind::kSeaweedFs) return "Make SeaweedFS sync every write";
  return "Make sure that it syncs every write, which MinIO does only with MINIO_FS_OSYNC=on";
}

}  // namespace

Task<Status> CheckServerOf(S3Channel& channel, ServerKind kind) {
  if (kind == ServerKind::kAmazon) co_return kOk;
  if (!channel.settings().server_syncs) {
    co_return MakeError(
        ErrorCode::kInvalid,
        "{} before it syncs, so that a power cut loses acknowledged writes. {}, and then set "
        "VARVE_S3_SYNCS=yes for Varve",
        kind == ServerKind::kOther ? "this store does not say that it is Amazon S3, and may answer"
                                   : "this kind of store by default answers",
        HowToMakeItSync(kind));
  }
  co_return MayBeMinio(kind) ? co_await CheckQuorums(channel) : kOk;
}

}  // namespace varve
