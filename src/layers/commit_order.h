#pragma once

#include <atomic>

#include "layers/arena.h"
#include "layers/key_node.h"

namespace varve {

// A generation's rows in the order of their commits, for the change feed. One thread appends while
// any number read, without locks: a full directory is replaced by a copy, and stays in the arena.
class CommitOrder {
 public:
  explicit CommitOrder(Arena& arena) : arena_(arena) {}

  void Append(const KeyNode* key, const RowNode* row);

  size_t size() const { return size_.load(std::memory_order_acquire); }
  // `index` must be below a size that this thread has been given.
  RowView operator[](size_t index) const {
    const Entry& entry =
        directory_.load(std::memory_order_acquire)[index / kChunkEntries][index % kChunkEntries];
    return entry.row->Row(entry.key->key());
  }
  // How many rows are at or before `ts`.
  size_t CountUpTo(Timestamp ts) const;

 private:
  struct Entry {
    const KeyNode* key;
    const RowNode* row;
  };

  static constexpr size_t kChunkEntries = 16;

  void AddChunk(size_t number);

  Arena& arena_;
  Entry* last_chunk_ = nullptr;
  std::atomic<Entry**> directory_ = nullptr;
  std::atomic<size_t> size_ = 0;
};

}  // namespace varve
