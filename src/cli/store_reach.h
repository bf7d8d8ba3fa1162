#pragma once

#include <atomic>

#include "base/task.h"
#include "cluster/node.h"
#include "custody/owned_store.h"

namespace varve {

// Tells a follower that has lost the store from an outage that all nodes share. Only in the first
// does the log go on, and only then would its clients do better at another node.
class StoreReach {
 public:
  // Runs until it is cancelled, beside the store's AwaitLoss.
  Task<> Watch(const OwnedStore& store, const Node& node);

  // Whether the leader has written the log for 5 s in which the store did not answer this node.
  // Any thread may call.
  bool cut_off() const;

 private:
  std::atomic<int> looks_alone_ = 0;
};

}  // namespace varve
