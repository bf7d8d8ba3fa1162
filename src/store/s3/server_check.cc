#include "store/s3/server_check.h"

#include <algorithm>
#include <array>

#include "base/async.h"
#include "store/object_id.h"
#include "store/s3/listing.h"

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

Status CheckSyncs(const S3Settings& settings, ServerKind kind) {
  if (kind == ServerKind::kSeaweedFs) {
    return Error{
        ErrorCode::kInvalid,
        "SeaweedFS answers before it syncs, whatever its settings, so that a power cut loses "
        "acknowledged writes. Use another store. To move a cluster, stop its nodes and copy its "
        "objects"};
  }
  if (kind == ServerKind::kAmazon || settings.server_syncs) return kOk;
  const bool minio = kind == ServerKind::kMinio;
  return MakeError(
      ErrorCode::kInvalid,
      "{} before it syncs, so that a power cut loses acknowledged writes. {} with "
      "MINIO_FS_OSYNC=on, and then set "
      "VARVE_S3_SYNCS=yes for Varve",
      minio ? "this kind of store by default answers"
            : "this store does not say that it is Amazon S3, and may answer",
      minio ? "Run MinIO"
            : "Make sure that it syncs every write, which SeaweedFS never does, and MinIO only");
}

// Gives the store a chance to name a rule that covers only old data, by its prefix or its size. A
// node with full caches and few writes might not otherwise ask for any.
Task<Status> LookAtOldObjects(S3Channel& channel, ObjectKind kind) {
  constexpr int kSample = 100;
  CO_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects,
                      co_await ListFirstObjects(channel, std::string(ObjectPrefix(kind)), kSample));
  if (objects.empty()) co_return kOk;
  // The trial's own objects meet any rule for small ones.
  const S3Request request{
      .method = "HEAD",
      .key = channel.settings().prefix + std::ranges::max(objects, {}, &ObjectInfo::size).name};
  co_await channel.Call(request);
  co_return kOk;
}

}  // namespace

Task<Status> CheckServerOf(S3Channel& channel, ServerKind kind) {
  CO_RETURN_IF_ERROR(CheckSyncs(channel.settings(), kind));
  TaskScope scope;
  const std::array looks{Start(scope, LookAtOldObjects(channel, ObjectKind::kTable)),
                         Start(scope, LookAtOldObjects(channel, ObjectKind::kBlob))};
  const Status quorums = MayBeMinio(kind) ? co_await CheckQuorums(channel) : kOk;
  // A look that fails shows no rule, and the next trial looks again.
  for (const Future<Status>& look : looks) std::ignore = co_await look;
  CO_RETURN_IF_ERROR(quorums);
  co_return channel.expiry().Check(Now());
}

}  // namespace varve
