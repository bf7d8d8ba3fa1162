#pragma once

#include <deque>
#include <utility>
#include <vector>

#include "base/async.h"

namespace varve {

// Tasks that run side by side within a bound, and whose results are taken in order. Destroying it
// cancels them.
//
//   for (const Item& item : items) {
//     overlap.Add(Work(item), item.bytes);
//     while (overlap.due()) Use(co_await overlap.Next());
//   }
//   while (!overlap.empty()) Use(co_await overlap.Next());
template <typename T>
class Overlap {
 public:
  explicit Overlap(size_t most_tasks, uint64_t most_bytes = UINT64_MAX)
      : most_tasks_(most_tasks), most_bytes_(most_bytes) {}

  // `bytes` is what the task and its result hold.
  void Add(Task<T> task, uint64_t bytes = 0) { Add(Start(scope_, std::move(task)), bytes); }
  void Add(Future<T> result, uint64_t bytes = 0) {
    results_.emplace_back(std::move(result), bytes);
    bytes_ += bytes;
  }

  bool empty() const { return results_.empty(); }
  // Whether to take a result before adding more: it is there, or the bound has been reached.
  bool due() const {
    return !empty() &&
           (results_.size() >= most_tasks_ || bytes_ >= most_bytes_ || results_[0].first.ready());
  }

  Future<T> Next() {
    auto [result, bytes] = std::move(results_.front());
    results_.pop_front();
    bytes_ -= bytes;
    return std::move(result);
  }

 private:
  size_t most_tasks_;
  uint64_t most_bytes_;
  uint64_t bytes_ = 0;
  std::deque<std::pair<Future<T>, uint64_t>> results_;
  TaskScope scope_;
};

// The first failure, once all have ended.
inline Task<Status> AwaitAll(std::vector<Future<Status>> tasks) {
  Status all = kOk;
  for (const Future<Status>& task : tasks) {
    const Status done = co_await task;
    if (all.ok()) all = done;
  }
  co_return all;
}

}  // namespace varve
