#pragma once

#include <atomic>
#include <future>
#include <memory>
#include <thread>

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

// Deletes an object that has Workers. Nothing can interrupt one that is stuck on a hung disk, so
// this runs on a thread of its own, which is left behind if it takes too long.
template <typename T>
void CloseOrLeave(T* object, Duration patience) {
  std::packaged_task<void()> close([object] { delete object; });
  const std::future<void> closed = close.get_future();
  std::thread closer(std::move(close));
  if (closed.wait_for(patience) == std::future_status::ready) {
    closer.join();
  } else {
    closer.detach();
  }
}

}  // namespace varve
