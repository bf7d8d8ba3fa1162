#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <span>
#include <string_view>

#include "layers/key_node.h"
#include "table/row_cursor.h"

namespace varve {

// Keys in order, in a B+ tree. One thread inserts while any number read, without locks: a leaf only
// gains keys at its end, and a split builds new nodes and publishes them with one store. Replaced
// nodes stay in the arena for readers that are still in them.
//
// Leaves are not sorted, so an insert reads no other key. Whoever reads a leaf sorts a copy.
//
// Each node knows between which times the keys under it *arrived*: got their first row, or a value
// after a delete or an expiry. Any other row leaves the tree alone, since it cannot make an absent
// key present.
class KeyTree {
 public:
  static constexpr size_t kLeafKeys = 31;
  // About as many misses as a processor keeps in flight.
  static constexpr size_t kGroupKeys = 16;

  // The keys of one leaf, in order.
  struct Stretch {
    std::array<const KeyNode*, kLeafKeys> keys{};
    size_t count = 0;
    // The first key of this stretch if another comes before it, and that of the next if there is
    // one.
    const KeyNode* lower = nullptr;
    const KeyNode* upper = nullptr;
  };

  explicit KeyTree(Arena& arena);

  // Up to kGroupKeys keys, which must all be new.
  void Insert(std::span<const KeyNode* const> keys);

  // Notes that a key which was inserted earlier has arrived again.
  void NoteArrival(std::string_view key, Timestamp ts);

  // Takes a stretch's upper bound, or in reverse its lower. Gives the first such bound, from that
  // one on, whose next stretch may have a key that arrived in the period. Null if there is none.
  const KeyNode* BoundBefore(const Period& period, const KeyNode* bound, bool reverse) const {
    return BoundUnder(*root_.load(std::memory_order_acquire), period, bound, reverse);
  }

  // The stretch where `key` belongs.
  Stretch At(std::string_view key) const { return Read(key, /*before=*/false); }
  // The stretch where the key before `key` belongs. With no key, the last.
  Stretch Before(std::optional<std::string_view> key) const { return Read(key, /*before=*/true); }

 private:
  struct Node;
  struct Leaf;
  class Branch;
  struct Child;
  using Link = std::atomic<Node*>;
  using Halves = std::array<Child, 2>;

  Stretch Read(std::optional<std::string_view> key, bool before) const;
  static const KeyNode* BoundUnder(Node& node, const Period& period, const KeyNode* bound,
                                   bool reverse);
  void InsertOne(const KeyNode* key);
  // What is to replace the node at `link`, if that has to split.
  std::optional<Halves> InsertUnder(Link& link, const KeyNode* key);
  Halves SplitLeaf(const Leaf& leaf, const KeyNode* key);
  Child NewLeaf(std::span<const KeyNode* const> keys, Timestamp last_arrival);
  // `replaced` is a branch over the same keys, if there is one.
  Child NewBranch(std::span<const Child> children, const Node* replaced = nullptr);

  Arena& arena_;
  Link root_;
};

}  // namespace varve
