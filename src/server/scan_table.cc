#include "server/scan_table.h"

#include "base/envelope.h"
#include "base/executor.h"

namespace varve::resp {

uint64_t ScanTable::Add(ScanPosition position) {
  constexpr uint64_t kLargestExactDouble = (uint64_t{1} << 53) - 1;
  const std::lock_guard lock(mutex_);
  uint64_t cursor = 0;
  while (cursor == 0 || index_.contains(cursor)) {
    cursor = ((Executor::Current().Random() * kMarks) + node_mark_) & kLargestExactDouble;
  }
  index_[cursor] = unused_.insert(unused_.end(), {cursor, std::move(position)});
  Trim(unused_);
  return cursor;
}

std::optional<ScanPosition> ScanTable::Use(uint64_t cursor) {
  const std::lock_guard lock(mutex_);
  const auto found = index_.find(cursor);
  if (found == index_.end()) return std::nullopt;
  const auto item = found->second;
  used_.splice(used_.end(), std::exchange(item->used, true) ? used_ : unused_, item);
  Trim(used_);
  return item->position;
}

uint64_t ScanTable::MarkOf(std::string_view node_name) { return Checksum(node_name) % kMarks; }

void ScanTable::Trim(std::list<Item>& items) {
  if (items.size() <= capacity_) return;
  index_.erase(items.front().cursor);
  items.pop_front();
}

}  // namespace varve::resp
