#pragma once

#include <mutex>
#include <vector>

#include "base/future.h"

namespace varve::resp {

// Like a Signal, but any thread may wait for it or ring it.
class Alarm {
 public:
  Future<Done> Wait() {
    const std::lock_guard lock(mutex_);
    return waiters_.emplace_back().future();
  }

  void Ring() {
    const std::lock_guard lock(mutex_);
    for (const Promise<Done>& waiter : waiters_) waiter.Set({});
    waiters_.clear();
  }

 private:
  std::mutex mutex_;
  std::vector<Promise<Done>> waiters_;
};

}  // namespace varve::resp
