#include <algorithm>

#include "base/counter.h"
#include "base/hooks.h"
#include "catalog/anchors.h"
#include "catalog/clone_hold.h"
#include "compaction/jobs.h"
#include "layers/manifest_names.h"
#include "layers/usage.h"
#include "migration/collect.h"

namespace varve {
namespace {

Counter objects_swept("objects_swept",
                      "Tables, blobs, manifests and deltas deleted from the store");

using Names = std::vector<std::string>;

// Finds the garbage of one kind by listing little more than what is new.
class Finder {
 public:
  Finder(const Checkpoint& kept, ObjectKind kind)
      : kept_(kept),
        usage_(kept.manifest(), kind),
        stripes_(std::ssize(usage_.used) / static_cast<int64_t>(stripe_size()) + 1) {}

  // Whether a search from this earlier checkpoint would list every stripe.
  bool ListsAll(CheckpointId swept) const {
    return std::max<int64_t>(kept_.id() - swept, 1) >= stripes_;
  }

  // All that `swept` condemned has been deleted. So new garbage is either something that it used,
  // or under a ticket that it had not closed. If it is null, everything is listed.
  Task<Status> Find(const Manifest* swept, Names& condemned) {
    std::vector<ObjectId> suspects;
    if (swept == nullptr || ListsAll(swept->ref.id)) {
      CO_RETURN_IF_ERROR(co_await List("", suspects));
    } else {
      REACHED("sweep.listed_in_part");
      const Usage before(*swept, usage_.kind);
      std::ranges::set_difference(before.used, usage_.used, std::back_inserter(suspects));
      if (before.last_closed < usage_.last_closed && !PLANTED_BUG("closed_tickets_not_listed")) {
        const NameRange closed(before.NameOf(before.last_closed),
                               usage_.NameOf(usage_.last_closed));
        CO_RETURN_IF_ERROR(co_await List(closed, suspects));
      }
      for (CheckpointId id = std::min(swept->ref.id + 1, kept_.id()); id <= kept_.id();
           id = id + 1) {
        CO_RETURN_IF_ERROR(co_await List(StripeOf(id), suspects));
      }
      std::ranges::sort(suspects);
      suspects.erase(std::ranges::unique(suspects).begin(), suspects.end());
    }
    for (const ObjectId id : suspects) {
      if (usage_.Condemns(id)) {
        condemned.push_back(usage_.NameOf(id));
      } else if (!std::ranges::binary_search(usage_.used, id)) {
        REACHED("sweep.open_ticket_spared");
      }
    }
    co_return kOk;
  }

 private:
  size_t stripe_size() const { return kept_.storage().tuning.listed_objects; }

  // Checkpoints take the stripes in turn. That finds uploads that landed late, and deletes that
  // failed or that a power cut undid.
  NameRange StripeOf(CheckpointId id) const {
    const size_t first = static_cast<size_t>(id.value % stripes_) * stripe_size();
    const size_t end = first + stripe_size();
    const ObjectId last = end <= usage_.used.size() ? usage_.used[end - 1] : usage_.last_closed;
    return {first == 0 ? "" : usage_.NameOf(usage_.used[first - 1]), usage_.NameOf(last)};
  }

  // Names that Varve did not make are left alone.
  Task<Status> List(NameRange range, std::vector<ObjectId>& ids) const {
    CO_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects,
                        co_await kept_.storage().store->List(std::string(ObjectPrefix(usage_.kind)),
                                                             std::move(range), Lane::kBulk));
    for (const ObjectInfo& object : objects) {
      if (const auto id = ParseObjectName(usage_.kind, object.name)) ids.push_back(*id);
    }
    co_return kOk;
  }

