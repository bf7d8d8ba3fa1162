#include "cluster/context/scrubber.h"

#include <spdlog/spdlog.h>

#include "base/hooks.h"
#include "layers/usage.h"

namespace varve {
namespace {

constexpr Duration kLookInterval = 20ms;

Task<Done> Scrub(CheckpointPtr checkpoint) {
  const auto tables = std::make_shared<Usage>(checkpoint->manifest(), ObjectKind::kTable);
  const auto blobs = std::make_shared<Usage>(checkpoint->manifest(), ObjectKind::kBlob);
  Ban ban = [tables, blobs](ObjectKind kind, ObjectId id) {
    return (kind == ObjectKind::kTable ? tables : blobs)->Condemns(id);
  };
  // A disk that hangs must not hold up collection.
  Cache& cache = *checkpoint->storage().cache;
  checkpoint.reset();
  co_await cache.Scrub(std::move(ban));
  co_return {};
}

}  // namespace

Task<> Scrubber::Loop() {
  const View& view = replica_.view();
  for (;;) {
    while (!view.checkpoint || view.checkpoint->manifest().last_purge <= scrubbed_) {
      co_await picked_up_.Wait();
    }
    // A reader of an older checkpoint would bring its pieces back into memory.
    const CheckpointId purge = view.checkpoint->manifest().last_purge;
    while (replica_.OldestHeld() < purge) co_await Sleep(kLookInterval);
    auto scrubbing = RunOn(executor_, [checkpoint = view.checkpoint]() mutable {
      return Scrub(std::move(checkpoint));
    });
    co_await scrubbing;
    if (seat_log_ != nullptr && !PLANTED_BUG("purge_leaves_log_dir")) {
      co_await ScrubSeatLog(view.checkpoint->manifest().cut.slot);
    }
    scrubbed_ = purge;
  }
}

Task<> Scrubber::ScrubSeatLog(Slot stored) {
  const View& view = replica_.view();
  for (Backoff backoff(1s, 1min);; co_await backoff.Wait()) {
    // A node that has just loaded a checkpoint does not know the panel until it applies a record.
    while (replica_.applied_slot() <= view.checkpoint->manifest().cut.slot) {
      co_await Sleep(kLookInterval);
    }
    const Status done = co_await seat_log_->Scrub(stored, view.panel ? view.panel->id : PanelId{});
    if (done.ok()) co_return;
    spdlog::warn("the --log-dir may still hold purged values: {}", done.error().message);
  }
}

}  // namespace varve
