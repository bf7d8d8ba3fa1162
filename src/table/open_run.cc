#include "table/open_run.h"

#include <algorithm>
#include <array>

namespace varve {

void OpenTable::SetIndex(HashIndex index) const {
  if (indexed_) return;
  index_ = std::move(index);
  indexed_ = true;
}

OpenRun::KeyHead OpenRun::HeadOf(std::string_view key) {
  std::array<unsigned char, sizeof(KeyHead)> bytes{};
  key.copy(reinterpret_cast<char*>(bytes.data()), bytes.size());
  return absl::MakeUint128(boost::endian::load_big_u64(bytes.data()),
                           boost::endian::load_big_u64(bytes.data() + sizeof(uint64_t)));
}

OpenRun::OpenRun(std::span<const TableInfo> tables) : tables_(tables.size()) {
  last_heads_.reserve(tables.size());
  for (size_t i = 0; i < tables.size(); ++i) {
    last_heads_.push_back(HeadOf(tables[i].last_key));
    tables_[i].info_ = &tables[i];
    tables_[i].oldest_ts_ = tables[i].oldest_ts;
  }
}

const OpenTable* OpenRun::Choose(std::string_view key, KeyHead head, Timestamp at) const {
  size_t first = PartitionPoint(tables_.size(), [&](size_t i) { return last_heads_[i] < head; });
  if (first < tables_.size() && last_heads_[first] == head) {
    first += PartitionPoint(tables_.size() - first, [&](size_t i) {
      return last_heads_[first + i] == head && EndsBefore(tables_[first + i].info(), key, at);
    });
  }
  return first < tables_.size() ? &tables_[first] : nullptr;
}

}  // namespace varve
