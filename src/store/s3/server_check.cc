#include "store/s3/server_check.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include <absl/strings/str_split.h>
#include <nlohmann/json.hpp>

#include "base/async.h"
#include "store/object_id.h"
#include "store/open_store.h"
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
Task<Status> CheckQuorums(S3Channel& channel, int to_write) {
  const int to_read = co_await QuorumAt(channel, "/minio/health/cluster/read");
  if (to_read == 0 || to_read >= to_write) co_return kOk;
  co_return MakeError(
      ErrorCode::kInvalid,
      "MinIO writes to at least {} drives but reads from {}, so it can show an object that it has "
      "not kept, which loses acknowledged writes. {}, with MINIO_STORAGE_CLASS_STANDARD=EC:{} and "
      "MINIO_STORAGE_CLASS_OPTIMIZE=capacity",
      to_write, to_read,
      to_read > 1 ? "Give it parity on fewer than half of its drives"
                  : "Two drives have no parity to spare, so move the store to three or more",
      std::max(to_read - 1, 1));
}

nlohmann::json FieldOf(const nlohmann::json& object, const char* name) {
  return object.contains(name) ? object[name] : nlohmann::json();
}

// A create syncs only the servers of its own erasure set. So it vouches for an object that was
// found unsynced only if every set has the same servers.
Status CheckSets(const nlohmann::json& drives) {
  std::map<nlohmann::json, std::set<std::string>> servers;
  for (const nlohmann::json& drive : drives) {
    // A URL, or on a single server a path.
    const std::vector<std::string> parts = absl::StrSplit(FieldOf(drive, "endpoint").dump(), '/');
    if (parts.size() < 3 || !parts[1].empty()) return kOk;
    servers[FieldOf(drive, "set_index")].insert(parts[2]);
  }
  const auto is_like_first = [&](const auto& set) { return set.second == servers.begin()->second; };
  if (std::ranges::all_of(servers, is_like_first)) return kOk;
  return Error{ErrorCode::kInvalid,
               "MinIO's erasure sets lie on different servers, so that a power cut can lose "
               "acknowledged writes. Use a pool in which every server has drives in every set"};
}

// Drives that are away can hide every object of a store, and a new one would then replace them.
Task<Status> CheckEmptyStoreIsWhole(S3Channel& channel, nlohmann::json drives) {
  constexpr int kMostProbes = 200;
  const auto away = std::ranges::count_if(
      drives, [](const nlohmann::json& drive) { return FieldOf(drive, "state") != "ok"; });
  if (away == 0) co_return kOk;
  CO_ASSIGN_OR_RETURN(const auto objects, co_await ListFirstObjects(channel, "", kMostProbes));
  const auto is_probe = [](const ObjectInfo& object) {
    return object.name.starts_with(kProbePrefix);
  };
  if (!std::ranges::all_of(objects, is_probe)) co_return kOk;
  co_return MakeError(ErrorCode::kUnavailable,
                      "the store looks empty, but {} of MinIO's drives are away, which can hide "
                      "all that it holds. Bring them back, and try again",
                      away);
}

// A lone drive needs no account, since it is one set and is not away. Nor can one be demanded of a
// server that names no quorum, which need not be MinIO.
Task<Status> CheckDrives(S3Channel& channel) {
  const int to_write = co_await QuorumAt(channel, "/minio/health/cluster");
  CO_RETURN_IF_ERROR(co_await CheckQuorums(channel, to_write));
  const S3Request request{.method = "GET", .server_path = "/minio/admin/v3/storageinfo"};
  const S3Answer answer = co_await channel.Call(request);
  if (!answer.ok()) std::ignore = channel.TakeRefusal();
  const nlohmann::json drives = FieldOf(
      nlohmann::json::parse(answer.http.body.view(), nullptr, /*allow_exceptions=*/false), "Disks");
  if (drives.empty() && to_write > 1) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "MinIO has several drives but did not list them, so Varve cannot tell "
                        "whether they keep acknowledged writes. {}",
                        answer.passing()
                            ? "Check that its servers are up"
                            : "Allow the key admin:StorageInfo, and let any proxy pass "
                              "/minio/admin/v3/storageinfo");
  }
  CO_RETURN_IF_ERROR(CheckSets(drives));
  co_return co_await CheckEmptyStoreIsWhole(channel, drives);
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
  // A look that fails shows no rule, and the next trial looks again.
  for (const Future<Status>& look : looks) std::ignore = co_await look;
  // The looks have corrected the channel's clock, which MinIO's own API cannot.
  if (MayBeMinio(kind)) CO_RETURN_IF_ERROR(co_await CheckDrives(channel));
  co_return channel.expiry().Check(Now());
}

}  // namespace varve
