#include "heap/free_ranges.h"

#include <algorithm>
#include <iterator>
#include <memory>

namespace varve {

FreeRanges::Range HugePagesIn(FreeRanges::Range range) {
  void* start = range.data();
  size_t size = range.size();
  if (std::align(kHugePageBytes, kHugePageBytes, start, size) == nullptr) return {};
  return {static_cast<std::byte*>(start), size - size % kHugePageBytes};
}

void FreeRanges::Add(Range range) {
  if (const auto above = by_address_.find(std::to_address(range.end()));
      above != by_address_.end()) {
    range = {range.data(), range.size() + Remove(*above).size()};
  }
  if (const auto next = by_address_.lower_bound(range.data()); next != by_address_.begin()) {
    if (Entry& below = *std::prev(next); std::to_address(below.range.end()) == range.data()) {
      const Range lower = Remove(below);
      range = {lower.data(), lower.size() + range.size()};
    }
  }
  Insert(range);
}

FreeRanges::Range FreeRanges::Take(size_t size) {
  const auto best = by_size_.lower_bound({size, nullptr});
  if (best == by_size_.end()) return {};
  const Range range = Remove(*best);
  Insert(range.first(range.size() - size));
  return range.last(size);
}

FreeRanges::Range FreeRanges::TakeHugePages(size_t most_bytes) {
  if (huge_page_bytes_ == 0 || most_bytes < kHugePageBytes) return {};
  const auto has_pages = [](const Entry& entry) { return !HugePagesIn(entry.range).empty(); };
  const Range range = Remove(*std::ranges::find_if(by_size_.rbegin(), by_size_.rend(), has_pages));
  Range pages = HugePagesIn(range);
  pages = pages.first(std::min(pages.size(), most_bytes - most_bytes % kHugePageBytes));
  Insert({range.data(), pages.data()});
  Insert({std::to_address(pages.end()), std::to_address(range.end())});
  return pages;
}

void FreeRanges::Insert(Range range) {
  if (range.empty()) return;
  Entry& entry = *new (range.data()) Entry{.range = range};
  by_address_.insert(entry);
  by_size_.insert(entry);
  huge_page_bytes_ += HugePagesIn(range).size();
}

FreeRanges::Range FreeRanges::Remove(Entry& entry) {
  by_address_.erase(by_address_.iterator_to(entry));
  by_size_.erase(by_size_.iterator_to(entry));
  huge_page_bytes_ -= HugePagesIn(entry.range).size();
  return entry.range;
}

}  // namespace varve
