#include "table/read_ahead_pool.h"

#include <algorithm>
#include <ranges>

#include "base/counter.h"
#include "base/executor.h"
#include "table/read_ahead.h"

namespace varve {
namespace {

constexpr size_t kMostParked = 512;

Counter resumed_pages("scan_pages_resumed",
                      "Pages of scans that found what the page before had read ahead.");

}  // namespace

ReadAheadPool::ReadAheadPool(size_t cache_bytes) : capacity_bytes_(cache_bytes / 8) {}
ReadAheadPool::~ReadAheadPool() = default;

ReadAheadPool::Room ReadAheadPool::Take(size_t bytes) {
  const std::lock_guard lock(mutex_);
  if (bytes > capacity_bytes_) return nullptr;
  const Instant now = Now();
  for (auto parked = parked_.begin(); *used_bytes_ + bytes > capacity_bytes_; ++parked) {
    if (parked == parked_.end()) return nullptr;
    if (parked->safe_until < now) parked->scan->DropBytes();
  }
  *used_bytes_ += bytes;
  return {used_bytes_.get(), [used = used_bytes_, bytes](const void*) { *used -= bytes; }};
}

void ReadAheadPool::Park(std::unique_ptr<ReadAhead> scan, Instant safe_until) {
  const std::lock_guard lock(mutex_);
  if (parked_.size() >= kMostParked) {
    const auto abandoned = std::ranges::find_if(
        parked_, [now = Now()](const Parked& parked) { return parked.safe_until < now; });
    if (abandoned == parked_.end()) return;
    parked_.erase(abandoned);
  }
  parked_.push_back({safe_until, std::move(scan)});
}

std::unique_ptr<ReadAhead> ReadAheadPool::Resume(std::string_view key, bool reverse) {
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::find_if(parked_ | std::views::reverse, [&](const Parked& parked) {
    return parked.scan->Continues(key, reverse);
  });
  if (found == parked_.rend()) return nullptr;
  resumed_pages.Add();
  std::unique_ptr<ReadAhead> scan = std::move(found->scan);
  parked_.erase(std::prev(found.base()));
  return scan;
}

}  // namespace varve
