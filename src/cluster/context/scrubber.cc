#include "cluster/context/scrubber.h"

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
    scrubbed_ = purge;
  }
}

}  // namespace varve
