#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>

#include "flow/store_line.h"

namespace varve {

// Measures the line of gets that wait for a store which takes only so many at once. Any thread may
// call.
class LineGauge {
 public:
  explicit LineGauge(size_t at_once) : at_once_(at_once) {}

  // A get counts from when it is asked for until it is answered or dropped.
  void Join() { ++gets_; }
  void Leave() { --gets_; }

  // Call it before Leave. `took` is the time since the get's turn came.
  void OnAnswer(Instant now, Duration took, size_t at_once) {
    const std::lock_guard lock(mutex_);
    at_once_ = at_once;
    time_each_ =
        time_each_.load() + ((took / static_cast<double>(at_once) - time_each_.load()) / 32);
    // A store that has stopped is not overloaded, so a long silence counts for little.
    const Duration since = std::min(Elapsed(std::exchange(answered_at_, now), now), kLongestGap);
    stood_for_ = gets_ > at_once ? stood_for_.load() + since : 0s;
  }

  size_t at_once() const { return at_once_; }
  // Gets, for each one that the store takes at once.
  double load() const { return static_cast<double>(gets_) / static_cast<double>(at_once_); }

  // One round of waiting gets keeps the store busy, so it does not count.
  StoreLine Read() const {
    const double gets = std::max(load() - 2, 0.0) * static_cast<double>(at_once_);
    return {std::chrono::duration_cast<Duration>(gets * time_each_.load()), stood_for_};
  }

 private:
  static constexpr Duration kLongestGap = 100ms;

  std::atomic<size_t> gets_ = 0;
  std::atomic<size_t> at_once_;
  std::atomic<std::chrono::duration<double>> time_each_{1ms};  // Between answers, when it is busy.
  std::atomic<Duration> stood_for_{};
  std::mutex mutex_;  // For OnAnswer.
  Instant answered_at_ = kLongAgo;
};

}  // namespace varve