  const Checkpoint& kept_;
  const Usage usage_;
  const int64_t stripes_;
};

// A later checkpoint's chain either begins after this one, or continues its own (C3).
bool MayNeedDelta(const Manifest& kept, CheckpointRef delta) {
  if (delta.id >= kept.ref.id) return true;
  return kept.chain && delta.nonce == kept.ref.nonce && delta.id >= kept.chain->first &&
         !PLANTED_BUG("chain_swept");
}

Task<Status> Delete(Store& store, Names names) {
  const size_t count = names.size();
  if (count > 0) CO_RETURN_IF_ERROR(co_await store.Delete(std::move(names)));
  objects_swept.Add(count);
  co_return kOk;
}

}  // namespace

CheckpointRef VoucherOf(CheckpointRef manifest) {
  return {std::max(manifest.id - 1, CheckpointId{}), ~manifest.nonce};
}

Task<Status> Sweep(std::shared_ptr<const Checkpoint> oldest_kept, Manifest* last_swept,
                   bool thorough) {
  const Manifest& kept = oldest_kept->manifest();
  Store& store = *oldest_kept->storage().store;
  CO_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> listed,
                      co_await store.List(std::string(kManifestPrefix), "", Lane::kBulk));
  CO_RETURN_IF_ERROR(co_await CheckNoCloneHolds(store, listed));
  std::vector<CheckpointRef> older = RefsAmong(listed, kManifestPrefix);
  std::erase_if(older, [&](CheckpointRef ref) { return ref.id >= kept.ref.id; });
  CO_ASSIGN_OR_RETURN(const std::vector<CheckpointRef> deltas,
                      co_await ListManifests(store, Lane::kBulk, kDeltaPrefix));

  // Manifests are deleted after objects, so the oldest one left was swept to the end.
  const CheckpointRef from = older.empty() ? kept.ref : older.front();
  Finder tables(*oldest_kept, ObjectKind::kTable);
  Finder blobs(*oldest_kept, ObjectKind::kBlob);
  const bool lists_all = thorough || (tables.ListsAll(from.id) && blobs.ListsAll(from.id));
  const Manifest* swept = older.empty() ? &kept : last_swept;
  std::optional<Manifest> loaded;
  if (!lists_all && (swept == nullptr || swept->ref != from)) {
    if (auto read = co_await LoadManifest(oldest_kept->storage(), from); read.ok()) {
      loaded = *std::move(read);
    }
    swept = loaded ? &*loaded : nullptr;
  }
  Names objects;
  for (Finder* finder : {&tables, &blobs}) {
    CO_RETURN_IF_ERROR(co_await finder->Find(lists_all ? nullptr : swept, objects));
  }
  const Status objects_deleted = co_await Delete(store, std::move(objects));

  // The oldest says where a retry must look, so it stays until everything is listed again.
  if (!objects_deleted.ok() && !older.empty() && !lists_all) {
    older.erase(older.begin());
  } else if (last_swept != nullptr) {
    *last_swept = kept;
  }
  Names manifests;
  for (const CheckpointRef ref : older) manifests.push_back(ManifestName(ref));
  for (const CheckpointRef ref : deltas) {
    if (!MayNeedDelta(kept, ref) && ref != VoucherOf(kept.ref)) manifests.push_back(DeltaName(ref));
  }
  CO_RETURN_IF_ERROR(co_await Delete(store, std::move(manifests)));
  co_return objects_deleted;
}

Task<Status> Collect(std::shared_ptr<const Checkpoint> oldest_kept, Epoch own, Slot last,
                     std::shared_ptr<CollectionMark> mark) {
  const Storage& storage = oldest_kept->storage();
  PAUSE_POINT("collect.before_sweep");
  if (mark->thorough) mark->log.list_all_at = kLongAgo;
  const Status swept = co_await Sweep(oldest_kept, &mark->swept, mark->thorough);
  if (swept.Is(ErrorCode::kNotYet)) co_return swept;
  CO_RETURN_IF_ERROR(
      co_await format2::CollectLogs(*storage.store, storage.cluster, own, last, mark->log));
  CO_RETURN_IF_ERROR(co_await CollectAnchors(*storage.store, oldest_kept->id()));
  co_return swept;
}

}  // namespace varve
