#pragma once

#include <mutex>

#include "base/executor.h"
#include "base/task.h"
#include "server/request_stats.h"

namespace varve {

// A node's requests of the last few seconds. Any thread may call.
class RecentLoad {
 public:
  // With Mark called this often, a summary covers between one and two such spans.
  static constexpr Duration kSpan = 5s;

  struct Summary {
    Histogram reads;
    Histogram writes;
    RequestStats::ErrorCounts errors;
    Duration span{};

    double PerSecond(uint64_t count) const;
  };

  explicit RecentLoad(const RequestStats& stats, Instant now = Now())
      : stats_(stats), older_{now}, newer_{now} {}

  // Forgets what came before the last call.
  void Mark(Instant now);
  Task<> KeepMarking();
  Summary Summarize(Instant now) const;

 private:
  struct Totals {
    Instant at;
    Summary counts;
  };

  Summary CountAll() const;

  const RequestStats& stats_;
  mutable std::mutex mutex_;
  Totals older_;
  Totals newer_;
};

}  // namespace varve
