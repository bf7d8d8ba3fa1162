#include "server/recent_load.h"

#include "base/async.h"

namespace varve {

// A node that has only just started would otherwise show a huge rate for its first request.
double RecentLoad::Summary::PerSecond(uint64_t count) const {
  const std::chrono::duration<double> seconds = std::max<Duration>(span, 1s);
  return static_cast<double>(count) / seconds.count();
}

void RecentLoad::Mark(Instant now) {
  const std::lock_guard lock(mutex_);
  older_ = std::exchange(newer_, {now, CountAll()});
}

Task<> RecentLoad::KeepMarking() {
  while (true) {
    co_await Sleep(kSpan);
    Mark(Now());
  }
}

RecentLoad::Summary RecentLoad::Summarize(Instant now) const {
  const std::lock_guard lock(mutex_);
  Summary recent = CountAll();
  recent.span = Elapsed(older_.at, now);
  recent.reads.Subtract(older_.counts.reads);
  recent.writes.Subtract(older_.counts.writes);
  for (const auto& [word, count] : older_.counts.errors) recent.errors[word] -= count;
  std::erase_if(recent.errors, [](const auto& entry) { return entry.second == 0; });
  return recent;
}

RecentLoad::Summary RecentLoad::CountAll() const {
  using enum RequestKind;
  const auto by_kind = stats_.ByKind();
  Summary all{.writes = by_kind[static_cast<size_t>(kWrite)], .errors = stats_.Errors()};
  for (const RequestKind kind : {kLatestRead, kRecentRead, kPastRead, kScan}) {
    all.reads.Merge(by_kind[static_cast<size_t>(kind)]);
  }
  return all;
}

}  // namespace varve
