// A generation's keys and rows, as they lie in its arenas.
#pragma once

#include <atomic>
#include <cstdint>
#include <string_view>

#include "base/prefetch.h"
#include "layers/arena.h"
#include "table/row.h"

namespace varve {

// One row, followed in memory by its payload, and chained to the key's older rows. It never
// changes.
class RowNode {
 public:
  static const RowNode* Create(Arena& arena, const RowView& row, const RowNode* older);

  // The newest row at or before `at` among this and the older ones, in logarithmic time.
  const RowNode* AtOrBefore(Timestamp at) const {
    const RowNode* node = this;
    while (node != nullptr && node->ts_ > at) {
      node = node->jump_ != nullptr && node->jump_->ts_ > at ? node->jump_ : node->older_;
    }
    return node;
  }

  // Starts to fetch what creating the key's next row will read.
  void PrefetchJump() const {
    if (jump_ != nullptr) Prefetch(jump_, sizeof(RowNode));
  }

  Timestamp ts() const { return ts_; }
  RowKind kind() const { return kind_; }
  RowView Row(std::string_view key) const {
    return {key, ts_, kind_, {reinterpret_cast<const char*>(this + 1), payload_size_}};
  }

 private:
  RowNode(const RowView& row, const RowNode* older);

  Timestamp ts_;
  const RowNode* older_;
  // The row 2^jump_order_ - 1 places older. The jumps follow the skew binary numbers.
  const RowNode* jump_;
  uint32_t payload_size_;
  uint8_t jump_order_ = 1;
  RowKind kind_;
};

// One key, followed in memory by its bytes.
class KeyNode {
 public:
  static KeyNode* Create(Arena& arena, std::string_view key, const RowNode* row);

  std::string_view key() const { return {reinterpret_cast<const char*>(this + 1), key_size_}; }

  // That of its oldest row.
  Timestamp first_ts() const { return first_ts_; }

  const RowNode* newest() const { return newest_.load(std::memory_order_acquire); }
  void set_newest(const RowNode* row) { newest_.store(row, std::memory_order_release); }

 private:
  KeyNode(size_t key_size, const RowNode* row)
      : newest_(row), first_ts_(row->ts()), key_size_(key_size) {}

  std::atomic<const RowNode*> newest_;
  Timestamp first_ts_;
  size_t key_size_;
};

}  // namespace varve
