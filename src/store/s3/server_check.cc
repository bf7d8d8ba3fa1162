#include "store/s3/server_check.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <utility>

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>
#include <pugixml.hpp>

#include "base/async.h"
#include "store/object_id.h"
#include "store/open_store.h"
#include "store/power_cut.h"
#include "store/s3/listing.h"
#include "store/s3/probe.h"

namespace varve {
namespace {

constexpr Duration kSettingsPatience = 5s;
// MinIO's figure for a drive's room is up to 2 s old, and this much may have been written since.
constexpr uint64_t kNearlyFullBytes = uint64_t{1} << 30;

nlohmann::json FieldOf(const nlohmann::json& object, const char* name) {
  return object.contains(name) ? object[name] : nlohmann::json();
}

nlohmann::json JsonOf(const S3Answer& answer) {
  return nlohmann::json::parse(answer.http.body.view(), nullptr, /*allow_exceptions=*/false);
}

Task<S3Answer> AskMinio(S3Channel& channel, std::string path) {
  const S3Request request{.method = "GET", .server_path = "/minio/" + path};
  co_return co_await channel.Call(request);
}

// A create that is cut short stays on the drives that it had reached. If those are enough for a
// read but not for a write, the object comes and goes, and whoever finds it takes it for durable.
Error HalfParity(ErrorCode code, int to_read) {
  return MakeError(
      code,
      "MinIO writes to at least {} drives but reads from {}, so it can show an object that it has "
      "not kept, which loses acknowledged writes. {}, with MINIO_STORAGE_CLASS_STANDARD=EC:{} and "
      "MINIO_STORAGE_CLASS_OPTIMIZE=capacity",
      to_read + 1, to_read,
      to_read > 1 ? "Give it parity on fewer than half of its drives"
                  : "Two drives have no parity to spare, so move the store to three or more",
      std::max(to_read - 1, 1));
}

Task<Status> CheckQuorums(S3Channel& channel, int to_write) {
  const int to_read = (co_await AskMinio(channel, "health/cluster/read")).http.quorum;
  if (to_read == 0 || to_read >= to_write) co_return kOk;
  co_return HalfParity(ErrorCode::kInvalid, to_read);
}

// For when no health check gives the quorums. Until MinIO has read its settings, its account of its
// drives has the default parity, and does not say so. So this is never a final refusal.
Task<Status> CheckParity(S3Channel& channel, nlohmann::json storage) {
  for (const Instant deadline = Now() + kSettingsPatience;;) {
    const nlohmann::json parity = FieldOf(FieldOf(storage, "Backend"), "StandardSCParity");
    const nlohmann::json data = FieldOf(FieldOf(storage, "Backend"), "StandardSCData");
    if (!parity.is_number_integer() || data != nlohmann::json::array({parity})) co_return kOk;
    const Error refusal = HalfParity(ErrorCode::kUnavailable, parity.get<int>());
    co_await Sleep(250ms);
    const S3Answer answer = co_await AskMinio(channel, "admin/v3/storageinfo");
    if (!answer.ok() || Now() > deadline) co_return refusal;
    storage = JsonOf(answer);
  }
}

// The trial's races can miss a pool that takes few of the new objects.
Status CheckPools(const nlohmann::json& storage) {
  const size_t pools = FieldOf(FieldOf(storage, "Backend"), "TotalSets").size();
  if (pools <= 1) return kOk;
  return MakeError(ErrorCode::kInvalid,
                   "MinIO has {} pools, and so lets racing creates of one name both succeed, which "
                   "loses acknowledged writes: use a MinIO with one pool",
                   pools);
}

// Each server shows its variables, to a key that has admin:ServerInfo.
Task<Status> CheckSyncSetting(S3Channel& channel, bool is_minio) {
  CO_ASSIGN_OR_RETURN(const bool accepted, AcceptsLossInPowerCut());
  if (accepted) co_return kOk;
  const S3Answer answer = co_await AskMinio(channel, "admin/v3/info");
  if (is_minio && !answer.ok() && !answer.passing()) {
    const Error doubt = LosesInPowerCut(
        "MinIO does not show whether it has MINIO_FS_OSYNC=on, which by default it has not",
        "Allow the key admin:ServerInfo, and let any proxy pass /minio/");
    // No proof of a fault, so a leader whose key has expired goes on.
    co_return Error{ErrorCode::kUnavailable, doubt.message};
  }
  const nlohmann::json info = JsonOf(answer);
  for (const nlohmann::json& server : FieldOf(info, "servers")) {
    const nlohmann::json variables = FieldOf(server, "minio_env_vars");
    const nlohmann::json value = FieldOf(variables, "MINIO_FS_OSYNC");
    // MinIO does not start with a word that it does not know.
    static constexpr auto kOff =
        std::to_array<std::string_view>({"", "0", "f", "false", "off", "disabled"});
    const std::string word = value.is_string() ? value.get<std::string>() : "";
    if (variables.empty() || !absl::c_linear_search(kOff, absl::AsciiStrToLower(word))) continue;
    co_return LosesInPowerCut(
        fmt::format("MinIO at {} answers before it syncs, whatever VARVE_S3_SYNCS says",
                    FieldOf(server, "endpoint").dump()),
        "Run each of its servers with MINIO_FS_OSYNC=on");
  }
  co_return kOk;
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

int64_t CountAway(const nlohmann::json& drives) {
  return std::ranges::count_if(
      drives, [](const nlohmann::json& drive) { return FieldOf(drive, "state") != "ok"; });
}

// Drives that are away can hide every object of a store, and a new one would then replace them.
Task<Status> CheckStoreIsNotEmpty(S3Channel& channel, int64_t away) {
  constexpr int kMostProbes = 200;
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

// For a server whose answer to `list` named no drives. It fails for a MinIO, unless that has only
// one. A proxy may have dropped MinIO's headers, but no other server guards that path and passes
// its health check.
Result<DriveReport> ReportUnlisted(ServerKind kind, const S3Answer& health, const S3Answer& list) {
  const int to_write = health.http.unsettled_quorum;
  if (to_write == 1) return DriveReport{.drives = 1, .away = health.ok() ? 0 : 1};
  const bool withheld = health.ok() && (list.http.status == 403 || list.passing());
  if (kind != ServerKind::kMinio && to_write == 0 && !withheld) {
    return DriveReport();
  }
  return MakeError(ErrorCode::kUnavailable,
                   "MinIO did not list its drives, so Varve cannot tell whether they are safe, or "
                   "whether one is away, which can hide what was written. {}",
                   list.passing()
                       ? "Check that its servers are up"
                       : "Allow the key admin:StorageInfo, and let any proxy pass /minio/");
}

// Whether the bucket says that it keeps versions. Only a MinIO has to say.
Task<Result<bool>> AskVersioning(S3Channel& channel, bool is_minio) {
  const S3Request request{.method = "GET", .query = {{"versioning", ""}}};
  const S3Answer answer = co_await channel.Call(request);
  if (answer.passing() || answer.refusal() != Refusal::kNone) {
    co_return answer.Explain(channel.settings(), request);
  }
  pugi::xml_document document;
  document.load_buffer(answer.http.body.data(), answer.http.body.size());
  const pugi::xml_node setting = document.child("VersioningConfiguration");
  if (!setting.empty() || !is_minio) {
    co_return std::string_view(setting.child_value("Status")) == "Enabled";
  }
  co_return MakeError(ErrorCode::kUnavailable,
                      "MinIO does not say whether the bucket {} keeps versions, which would lose "
                      "acknowledged writes. Allow the key s3:GetBucketVersioning, and let any "
                      "proxy pass ?versioning",
                      channel.settings().bucket);
}

// While drives are away, MinIO gives an object's old version for its newest. A latch guards itself
// by failing when an answer names a version. So a bucket must not keep versions without naming
// them.
Task<Status> CheckVersionsAreNamed(S3Channel& channel, bool is_minio) {
  CO_ASSIGN_OR_RETURN(const bool versioned, co_await AskVersioning(channel, is_minio));
  if (!versioned) co_return kOk;
  CO_ASSIGN_OR_RETURN(const std::string version, co_await WriteProbe(channel));
  if (!version.empty()) co_return kOk;
  CO_ASSIGN_OR_RETURN(const bool still_versioned, co_await AskVersioning(channel, is_minio));
  if (!still_versioned) co_return kOk;
  co_return MakeError(
      ErrorCode::kInvalid,
      "the bucket {0} keeps versions, but its answers name none, as when a proxy "
      "drops x-amz-version-id. On MinIO that loses acknowledged writes. Suspend its "
      "versioning, as with `mc version suspend ALIAS/{0}`, and let any proxy pass "
      "that header",
      channel.settings().bucket);
}

// For a server that is MinIO, or may be.
Task<Status> CheckMinio(S3Channel& channel, ServerKind kind) {
  const S3Answer health = co_await AskMinio(channel, "health/cluster");
  const int to_write = health.http.quorum;
  CO_RETURN_IF_ERROR(co_await CheckQuorums(channel, to_write));
  const S3Answer answer = co_await AskMinio(channel, "admin/v3/storageinfo");
  const nlohmann::json storage = JsonOf(answer);
  const nlohmann::json drives = FieldOf(storage, "Disks");
  bool is_minio = true;
  if (drives.empty()) {
    CO_ASSIGN_OR_RETURN(const DriveReport report, ReportUnlisted(kind, health, answer));
    is_minio = report.drives > 0;
  }
  CO_RETURN_IF_ERROR(CheckSets(drives));
  CO_RETURN_IF_ERROR(CheckPools(storage));
  if (to_write == 0) CO_RETURN_IF_ERROR(co_await CheckParity(channel, storage));
  if (const int64_t away = CountAway(drives); away > 0) {
    CO_RETURN_IF_ERROR(co_await CheckStoreIsNotEmpty(channel, away));
  } else {
    // The answer would wait 10 s for a server that is away.
    CO_RETURN_IF_ERROR(co_await CheckSyncSetting(channel, is_minio));
  }
  co_return co_await CheckVersionsAreNamed(channel, is_minio);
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
            : "this store is not known to be Amazon S3 (behind a proxy, say so with "
              "VARVE_S3_IS_AMAZON=yes), and may answer",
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
  const S3Answer answer = co_await channel.Call(request);
  static std::atomic<bool> warned = false;
  if (!answer.http.version.empty() && !warned.exchange(true)) {
    spdlog::warn(
        "the bucket {} keeps versions, so deletes free no space and listings slow down, unless a "
        "lifecycle rule removes old versions and delete markers",
        channel.settings().bucket);
  }
  co_return kOk;
}

Task<Status> CheckRules(S3Channel& channel) {
  const S3Request request{.method = "GET", .query = {{"lifecycle", ""}}};
  const S3Answer rules = co_await channel.Call(request);
  co_return CheckLifecycle(rules.http.body.view(), channel.settings().prefix);
}

}  // namespace

Task<Status> CheckServerOf(S3Channel& channel, ServerKind kind) {
  CO_RETURN_IF_ERROR(CheckSyncs(channel.settings(), kind));
  // First, since a look makes MinIO delete an object that is due.
  CO_RETURN_IF_ERROR(co_await CheckRules(channel));
  TaskScope scope;
  const std::array looks{Start(scope, LookAtOldObjects(channel, ObjectKind::kTable)),
                         Start(scope, LookAtOldObjects(channel, ObjectKind::kBlob))};
  // A look that fails shows no rule, and the next trial looks again.
  for (const Future<Status>& look : looks) std::ignore = co_await look;
  // The looks have corrected the channel's clock, which MinIO's own API cannot.
  if (MayBeMinio(kind)) CO_RETURN_IF_ERROR(co_await CheckMinio(channel, kind));
  co_return channel.expiry().Check(Now());
}

Task<Result<DriveReport>> ReportDrivesOf(S3Channel& channel, ServerKind kind) {
  if (!MayBeMinio(kind)) co_return DriveReport();
  const S3Answer answer = co_await AskMinio(channel, "admin/v3/storageinfo");
  const nlohmann::json drives = FieldOf(JsonOf(answer), "Disks");
  if (drives.empty()) {
    const S3Answer health = co_await AskMinio(channel, "health/cluster");
    co_return ReportUnlisted(kind, health, answer);
  }
  DriveReport report{.drives = std::ssize(drives), .away = CountAway(drives)};
  for (const nlohmann::json& drive : drives) {
    const nlohmann::json errors = FieldOf(FieldOf(drive, "metrics"), "totalErrorsAvailability");
    if (errors.is_number_unsigned()) report.errors += errors.get<uint64_t>();
  }
  co_return report;
}

bool DrivesLackRoom(const S3Answer& list) {
  // MinIO leaves out a field that is zero.
  const auto number = [](const nlohmann::json& object, const char* name) {
    const nlohmann::json field = FieldOf(object, name);
    return field.is_number_unsigned() ? field.get<uint64_t>() : 0;
  };
  const nlohmann::json storage = JsonOf(list);
  const nlohmann::json drives = FieldOf(storage, "Disks");
  const uint64_t parity = number(FieldOf(storage, "Backend"), "StandardSCParity");
  if (std::cmp_greater(CountAway(drives), parity)) return false;
  return std::ranges::any_of(drives, [&](const nlohmann::json& drive) {
    const uint64_t little = std::min(kNearlyFullBytes, number(drive, "totalspace") / 2);
    return FieldOf(drive, "state") == "ok" && number(drive, "availspace") < little;
  });
}

}  // namespace varve
