#include "layers/checkpoint.h"

#include <algorithm>

#include <absl/container/flat_hash_set.h>

#include "base/envelope.h"
#include "layers/check_format.h"
#include "layers/format2.h"
#include "store/create.h"
#include "store/object_id.h"

namespace varve {
namespace {

constexpr Duration kSavePatience = 30s;

// A restore by release 0.1.0 recorded no lost history (G3). Its checkpoint 0 has the backup as its
// horizon and the restore's date as its cut, whereas `init` puts them one retention apart.
void InferLostHistory(Manifest& manifest) {
  ClusterState& state = manifest.cut.state;
  const Timestamp ts = manifest.cut.time.ts;
  if (manifest.ref.id.value != 0 || state.lost_history != TimeSpan{}) return;
  if (state.horizon <= Timestamp{} || state.horizon == ts - state.settings.retention) return;
  state.lost_history = {state.horizon + 1us, ts};
}

bool IsSound(const TableInfo& table) {
  return table.root_size > 0 && table.root_size < table.size && table.first_key <= table.last_key &&
         table.oldest_ts <= table.newest_ts && table.rows > 0 && table.deletes <= table.rows;
}

bool MayFollow(const TableInfo& previous, const TableInfo& table) {
  return previous.last_key < table.first_key ||
         (previous.first_key == table.last_key && previous.last_key == table.first_key &&
          previous.oldest_ts > table.newest_ts);
}

// Checks what readers take for granted.
Status CheckTree(const Tree& tree, std::string_view name) {
  absl::flat_hash_set<ObjectId> listed;
  for (const Space space : {Space::kRows, Space::kTokens}) {
    for (const Run& run : tree.runs(space)) {
      const TableInfo* previous = nullptr;
      for (const TableInfo& table : run.tables) {
        if (!IsSound(table) || !listed.insert(table.id).second ||
            (previous != nullptr && !MayFollow(*previous, table))) {
          return MakeError(ErrorCode::kCorrupt, "{} has an impossible entry for {}", name,
                           ObjectName(ObjectKind::kTable, table.id));
        }
        previous = &table;
      }
    }
  }
  if (std::ranges::adjacent_find(tree.blobs, std::greater_equal(), &BlobInfo::id) !=
      tree.blobs.end()) {
    return MakeError(ErrorCode::kCorrupt, "{} lists its blobs out of order", name);
  }
  return kOk;
}

}  // namespace

Task<Result<Manifest>> LoadManifest(Storage storage, CheckpointRef ref) {
  const std::string name = ManifestName(ref);
  CO_ASSIGN_OR_RETURN(const Bytes object, co_await storage.store->Get(name, {}));
  CO_ASSIGN_OR_RETURN(Manifest manifest,
                      (Unseal<Manifest, format2::Manifest>(storage.cluster, name, object)));
  CO_RETURN_IF_ERROR(CheckFormat(manifest.cut.state.format));
  if (manifest.ref != ref) {
    co_return MakeError(ErrorCode::kCorrupt, "{} calls itself {}", name,
                        ManifestName(manifest.ref));
  }
  if (!IsSound(manifest.cut.time) || !IsSound(manifest.cut.state)) {
    co_return MakeError(ErrorCode::kCorrupt, "{} has an impossible time or setting", name);
  }
  CO_RETURN_IF_ERROR(CheckTree(manifest.tree, name));
  InferLostHistory(manifest);
  co_return manifest;
}

Task<Result<std::vector<CheckpointRef>>> ListManifests(Store& store, Lane lane) {
  constexpr std::string_view kPrefix = "manifests/";
  CO_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects,
                      co_await store.List(std::string(kPrefix), "", lane));
  std::vector<CheckpointRef> refs;
  for (const ObjectInfo& object : objects) {
    const CheckpointRef ref{
        {static_cast<int64_t>(HexField(object.name, kPrefix.size()).value_or(0))},
        HexField(object.name, kPrefix.size() + 17).value_or(0)};
    if (ManifestName(ref) == object.name) refs.push_back(ref);
  }
  co_return refs;
}

Task<Status> SaveManifest(Storage storage, const Manifest& manifest) {
  const std::string name = ManifestName(manifest.ref);
  // Once committed, a manifest that nobody can load would stop every pickup.
  CO_RETURN_IF_ERROR(CheckTree(manifest.tree, name));
  co_return co_await CreateExactly(*storage.store, name, Seal(storage.cluster, name, manifest),
                                   Lane::kBulk, kSavePatience);
}

Checkpoint::Checkpoint(Storage storage, Manifest manifest)
    : storage_(storage), manifest_(std::move(manifest)) {
  for (const Space space : {Space::kRows, Space::kTokens}) {
    for (const Run& run : manifest_.tree.runs(space)) {
      runs_[static_cast<size_t>(space)].emplace_back(run.tables);
    }
  }
}

}  // namespace varve
