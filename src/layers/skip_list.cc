#include "layers/skip_list.h"

#include <algorithm>
#include <bit>

namespace varve {

SkipList::SkipList(Arena& arena)
    : arena_(arena), head_(KeyNode::Create(arena, {}, kMaxHeight, nullptr)) {}

KeyNode* SkipList::Insert(std::string_view key, uint64_t key_hash, const RowNode* row) {
  const size_t height = std::min<size_t>(1 + (std::countl_zero(key_hash) / 2), kMaxHeight);
  const Gap gap = FindGap(key);
  KeyNode* node = KeyNode::Create(arena_, key, height, row);
  // From the bottom up, so that a reader who meets the node can always go down from it.
  for (size_t level = 0; level < height; ++level) {
    node->set_next(level, gap.before[level]->next(level));
    gap.before[level]->set_next(level, node);
  }
  return node;
}

const KeyNode* SkipList::FirstAtOrAfter(std::string_view key) const { return FindGap(key).after; }

const KeyNode* SkipList::LastBefore(std::optional<std::string_view> key) const {
  const KeyNode* node = FindGap(key).before[0];
  return node == head_ ? nullptr : node;
}

SkipList::Gap SkipList::FindGap(std::optional<std::string_view> key) const {
  Gap gap{};
  KeyNode* node = head_;
  for (size_t level = kMaxHeight; level-- > 0;) {
    KeyNode* next = node->next(level);
    while (next != nullptr && next != gap.after) {
      // The search goes on either from `next` or one level down, so fetch both at once.
      if (level > 0) __builtin_prefetch(node->next(level - 1));
      if (key && next->key() >= *key) break;
      node = next;
      next = node->next(level);
    }
    gap.before[level] = node;
    gap.after = next;
  }
  return gap;
}

}  // namespace varve
