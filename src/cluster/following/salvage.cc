#include "cluster/following/salvage.h"

#include "base/async.h"
#include "compaction/jobs.h"

namespace varve {
namespace {

// Collection lists much of the store.
constexpr Duration kCollectInterval = 5s;
// For a fence and its folder, or a root.
constexpr size_t kCrumbsAtOnce = 2;

}  // namespace

Task<> Salvage::MakeRoom() {
  co_await filler_.Release(0);
  co_await filler_.ReleaseCrumbs(kCrumbsAtOnce, kLastCrumbs);
  if (tasks_.empty()) tasks_.Spawn(CollectAndRest());
}

Task<> Salvage::CollectAndRest() {
  std::ignore = co_await CollectGarbage();
  co_await Sleep(kCollectInterval);
}

Task<Status> Salvage::CollectGarbage() {
  const NodeEnvironment& environment = node_.shared.environment;
  const Slot applied = node_.replica.applied_slot();
  CO_ASSIGN_OR_RETURN(Root root, co_await node_.roots.Newest());
  CO_ASSIGN_OR_RETURN(Manifest manifest,
                      co_await LoadManifest(environment.storage, root.checkpoint));
  auto checkpoint = std::make_shared<const Checkpoint>(environment.storage, std::move(manifest));
  // Taken together, since a later checkpoint's floor could be past this epoch's fence (L3).
  const Epoch epoch = node_.replica.view().leadership->epoch;
  const CheckpointPtr adopted = node_.replica.view().checkpoint;
  // Some node has led meanwhile, and will see to the garbage without hurrying slow nodes.
  if (root.cut_slot > applied || node_.replica.applied_slot() != applied) co_return kOk;
  const auto collect = [&](Slot floor) {
    return RunOn(*environment.flush, [checkpoint, epoch, floor] {
      return Collect(checkpoint, epoch, floor, std::make_shared<LogMark>());
    });
  };

  // The rest can go only once a root says so, which may need this room.
  const Status collected = co_await collect(root.floor);
  co_await filler_.ReleaseCrumbs(kCrumbsAtOnce, /*spared=*/0);
  // In a full store, a leader that dies young leaves its checkpoints with no root.
  if (adopted->id() > root.checkpoint.id) {
    checkpoint = adopted;
    root.checkpoint = checkpoint->manifest().ref;
    root.cut_slot = checkpoint->manifest().cut.slot;
    root.added->cut_epoch = checkpoint->manifest().cut.leadership.epoch;
    root.confirmed = applied;
  }
  if (root.floor == root.cut_slot) co_return collected;
  root.floor = root.cut_slot;
  CO_ASSIGN_OR_RETURN(const Root standing, co_await node_.roots.Publish(root));
  co_return co_await collect(std::min(root.floor, standing.floor));
}

}  // namespace varve
