#include "layers/commit_order.h"

#include <algorithm>
#include <bit>

namespace varve {

void CommitOrder::Append(const KeyNode* key, const RowNode* row) {
  const size_t index = size_.load(std::memory_order_relaxed);
  if (index % kChunkEntries == 0) AddChunk(index / kChunkEntries);
  last_chunk_[index % kChunkEntries] = {key, row};
  size_.store(index + 1, std::memory_order_release);
}

void CommitOrder::AddChunk(size_t number) {
  Entry** directory = directory_.load(std::memory_order_relaxed);
  if (number == 0 || std::has_single_bit(number)) {
    const size_t places = std::max<size_t>(2 * number, 1);
    auto** larger = reinterpret_cast<Entry**>(arena_.Allocate(places * sizeof(Entry*)));
    std::copy_n(directory, number, larger);
    directory_.store(directory = larger, std::memory_order_release);
  }
  last_chunk_ = reinterpret_cast<Entry*>(arena_.Allocate(kChunkEntries * sizeof(Entry)));
  directory[number] = last_chunk_;
}

size_t CommitOrder::CountUpTo(Timestamp ts) const {
  size_t count = 0;
  for (size_t end = size(); count < end;) {
    const size_t middle = count + (end - count) / 2;
    if ((*this)[middle].ts <= ts) {
      count = middle + 1;
    } else {
      end = middle;
    }
  }
  return count;
}

}  // namespace varve
