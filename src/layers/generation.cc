#include "layers/generation.h"

#include "table/filter.h"

namespace varve {
namespace {

class GenerationCursor final : public RowCursor {
 public:
  GenerationCursor(const SkipList& keys, const CursorStart& start)
      : keys_(keys), reverse_(start.reverse) {
    const KeyNode* node = keys.FirstAtOrAfter(start.key.value_or(""));
    if (node != nullptr && node->key() == start.key) {
      node_ = node;
      MoveWithinKey(node->newest()->AtOrBefore(start.ts));
    } else {
      MoveToKey(reverse_ ? keys.LastBefore(start.key) : node);
    }
  }

  void SkipTo(Timestamp ts) override {
    MoveWithinKey(ts > Timestamp{} ? row_node_->AtOrBefore(ts) : nullptr);
  }

 private:
  // With no row, moves on to the next key.
  void MoveWithinKey(const RowNode* row) {
    if (row != nullptr) return LandOn(row);
    MoveToKey(reverse_ ? keys_.LastBefore(node_->key()) : node_->next(0));
  }

  void MoveToKey(const KeyNode* node) {
    node_ = node;
    state_ = State::kDone;
    if (node != nullptr) LandOn(node->newest());
  }

  void LandOn(const RowNode* row) {
    row_node_ = row;
    row_ = row->Row(node_->key());
    state_ = State::kOnRow;
  }

  const SkipList& keys_;
  bool reverse_;
  const KeyNode* node_ = nullptr;
  const RowNode* row_node_ = nullptr;
};

}  // namespace

size_t Generation::bytes() const { return sizeof(*this) + key_arena_.bytes() + row_arena_.bytes(); }

void Generation::Add(Space space, const RowView& row) {
  Keys& keys = spaces_[static_cast<size_t>(space)];
  const uint64_t hash = KeyHash(row.key);
  KeyNode* node = keys.index.Find(row.key, hash);
  const RowNode* older = node == nullptr ? nullptr : node->newest();
  const Timestamp floor = older == nullptr ? after_ts_ : older->ts();
  INVARIANT_LT(floor, row.ts, "a row is newer than the cut and than its key's other rows");

  const RowNode* added = RowNode::Create(row_arena_, row, older);
  if (node != nullptr) {
    node->set_newest(added);
  } else {
    keys.index.Insert(keys.sorted.Insert(row.key, hash, added), hash);
  }
}

std::optional<RowView> Generation::Find(Space space, std::string_view key, Timestamp at) const {
  const KeyNode* node = spaces_[static_cast<size_t>(space)].index.Find(key, KeyHash(key));
  const RowNode* row = node == nullptr ? nullptr : node->newest()->AtOrBefore(at);
  if (row == nullptr) return std::nullopt;
  return row->Row(node->key());
}

std::unique_ptr<RowCursor> Generation::NewCursor(Space space, const CursorStart& start) const {
  return std::make_unique<GenerationCursor>(spaces_[static_cast<size_t>(space)].sorted, start);
}

}  // namespace varve
