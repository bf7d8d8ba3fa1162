#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "base/future.h"
#include "layers/view.h"

namespace varve {

// A node's newest View. One thread publishes, and any thread takes it in one step (V1).
class ViewCell {
 public:
  void Publish(ViewPtr view);

  ViewPtr Load() const;
  // Rises with each View. A Load after this call gives that View or a newer one.
  uint64_t version() const { return version_.load(std::memory_order_acquire); }
  // Ready once the version is past `seen`.
  Future<Unit> Changed(uint64_t seen);

 private:
  mutable std::mutex mutex_;
  ViewPtr view_;
  std::vector<Promise<Unit>> watchers_;
  alignas(64) std::atomic<uint64_t> version_ = 0;
};

}  // namespace varve
