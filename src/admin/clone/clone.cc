#include "admin/clone/clone.h"

#include <spdlog/spdlog.h>

#include "admin/claim.h"
#include "admin/clone/tree_at.h"
#include "admin/offline_tree.h"
#include "admin/overlap.h"
#include "base/hooks.h"
#include "catalog/clone_hold.h"
#include "client/progress_bar.h"
#include "custody/owned_store.h"
#include "store/date.h"
#include "store/open_store.h"

namespace varve {
namespace {

// The clone's store, which reads from the source the tables and blobs that are older than it.
class StoreInTheMaking final : public OwnedStore {
 public:
  StoreInTheMaking(Store& own, ClusterId id, Store& source, Timestamp birth)
      : OwnedStore(own, kIdentityName, id), source_(source), birth_(birth) {}

  bool Inherits(std::string_view name) const {
    auto id = ParseObjectName(ObjectKind::kTable, name);
    if (!id) id = ParseObjectName(ObjectKind::kBlob, name);
    return id && id->ticket < birth_;
  }

  Future<Result<Bytes>> Get(std::string name, GetOptions options) override {
    if (Inherits(name)) return source_.Get(std::move(name), options);
    return OwnedStore::Get(std::move(name), options);
  }

 private:
  Store& source_;
  const Timestamp birth_;
};

// In order of name.
std::vector<ObjectInfo> ObjectsOf(const Tree& tree) {
  std::vector<ObjectInfo> objects;
  for (const BlobInfo& blob : tree.blobs) {
    objects.push_back({ObjectName(ObjectKind::kBlob, blob.id), blob.size});
  }
  for (const Space space : kSpaces) {
    for (const Run& run : tree.runs(space)) {
      for (const TableInfo& table : run.tables) {
        objects.push_back({ObjectName(ObjectKind::kTable, table.id), table.size});
      }
    }
  }
  std::ranges::sort(objects, {}, &ObjectInfo::name);
  return objects;
}

// Takes objects from the front of `left`, which other tasks share. A failure empties it.
Task<Status> CopySome(Copier& copier, std::span<const ObjectInfo>& left,
                      client::ProgressBar& progress) {
  while (!left.empty()) {
    const Status copied = co_await copier.Copy(std::exchange(left, left.subspan(1)).front().name);
    if (!copied.ok()) left = {};
    CO_RETURN_IF_ERROR(copied);
    progress.Add(1);
  }
  co_return kOk;
}

Task<Status> CopyAll(Copier& copier, std::span<const ObjectInfo> left) {
  client::ProgressBar progress("clone", "objects", left.size());
  TaskScope scope;
  std::vector<Future<Status>> copying;
  while (copying.size() < copier.at_once()) {
    copying.push_back(Start(scope, CopySome(copier, left, progress)));
  }
  CO_RETURN_IF_ERROR(co_await AwaitAll(std::move(copying)));
  co_return co_await copier.Sync();
}

// No copy is read, so this is what finds one that the source had cut short.
Task<Status> CheckHasAll(Store& store, const std::vector<ObjectInfo>& wanted) {
  CO_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> listed,
                      co_await store.List("", "", Lane::kBulk));
  for (const ObjectInfo& object : wanted) {
    const auto found = std::ranges::lower_bound(listed, object.name, {}, &ObjectInfo::name);
    if (found == listed.end() || found->name != object.name) {
      co_return MakeError(ErrorCode::kUnavailable, "the store took {}, but does not list it",
                          object.name);
    }
    if (found->size != object.size) {
      co_return MakeError(ErrorCode::kCorrupt, "the source's {} has {} bytes, and should have {}",
                          object.name, found->size, object.size);
    }
  }
  co_return kOk;
}

// Takes back all that a clone with no root has written. Its identity goes last, so that no other
// command can claim the store meanwhile.
Task<Status> Unmake(Store& store) {
  for (const std::string_view folder : {"tables/", "blobs/", "latches/"}) {
    CO_ASSIGN_OR_RETURN(const auto listed,
                        co_await store.List(std::string(folder), "", Lane::kBulk));
    std::vector<std::string> names;
    names.reserve(listed.size());
    for (const ObjectInfo& object : listed) names.push_back(object.name);
    if (!names.empty()) CO_RETURN_IF_ERROR(co_await store.Delete(std::move(names)));
  }
  for (const std::string_view name : {kOriginName, kIdentityName}) {
    CO_RETURN_IF_ERROR(co_await store.Delete(std::vector(1, std::string(name))));
  }
  co_return kOk;
}

class Cloner {
 public:
  Cloner(Store& from, CloneTarget target, Identity identity, std::vector<Executor*> workers)
      : from_(from),
        target_(std::move(target)),
        identity_(std::move(identity)),
        workers_(std::move(workers)) {}

