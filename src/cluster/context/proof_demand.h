#pragma once

#include <mutex>
#include <vector>

#include "base/async.h"

namespace varve {

// How serving threads ask for a proof of freshness. Nothing takes a request away, so none is lost
// when the node's role or link changes. Any thread may call.
class ProofDemand {
 public:
  // A read needs a proof from after `arrived`.
  void Request(Instant arrived) {
    std::unique_lock lock(mutex_);
    if (arrived <= newest_) return;
    newest_ = arrived;
    const std::vector<Promise<Done>> watchers = std::exchange(watchers_, {});
    lock.unlock();
    for (const Promise<Done>& watcher : watchers) watcher.Set({});
  }

  // When the newest such read arrived.
  Instant newest() const {
    const std::lock_guard lock(mutex_);
    return newest_;
  }

  // Ready once a read has asked for which a proof from `moment` is too old.
  Future<Done> Beyond(Instant moment) {
    const std::lock_guard lock(mutex_);
    if (newest_ != kLongAgo && newest_ >= moment) return Future<Done>::Ready({});
    std::erase_if(watchers_, [](const Promise<Done>& watcher) { return watcher.abandoned(); });
    return watchers_.emplace_back().future();
  }

 private:
  mutable std::mutex mutex_;
  Instant newest_ = kLongAgo;
  std::vector<Promise<Done>> watchers_;
};

}  // namespace varve
