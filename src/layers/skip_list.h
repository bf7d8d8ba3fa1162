#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "layers/key_node.h"

namespace varve {

// Keys in order. One thread inserts while any number read.
class SkipList {
 public:
  explicit SkipList(Arena& arena);

  // The key must be new. Its hash stands in for chance.
  KeyNode* Insert(std::string_view key, uint64_t key_hash, const RowNode* row);

  // Each is null if there is no such key.
  const KeyNode* FirstAtOrAfter(std::string_view key) const;
  // With no key, the last of all.
  const KeyNode* LastBefore(std::optional<std::string_view> key) const;

 private:
  // A quarter of each level's keys are on the next.
  static constexpr size_t kMaxHeight = 12;

  struct Gap {
    std::array<KeyNode*, kMaxHeight> before;  // On each level.
    KeyNode* after;
  };

  Gap FindGap(std::optional<std::string_view> key) const;

  Arena& arena_;
  KeyNode* head_;
};

}  // namespace varve
