#include <algorithm>

#include <absl/container/flat_hash_set.h>

#include "base/counter.h"
#include "base/hooks.h"
#include "compaction/jobs.h"
#include "migration/collect.h"

namespace varve {
namespace {

Counter objects_swept("objects_swept", "Tables, blobs and manifests deleted from the store");

// With more blobs than one page of a listing holds, all of them are listed only once in so many
// checkpoints. That finds uploads that landed late, and deletes that failed or that a power cut
// undid.
constexpr size_t kFewBlobs = 1000;
constexpr int64_t kCheckpointsBetweenListings = 64;

using Names = std::vector<std::string>;

Timestamp ClosedBlobTicket(const Manifest& manifest) {
  if (PLANTED_BUG("open_ticket_swept")) return manifest.closed_job_ticket;
  return std::min(manifest.closed_job_ticket, manifest.cut.state.closed_blob_ticket);
}

// Names that Varve did not make are left alone.
Task<Result<std::vector<ObjectId>>> ListObjects(Store& store, ObjectKind kind, std::string after) {
  CO_ASSIGN_OR_RETURN(
      const std::vector<ObjectInfo> objects,
      co_await store.List(std::string(ObjectPrefix(kind)), std::move(after), Lane::kBulk));
  std::vector<ObjectId> ids;
  for (const ObjectInfo& object : objects) {
    if (const auto id = ParseObjectName(kind, object.name)) ids.push_back(*id);
  }
  co_return ids;
}

bool ListsAllBlobs(const Manifest& kept, CheckpointRef swept) {
  return kept.tree.blobs.size() <= kFewBlobs || swept.id.value / kCheckpointsBetweenListings !=
                                                    kept.ref.id.value / kCheckpointsBetweenListings;
}

// Manifests are deleted last, so the oldest one left was swept to the end. New garbage is then
// either a blob that it used, or one under a ticket that it had not closed.
Task<Result<std::vector<ObjectId>>> SuspectBlobs(const Checkpoint& kept, CheckpointRef swept) {
  Store& store = *kept.storage().store;
  if (!ListsAllBlobs(kept.manifest(), swept)) {
    if (const Result<Manifest> before = co_await LoadManifest(kept.storage(), swept); before.ok()) {
      const ObjectId last_closed{ClosedBlobTicket(*before), UINT64_MAX};
      CO_ASSIGN_OR_RETURN(std::vector<ObjectId> ids,
                          co_await ListObjects(store, ObjectKind::kBlob,
                                               ObjectName(ObjectKind::kBlob, last_closed)));
      for (const BlobInfo& blob : before->tree.blobs) {
        if (blob.id <= last_closed) ids.push_back(blob.id);
      }
      co_return ids;
    }
  }
  co_return co_await ListObjects(store, ObjectKind::kBlob, "");
}

void CondemnTables(const Manifest& kept, const std::vector<ObjectId>& tables, Names& condemned) {
  absl::flat_hash_set<ObjectId> used;
  for (const Space space : {Space::kRows, Space::kTokens}) {
    for (const Run& run : kept.tree.runs(space)) {
      for (const TableInfo& table : run.tables) used.insert(table.id);
    }
  }
  for (const ObjectId id : tables) {
    if (id.ticket <= kept.closed_job_ticket && !used.contains(id)) {
      condemned.push_back(ObjectName(ObjectKind::kTable, id));
    }
  }
}

void CondemnBlobs(const Manifest& kept, const std::vector<ObjectId>& blobs, Names& condemned) {
  const Timestamp closed = ClosedBlobTicket(kept);
  for (const ObjectId id : blobs) {
    if (std::ranges::binary_search(kept.tree.blobs, id, {}, &BlobInfo::id)) continue;
    if (id.ticket <= closed) {
      condemned.push_back(ObjectName(ObjectKind::kBlob, id));
    } else {
      REACHED("sweep.open_ticket_spared");
    }
  }
}

Task<Status> Delete(Store& store, Names names) {
  const size_t count = names.size();
  if (count > 0) CO_RETURN_IF_ERROR(co_await store.Delete(std::move(names)));
  objects_swept.Add(count);
  co_return kOk;
}

}  // namespace

Task<Status> Sweep(std::shared_ptr<const Checkpoint> oldest_kept) {
  const Manifest& kept = oldest_kept->manifest();
  Store& store = *oldest_kept->storage().store;
  CO_ASSIGN_OR_RETURN(std::vector<CheckpointRef> older, co_await ListManifests(store, Lane::kBulk));
  std::erase_if(older, [&](CheckpointRef ref) { return ref.id >= kept.ref.id; });
  CO_ASSIGN_OR_RETURN(const std::vector<ObjectId> tables,
                      co_await ListObjects(store, ObjectKind::kTable, ""));
  CO_ASSIGN_OR_RETURN(
      const std::vector<ObjectId> blobs,
      co_await SuspectBlobs(*oldest_kept, older.empty() ? kept.ref : older.front()));

  Names objects;
  CondemnTables(kept, tables, objects);
  CondemnBlobs(kept, blobs, objects);
  const Status objects_deleted = co_await Delete(store, std::move(objects));

  Names manifests;
  for (const CheckpointRef ref : older) manifests.push_back(ManifestName(ref));
  // The oldest says where a retry must look for blobs, so it stays until all are listed again.
  if (!objects_deleted.ok() && !older.empty() && !ListsAllBlobs(kept, older.front())) {
    manifests.erase(manifests.begin());
  }
  CO_RETURN_IF_ERROR(co_await Delete(store, std::move(manifests)));
  co_return objects_deleted;
}

Task<Status> Collect(std::shared_ptr<const Checkpoint> oldest_kept, Epoch own, Slot last,
                     std::shared_ptr<LogMark> mark) {
  const Storage& storage = oldest_kept->storage();
  PAUSE_POINT("collect.before_sweep");
  const Status swept = co_await Sweep(oldest_kept);
  CO_RETURN_IF_ERROR(
      co_await format2::CollectLogs(*storage.store, storage.cluster, own, last, *mark));
  co_return swept;
}

}  // namespace varve
