#include "layers/key_node.h"

#include <new>

namespace varve {

RowNode::RowNode(const RowView& row, const RowNode* older)
    : ts_(row.ts),
      older_(older),
      jump_(older),
      payload_size_(static_cast<uint32_t>(row.payload.size())),
      kind_(row.kind) {
  // Two equal jumps, and the step to the first, make one of the next order.
  if (older != nullptr && older->jump_ != nullptr &&
      older->jump_order_ == older->jump_->jump_order_) {
    jump_ = older->jump_->jump_;
    jump_order_ = older->jump_order_ + 1;
  }
}

const RowNode* RowNode::Create(Arena& arena, const RowView& row, const RowNode* older) {
  auto* node = new (arena.Allocate(sizeof(RowNode) + row.payload.size())) RowNode(row, older);
  row.payload.copy(reinterpret_cast<char*>(node + 1), row.payload.size());
  return node;
}

KeyNode* KeyNode::Create(Arena& arena, std::string_view key, const RowNode* row) {
  auto* node = new (arena.Allocate(sizeof(KeyNode) + key.size())) KeyNode(key.size(), row);
  key.copy(reinterpret_cast<char*>(node + 1), key.size());
  return node;
}

}  // namespace varve
