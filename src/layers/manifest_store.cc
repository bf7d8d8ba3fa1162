#include "layers/manifest_store.h"

#include <algorithm>
#include <deque>

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include "base/async.h"
#include "base/counter.h"
#include "base/envelope.h"
#include "base/hooks.h"
#include "layers/check_format.h"
#include "layers/format2.h"
#include "layers/manifest_names.h"
#include "layers/tree_delta.h"
#include "store/create.h"
#include "store/object_id.h"

namespace varve {
namespace {

Counter written_bytes("manifest_written_bytes",
                      "Bytes of manifests and their deltas that were saved");

constexpr Duration kSavePatience = 30s;
constexpr size_t kDeltasInFlight = 32;
// A chain may come to this many times the size of its tree. The more, the less is written, and the
// more a starting node reads.
constexpr uint64_t kMostChainGrowth = 3;
constexpr uint64_t kUsualBlobEntryBytes = 17;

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

bool IsSound(const std::vector<OwnedRange>& ranges) {
  return ranges.empty() || (ranges.front().first_key.empty() &&
                            std::ranges::adjacent_find(ranges, std::greater_equal(),
                                                       &OwnedRange::first_key) == ranges.end());
}

Status CheckWholeTree(const Tree& tree, std::string_view name) {
  if (std::ranges::adjacent_find(tree.blobs, std::greater_equal(), &BlobInfo::id) !=
      tree.blobs.end()) {
    return MakeError(ErrorCode::kCorrupt, "{} lists its blobs out of order", name);
  }
  return CheckTables(tree, name);
}

bool IsInChain(const Manifest& earlier, CheckpointRef ref, const DeltaChain& chain) {
  return (earlier.ref.nonce == ref.nonce && earlier.ref.id < ref.id &&
          (earlier.ref.id >= chain.first || PLANTED_BUG("new_chain_built_on_old_tree")));
}

// Applies the deltas from `next` up to `last`.
Task<Result<Tree>> FollowChain(Storage storage, Tree tree, CheckpointId next, CheckpointRef last) {
  std::deque<std::pair<std::string, Future<Result<Bytes>>>> reads;
  for (int64_t left = last.id.value - next.value + 1; left > 0; --left, reads.pop_front()) {
    while (std::ssize(reads) < std::min<int64_t>(left, kDeltasInFlight)) {
      const std::string name = DeltaName({last.id - (left - 1 - std::ssize(reads)), last.nonce});
      reads.emplace_back(name, storage.store->Get(name, {}));
    }
    const auto& [name, read] = reads.front();
    CO_ASSIGN_OR_RETURN(const Bytes object, co_await read);
    CO_ASSIGN_OR_RETURN(TreeDelta delta, Unseal<TreeDelta>(storage.cluster, name, object));
    Result<Tree> applied = ApplyDelta(std::move(tree), std::move(delta));
    if (!applied.ok()) {
      co_return MakeError(ErrorCode::kCorrupt, "{} {}", name, applied.error().message);
    }
    tree = *std::move(applied);
    co_await Yield();
  }
  co_return tree;
}

Task<Status> Save(Storage storage, std::string name, Bytes object) {
  CO_RETURN_IF_ERROR(
      co_await CreateExactly(*storage.store, std::move(name), object, Lane::kBulk, kSavePatience));
  written_bytes.Add(object.size());
  co_return kOk;
}

uint64_t EstimateBytes(const Tree& tree) {
  uint64_t bytes = tree.blobs.size() * kUsualBlobEntryBytes;
  for (const Space space : kSpaces) {
    for (const Run& run : tree.runs(space)) bytes += EncodedSize(run);
  }
  return bytes;
}

// Sets the chain of `next`, and gives the delta to store. Nothing if the tree is small.
std::optional<Bytes> PlaceInChain(const Storage& storage, const Manifest& previous,
                                  Manifest& next) {
  const uint64_t small = storage.tuning.manifest_bytes;
  const uint64_t whole = EstimateBytes(next.tree);
  next.chain.reset();
  if (whole <= small) return std::nullopt;
  const auto extend = [&](const Tree& before, DeltaChain chain) {
    Bytes delta = Seal(storage.cluster, DeltaName(next.ref), DeltaBetween(before, next.tree));
    // Each costs a get, so an idle cluster's chain must end too.
    next.chain = {chain.first, chain.weight_bytes + std::max<uint64_t>(delta.size(), small)};
    return delta;
  };
  if (previous.chain && previous.ref == CheckpointRef{next.ref.id - 1, next.ref.nonce}) {
    Bytes delta = extend(previous.tree, *previous.chain);
    if (next.chain->weight_bytes <= kMostChainGrowth * whole) return delta;
    REACHED("manifest.chain_ended");
  }
  return extend({}, {next.ref.id});
}

}  // namespace

Status CheckTables(const Tree& tree, std::string_view name) {
  absl::flat_hash_set<ObjectId> listed;
  for (const Space space : kSpaces) {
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
  return kOk;
}

Task<Result<Manifest>> LoadManifest(Storage storage, CheckpointRef ref, const Manifest* known) {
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
  if (!IsSound(manifest.ranges)) {
    co_return MakeError(ErrorCode::kCorrupt, "{} lists its ranges out of order", name);
  }
  if (const std::optional<DeltaChain>& chain = manifest.chain) {
    if (chain->first.value <= 0 || chain->first > ref.id) {
      co_return MakeError(ErrorCode::kCorrupt, "{} has an impossible chain", name);
    }
    Tree tree;
    CheckpointId next = chain->first;
    if (known != nullptr && IsInChain(*known, ref, *chain)) {
      REACHED("manifest.only_changes_read");
      tree = known->tree;
      next = known->ref.id + 1;
    }
    CO_ASSIGN_OR_RETURN(manifest.tree, co_await FollowChain(storage, std::move(tree), next, ref));
    CO_RETURN_IF_ERROR(CheckTables(manifest.tree, name));
  } else {
    CO_RETURN_IF_ERROR(CheckWholeTree(manifest.tree, name));
  }
  InferLostHistory(manifest);
  co_return manifest;
}

Task<Status> SaveManifest(Storage storage, const Manifest& manifest) {
  const std::string name = ManifestName(manifest.ref);
  INVARIANT(!manifest.chain, "only SaveNextManifest saves a chain");
  // Once committed, a manifest that nobody can load would stop every pickup.
  CO_RETURN_IF_ERROR(CheckWholeTree(manifest.tree, name));
  co_return co_await Save(storage, name, Seal(storage.cluster, name, manifest));
}

Task<Result<Manifest>> SaveNextManifest(Storage storage, const Manifest& previous, Manifest next) {
  const std::optional<Bytes> delta = PlaceInChain(storage, previous, next);
  if (!delta) {
    CO_RETURN_IF_ERROR(co_await SaveManifest(storage, next));
    co_return next;
  }
  const std::string name = ManifestName(next.ref);
  CO_RETURN_IF_ERROR(CheckTables(next.tree, name));
  CO_RETURN_IF_ERROR(co_await Save(storage, DeltaName(next.ref), *delta));
  Tree tree = std::exchange(next.tree, {});
  CO_RETURN_IF_ERROR(co_await Save(storage, name, Seal(storage.cluster, name, next)));
  next.tree = std::move(tree);
  co_return next;
}

Task<Result<size_t>> ReadBackDelta(Storage storage, CheckpointRef ref) {
  const std::string name = DeltaName(ref);
  CO_ASSIGN_OR_RETURN(const Bytes object, co_await storage.store->Get(name, {Lane::kBulk}));
  CO_RETURN_IF_ERROR(Unseal<TreeDelta>(storage.cluster, name, object));
  co_return object.size();
}

Task<Result<std::vector<CheckpointRef>>> ListManifests(Store& store, Lane lane,
                                                       std::string_view prefix) {
  CO_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects,
                      co_await store.List(std::string(prefix), "", lane));
  co_return RefsAmong(objects, prefix);
}

}  // namespace varve
