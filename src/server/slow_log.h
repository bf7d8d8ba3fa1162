#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/types.h"

namespace varve {

// A node's newest slow requests. Any thread may call.
class SlowLog {
 public:
  static constexpr size_t kMostEntries = 128;

  struct Entry {
    int64_t id = 0;
    Timestamp ended;
    Duration took{};
    std::vector<std::string> words;
    std::string address;
    std::string client_name;
    // What it waited for, in order. These add up to `took`.
    std::vector<std::pair<std::string_view, Duration>> waits;
  };

  // If it is negative, nothing is slow.
  Duration threshold() const { return threshold_.load(std::memory_order_relaxed); }
  void set_threshold(Duration threshold) { threshold_ = threshold; }
  bool IsSlow(Duration took) const { return threshold() >= 0s && took >= threshold(); }

  // Gives the entry its id.
  void Add(Entry entry) {
    const std::scoped_lock lock(mutex_);
    entry.id = next_id_++;
    entries_.push_front(std::move(entry));
    if (entries_.size() > kMostEntries) entries_.pop_back();
  }

  // The newest first.
  std::deque<Entry> entries() const {
    const std::scoped_lock lock(mutex_);
    return entries_;
  }

  void Reset() {
    const std::scoped_lock lock(mutex_);
    entries_.clear();
  }

 private:
  std::atomic<Duration> threshold_{100ms};
  mutable std::mutex mutex_;
  std::deque<Entry> entries_;
  int64_t next_id_ = 0;
};

}  // namespace varve
