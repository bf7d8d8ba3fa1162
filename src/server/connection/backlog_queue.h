#pragma once

#include <deque>

#include "base/async.h"

namespace varve::resp {

// Where one thread's connections wait when they have more requests than a turn allows. It lets
// them go on one at a time, and the loop polls in between. So when hundreds have a backlog, as
// after a change of leader, a new request on another connection waits for one of them, not for all.
class BacklogQueue {
 public:
  BacklogQueue() { tasks_.Spawn(Release()); }

  Future<Done> Wait() {
    joined_.Notify();
    return waiting_.emplace_back().future();
  }

  // Whether a connection that is not in the queue should do only a little before joining it.
  bool crowded() const { return waiting_.size() >= kCrowd; }

 private:
  static constexpr size_t kCrowd = 4;

  Task<> Release() {
    for (;; co_await Yield()) {
      while (waiting_.empty()) co_await joined_.Wait();
      waiting_.front().Set({});
      waiting_.pop_front();
    }
  }

  std::deque<Promise<Done>> waiting_;
  Signal joined_;
  TaskScope tasks_;
};

}  // namespace varve::resp
