#pragma once

#include <semaphore.h>

#include <atomic>
#include <chrono>
#include <future>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "base/executor.h"

namespace varve {

// Threads for calls that block. Any thread may post, and never waits for a worker. Destruction
// waits for the jobs that are running and drops the rest, so declare it after the members that they
// use.
class Workers {
 public:
  explicit Workers(size_t threads);
  Workers(const Workers&) = delete;
  Workers& operator=(const Workers&) = delete;
  ~Workers();

  void Post(Callback job) { PostAfter(0us, std::move(job)); }
  void PostAfter(Duration delay, Callback job);

  // The jobs that have not begun.
  size_t waiting() const { return waiting_; }

 private:
  using Clock = std::chrono::steady_clock;

  void Work();

  // Raised once for each job. A condition variable would not do: glibc makes its signaller wait
  // until the threads that it woke before have got a core.
  sem_t bell_{};
  std::mutex mutex_;
  std::multimap<Clock::time_point, Callback> jobs_;
  std::atomic<size_t> waiting_ = 0;
  bool stopping_ = false;
  std::vector<std::thread> threads_;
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
