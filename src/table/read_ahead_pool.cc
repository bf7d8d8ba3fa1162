#include "table/read_ahead_pool.h"

#include <algorithm>
#include <ranges>

#include "base/counter.h"
#include "base/executor.h"
#include "table/read_ahead.h"

namespace varve {
namespace {

constexpr size_t kMostParked = 256;
// How long a scan that has gone on before keeps its room against others.
constexpr Duration kPatience = 2s;

Counter resumed_pages("scan_pages_resumed",
                      "Pages of scans that found what the page before had read ahead.");

}  // namespace

ReadAheadPool::ReadAheadPool(size_t cache_bytes) : capacity_bytes_(cache_bytes / 8) {}
ReadAheadPool::~ReadAheadPool() = default;

ReadAheadPool::Room ReadAheadPool::Take(size_t bytes) {
  const std::lock_guard lock(mutex_);
  while (*used_bytes_ + bytes > capacity_bytes_) {
    if (bytes > capacity_bytes_ || !DropAbandoned()) return nullptr;
  }
  *used_bytes_ += bytes;
  return {used_bytes_.get(), [used = used_bytes_, bytes](const void*) { *used -= bytes; }};
}

void ReadAheadPool::Park(std::string_view key, bool reverse, std::unique_ptr<ReadAhead> scan) {
  // Most first pages have no second.
  const Instant safe_until = scan->resumed() ? Now() + kPatience : kLongAgo;
  const std::lock_guard lock(mutex_);
  if (parked_.size() >= kMostParked && !DropAbandoned()) return;
  parked_.push_back({std::string(key), reverse, safe_until, std::move(scan)});
}

std::unique_ptr<ReadAhead> ReadAheadPool::Resume(std::string_view key, bool reverse) {
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::find_if(parked_ | std::views::reverse, [&](const Parked& parked) {
    return parked.key == key && parked.reverse == reverse;
  });
  if (found == parked_.rend()) return nullptr;
  resumed_pages.Add();
  std::unique_ptr<ReadAhead> scan = std::move(found->scan);
  parked_.erase(std::prev(found.base()));
  return scan;
}

bool ReadAheadPool::DropAbandoned() {
  const auto found = std::ranges::find_if(
      parked_, [now = Now()](const Parked& parked) { return parked.safe_until < now; });
  if (found == parked_.end()) return false;
  parked_.erase(found);
  return true;
}

}  // namespace varve
