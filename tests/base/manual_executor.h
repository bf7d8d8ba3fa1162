#pragma once

#include <algorithm>
#include <map>

#include "base/executor.h"

namespace varve {

// Runs on the test's thread, and jumps to the time of each callback.
class ManualExecutor : public Executor {
 public:
  void Post(Callback callback) override { PostAt(now_, std::move(callback)); }
  void PostAt(Instant when, Callback callback) override {
    queue_.emplace(when, std::move(callback));
  }
  Instant Now() const override { return now_; }
  Timestamp WallTime() const override { return {}; }
  uint64_t Random() override { return 0; }

  void RunAll() {
    while (!queue_.empty()) {
      auto next = queue_.extract(queue_.begin());
      now_ = std::max(now_, next.key());
      next.mapped()();
    }
  }

 private:
  Instant now_;
  std::multimap<Instant, Callback> queue_;
};

}  // namespace varve