  Task<Result<CloneReport>> Run(Identity parent, When when) {
    const Storage parents{.store = &from_, .cluster = parent.id};
    CO_ASSIGN_OR_RETURN(source_, co_await ReadSource(parents, when));
    const Instant read_at = Now();
    PAUSE_POINT("clone.source_read");
    report_ = {.ts = source_.at, .source = parent.id};
    identity_.origin = {.backup_store = parent.id, .ts = source_.at};
    identity_.family = parent.family.value_or(parent.id);

    CO_ASSIGN_OR_RETURN(Store* const to, target_.open_store());
    // The trial writes, so it must not run in a store that holds something else.
    CO_RETURN_IF_ERROR(co_await CheckUnclaimed(*to));
    CO_RETURN_IF_ERROR(co_await TryOutStore(*to));
    CO_RETURN_IF_ERROR(
        co_await ClaimFor(Purpose::kCluster, identity_.id, *to, ClaimStore(*to, identity_)));
    StoreInTheMaking store(*to, identity_.id, from_, birth());
    if (const Status filled = co_await Fill(store); !filled.ok()) {
      if (const Status emptied = co_await Unmake(store); !emptied.ok()) {
        spdlog::warn("empty {} before it is used again: {}", target_.url, emptied.error().message);
      }
      co_return Explained(filled.error());
    }
    // The source may have used any timestamp up to this, and the clone uses none of them (G3).
    const Timestamp reached =
        std::max({LaterDate(from_), LaterDate(*to), birth() + Elapsed(read_at, Now())});
    const ClusterState& state = source_.state;
    CO_RETURN_IF_ERROR(co_await WriteFirstRoot(
        store, identity_.id, state.settings, source_.at, source_.at, std::move(tree_), reached,
        std::move(rounds_), state.format, site_, {}, state.indexes));
    co_return report_;
  }

 private:
  // Later than every ticket of the source's that the clone can inherit. A clone that has never run
  // has tickets beyond the end of its log.
  Timestamp birth() const { return std::max(source_.end_ts, source_.state.restored_on) + 1us; }

  // All but the first checkpoint and root.
  Task<Status> Fill(StoreInTheMaking& store) {
    CO_ASSIGN_OR_RETURN(site_, co_await FindSite(store, target_.url));
    CO_RETURN_IF_ERROR(co_await SaveOrigin(store, identity_.id, *identity_.origin));
    CO_ASSIGN_OR_RETURN(Copier* const copier, target_.open_copier());
    const OfflineStorage storage(store, identity_.id, identity_.family);
    CO_ASSIGN_OR_RETURN(tree_, co_await TreeAt(source_, storage.get(), birth(), workers_));
    source_.logged.reset();

    const std::vector<ObjectInfo> objects = ObjectsOf(tree_);
    std::vector<ObjectInfo> inherited;
    for (const ObjectInfo& object : objects) {
      const bool inherits = store.Inherits(object.name);
      (inherits ? report_.bytes : report_.written_bytes) += object.size;
      if (inherits) inherited.push_back(object);
    }
    report_.objects = inherited.size();
    CO_RETURN_IF_ERROR(co_await CopyAll(*copier, inherited));
    CO_RETURN_IF_ERROR(co_await CheckHasAll(store, objects));
    CO_ASSIGN_OR_RETURN(rounds_, co_await MakeFirstRounds(store, identity_.id));
    co_return kOk;
  }

  static Error Explained(Error error) {
    if (error.code != ErrorCode::kNotFound) return error;
    return MakeError(ErrorCode::kUnavailable,
                     "{} from the source. If this process was held up for {} s, its hold has "
                     "lapsed, so run it again. Otherwise check the source with `varve verify`",
                     error.message, kHoldLifetime / 1s);
  }

  Store& from_;
  const CloneTarget target_;
  Identity identity_;
  const std::vector<Executor*> workers_;
  CloneSource source_;
  std::optional<Site> site_;
  Tree tree_;
  std::vector<Round> rounds_;
  CloneReport report_;
};

}  // namespace

Task<Result<CloneReport>> Clone(Store& source, When when, CloneTarget target, Identity identity,
                                std::vector<Executor*> workers) {
  const Result<Identity> parent = co_await LoadIdentity(source);
  if (parent.Is(ErrorCode::kNotFound)) {
    co_return Error{ErrorCode::kInvalid, "the store to clone is empty"};
  }
  CO_RETURN_IF_ERROR(parent);
  OwnedStore from(source, kIdentityName, parent->id);
  CloneHold hold(from);
  Cloner cloner(from, std::move(target), std::move(identity), std::move(workers));
  const Status held = co_await hold.Take();
  Result<CloneReport> report = CloneReport{};
  if (held.ok()) report = co_await cloner.Run(*parent, when);
  co_await hold.Release();
  if (held.ok()) co_return report;
  co_return MakeError(held.error().code, "cannot write a hold in the source's store: {}",
                      held.error().message);
}

}  // namespace varve
