#include "catalog/anchors.h"

#include "base/envelope.h"
#include "layers/manifest_store.h"
#include "store/absence.h"

namespace varve {

Task<Status> SaveAnchor(Store& store, ClusterId cluster, Root root) {
  if (AbsenceIn(store) == Absence::kProved) co_return kOk;
  const std::string name = NameUnder(kAnchorPrefix, root.checkpoint);
  const Status created = co_await store.Create(name, Seal(cluster, name, root), Lane::kLog);
  // An earlier leader's anchor of the same checkpoint is as good.
  co_return created.Is(ErrorCode::kExists) ? kOk : created;
}

Task<Result<Root>> LoadAnchor(Store& store, ClusterId cluster, CheckpointRef checkpoint) {
  const std::string name = NameUnder(kAnchorPrefix, checkpoint);
  CO_ASSIGN_OR_RETURN(const Bytes object, co_await store.Get(name, {.lane = Lane::kLog}));
  co_return UnsealRoot(cluster, name, object);
}

Task<std::optional<Root>> FindAnchor(Store& store, ClusterId cluster, CheckpointId after) {
  const auto listed = co_await ListManifests(store, Lane::kLog, kAnchorPrefix);
  if (!listed.ok() || listed->empty() || listed->back().id <= after) co_return std::nullopt;
  const Result<Root> root = co_await LoadAnchor(store, cluster, listed->back());
  co_return root.ok() ? std::optional(*root) : std::nullopt;
}

Task<Status> CollectAnchors(Store& store, CheckpointId kept) {
  if (AbsenceIn(store) == Absence::kProved) co_return kOk;
  CO_ASSIGN_OR_RETURN(const auto listed, co_await ListManifests(store, Lane::kBulk, kAnchorPrefix));
  std::vector<std::string> names;
  for (const CheckpointRef ref : listed) {
    if (ref.id < kept) names.push_back(NameUnder(kAnchorPrefix, ref));
  }
  if (names.empty()) co_return kOk;
  co_return co_await store.Delete(std::move(names));
}

}  // namespace varve
