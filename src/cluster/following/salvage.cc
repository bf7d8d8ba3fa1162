#include "cluster/following/salvage.h"

#include "base/async.h"
#include "compaction/jobs.h"
#include "log/root_writer.h"

namespace varve {
namespace {

// Collection lists much of the store.
constexpr Duration kCollectInterval = 5s;

// Half of what an election takes, with its roots.
size_t CrumbsAtOnce(const Filler& filler) { return filler.last_crumbs() / 4; }

}  // namespace

Task<> Salvage::MakeRoom() {
  lacked_room_after_ = node_.replica.tailer().last_batch();
  // Leaders have spent and replaced what an earlier campaign listed.
  std::ignore = co_await filler_.List();
  co_await filler_.Release(0);
  co_await filler_.ReleaseCrumbs(CrumbsAtOnce(filler_), filler_.last_crumbs());
  if (tasks_.empty()) tasks_.Spawn(CollectAndRest());
}

Task<> Salvage::CollectAndRest() {
  std::ignore = co_await CollectByNewestRoot();
  co_await filler_.ReleaseCrumbs(CrumbsAtOnce(filler_), /*spared=*/0);
  co_await Sleep(kCollectInterval);
}

Task<Status> Salvage::CollectByNewestRoot() {
  const Storage& storage = node_.shared.environment.storage;
  const Slot applied = node_.replica.applied_slot();
  CO_ASSIGN_OR_RETURN(const Root root, co_await node_.roots.Newest());
  CO_ASSIGN_OR_RETURN(Manifest manifest, co_await LoadManifest(storage, root.checkpoint));
  // Some node has led meanwhile, and will see to the garbage without hurrying slow nodes.
  const bool led = root.cut_slot > applied || node_.replica.applied_slot() != applied;
  if (led || !root.settled) co_return kOk;
  co_return co_await CollectBy(std::make_shared<const Checkpoint>(storage, std::move(manifest)));
}

Task<Status> Salvage::OnWon(Slot last_batch) {
  if (std::exchange(lacked_room_after_, {}) != last_batch) co_return kOk;
  const Storage& storage = node_.shared.environment.storage;
  const View& view = node_.replica.view();
  RootWriter writer(*storage.store, storage.cluster, node_.roots, node_.replica.tailer().gate());
  if (view.checkpoint->id() < view.committed_checkpoint.id) {
    CO_RETURN_IF_ERROR(co_await node_.replica.LoadCommitted());
  }
  co_await filler_.ReleaseCrumbs(CrumbsAtOnce(filler_), /*spared=*/0);
  const CheckpointPtr adopted = view.checkpoint;
  CO_RETURN_IF_ERROR(co_await writer.Publish(adopted->manifest(), node_.replica.applied_slot()));
  // It goes on beside the leader, whose rivals would not wait for a delete that hangs.
  co_return co_await CollectBy(adopted).OrAt(Now() + Heartbeat(view.state->settings.lease), kOk);
}

Future<Status> Salvage::CollectBy(CheckpointPtr checkpoint) const {
  return RunOn(*node_.shared.environment.flush, [checkpoint = std::move(checkpoint),
                                                 epoch = node_.replica.view().leadership->epoch] {
    return Collect(checkpoint, epoch, checkpoint->manifest().cut.slot,
                   std::make_shared<CollectionMark>());
  });
}

}  // namespace varve
