#pragma once

#include <atomic>
#include <memory>

#include "base/executor.h"

namespace boost::asio {
class thread_pool;  // NOLINT(readability-identifier-naming)
}

namespace varve {

// Threads for calls that block. Any thread may post. Destruction waits for the jobs that are
// running and drops the rest, so declare it after the members that they use.
class Workers {
 public:
  explicit Workers(size_t threads);
  ~Workers();

  void Post(Callback job);
  void PostAfter(Duration delay, Callback job);

  // The jobs from Post that have not begun.
  size_t waiting() const { return waiting_; }

 private:
  std::atomic<size_t> waiting_ = 0;
  std::unique_ptr<boost::asio::thread_pool> pool_;
};

}  // namespace varve
