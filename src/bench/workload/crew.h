#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "base/async.h"
#include "net/event_loop.h"

namespace varve::bench {

// The generator's threads. Destroying it cancels their work, so declare it after what that uses.
class Crew {
 public:
  using Job = std::function<Task<Status>()>;

  explicit Crew(size_t threads) : loops_(threads) {
    for (EventLoop& loop : loops_) loop.Start("generator");
  }

  size_t threads() const { return loops_.size(); }

  // Deals the jobs out to the threads in turn. Gives the first error, once all are done.
  Task<Status> Run(std::vector<Job> jobs) {
    std::vector<Future<Status>> results;
    results.reserve(jobs.size());
    for (Job& job : jobs) {
      results.push_back(RunOn(loops_[results.size() % loops_.size()], std::move(job)));
    }
    Status first = kOk;
    for (const Future<Status>& result : results) {
      const Status status = co_await result;
      if (first.ok()) first = status;
    }
    co_return first;
  }

 private:
  std::deque<EventLoop> loops_;
};

}  // namespace varve::bench
