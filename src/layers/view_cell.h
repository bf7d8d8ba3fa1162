#pragma once

#include <atomic>
#include <mutex>
#include <span>
#include <vector>

#include "base/future.h"
#include "layers/view.h"

namespace varve {

// A node's newest View. One thread publishes, and any thread takes it in one step (V1).
class ViewCell {
 public:
  void Publish(ViewPtr view);

  // For a leader, which always has every acknowledged write: it still led at `moment`, and after
  // that the store's clock said `store_date`. This View and all later ones show it. Any thread may
  // call.
  void Prove(Instant moment, Timestamp store_date);

  // The monotonic clock missed `lost` at some time before `noticed_at`. Any thread may call. From
  // now on, freshness that rests on an earlier moment counts as that much older, and grants no
  // lease (F10).
  void Age(Instant noticed_at, Duration lost);

  ViewPtr Load() const;
  // Rises with each View. A Load after this call gives that View or a newer one.
  uint64_t version() const { return version_.load(std::memory_order_acquire); }
  // Ready once the version is past `seen`.
  Future<Done> Changed(uint64_t seen);

 private:
  using Freeze = Freshness::Freeze;

  ViewPtr Proved(ViewPtr view) const;
  static ViewPtr Aged(ViewPtr view, std::span<const Freeze> freezes);
  // Releases the lock.
  void Replace(ViewPtr view, std::unique_lock<std::mutex>& lock);

  mutable std::mutex mutex_;
  std::vector<Freeze> freezes_;  // Oldest first.
  Proof proof_{.source = Proof::Source::kLeader, .moment = kLongAgo};
  ViewPtr published_;
  ViewPtr view_;  // The same, with the proof and the freezes.
  std::vector<Promise<Done>> watchers_;
  alignas(64) std::atomic<uint64_t> version_ = 0;
};

}  // namespace varve
