#include "store/workers.h"

#include <absl/time/time.h>

namespace varve {

Workers::Workers(size_t threads) {
  sem_init(&bell_, /*pshared=*/0, 0);
  while (threads_.size() < threads) threads_.emplace_back([this] { Work(); });
}

Workers::~Workers() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  for (size_t i = 0; i < threads_.size(); ++i) sem_post(&bell_);
  for (std::thread& thread : threads_) thread.join();
  // A job's destructor may post another.
  while (!jobs_.empty()) std::exchange(jobs_, {});
  sem_destroy(&bell_);
}

void Workers::PostAfter(Duration delay, Callback job) {
  {
    const std::lock_guard lock(mutex_);
    jobs_.emplace(Clock::now() + delay, std::move(job));
    ++waiting_;
  }
  sem_post(&bell_);
}

void Workers::Work() {
  for (std::unique_lock lock(mutex_); !stopping_; lock.lock()) {
    const Clock::time_point due = jobs_.empty() ? Clock::time_point::max() : jobs_.begin()->first;
    lock.unlock();
    const timespec until = absl::ToTimespec(absl::FromChrono(due.time_since_epoch()));
    sem_clockwait(&bell_, CLOCK_MONOTONIC, &until);
    lock.lock();
    decltype(jobs_)::node_type job;
    if (!stopping_ && !jobs_.empty() && jobs_.begin()->first <= Clock::now()) {
      job = jobs_.extract(jobs_.begin());
      --waiting_;
    }
    lock.unlock();
    if (job) job.mapped()();
  }
}

}  // namespace varve
