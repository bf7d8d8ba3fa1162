#include "layers/key_tree.h"

#include <algorithm>
#include <new>

#include <boost/container/static_vector.hpp>
#include <boost/endian/conversion.hpp>

#include "base/prefetch.h"

namespace varve {
namespace {

constexpr size_t kMaxChildren = 32;
// Keys that agree for longer are compared whole, which is slower.
constexpr size_t kMaxPrefixBytes = 61;

// A number that orders as the first 8 bytes do.
uint64_t Head(std::string_view bytes) {
  if (bytes.size() >= sizeof(uint64_t)) {
    return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(bytes.data()));
  }
  uint64_t head = 0;
  for (size_t i = 0; i < bytes.size(); ++i) {
    head |= uint64_t{static_cast<uint8_t>(bytes[i])} << (56 - (8 * i));
  }
  return head;
}

void Sort(std::span<const KeyNode*> keys) {
  for (const KeyNode* key : keys) Prefetch(key, sizeof(KeyNode) + sizeof(uint64_t));
  std::ranges::sort(keys, {}, &KeyNode::key);
}

}  // namespace

// A reader's View orders its loads of these times after the stores for all the rows that it needs.
struct KeyTree::Node {
  Timestamp first_arrival() const { return first.load(std::memory_order_relaxed); }
  Timestamp last_arrival() const { return last.load(std::memory_order_relaxed); }

  void Cover(Timestamp from, Timestamp to) {
    if (from < first_arrival()) first.store(from, std::memory_order_relaxed);
    if (to > last_arrival()) last.store(to, std::memory_order_relaxed);
  }
  void Cover(const KeyNode& key) { Cover(key.first_ts(), key.first_ts()); }
  void Cover(const Node& node) { Cover(node.first_arrival(), node.last_arrival()); }

  bool is_leaf;
  std::atomic<Timestamp> first = Timestamp::Max();
  std::atomic<Timestamp> last = Timestamp{};
};

struct KeyTree::Leaf : Node {
  // False if it is full, as a leaf that has been split always is.
  bool Append(const KeyNode* key) {
    const uint32_t used = count.load(std::memory_order_relaxed);
    if (used == kLeafKeys) return false;
    keys[used] = key;
    count.store(used + 1, std::memory_order_release);
    return true;
  }

  std::atomic<uint32_t> count = 0;
  std::array<const KeyNode*, kLeafKeys> keys{};
};

struct KeyTree::Child {
  const KeyNode* first;  // Not used, and not kept true, for a branch's first child.
  Node* node;
};

// Its slots follow it in memory. Only their links ever change.
class alignas(void*) KeyTree::Branch : public Node {
 public:
  struct Slot {
    uint64_t head;  // Of `first`, after the prefix.
    const KeyNode* first;
    Link link;
  };

  // Needs two children or more.
  explicit Branch(std::span<const Child> children) : Node{false}, count_(children.size()) {
    const std::string_view first = children[1].first->key().substr(0, kMaxPrefixBytes);
    prefix_size_ = std::ranges::mismatch(first, children.back().first->key()).in1 - first.begin();
    first.copy(prefix_.data(), prefix_size_);
    for (size_t i = 0; i < count_; ++i) {
      const uint64_t head = i == 0 ? 0 : Head(children[i].first->key().substr(prefix_size_));
      new (&slots()[i]) Slot{head, children[i].first, children[i].node};
    }
  }

  std::span<Slot> slots() { return {reinterpret_cast<Slot*>(this + 1), count_}; }

  // The last child that begins at or before `key`, or strictly before it.
  size_t ChildFor(std::string_view key, bool before) {
    Prefetch(slots().data(), slots().size_bytes());
    const std::string_view prefix(prefix_.data(), prefix_size_);
    if (const int order = key.substr(0, prefix.size()).compare(prefix); order != 0) {
      return order < 0 ? 0 : count_ - 1;
    }
    const uint64_t head = Head(key.substr(prefix_size_));
    const std::span<Slot> rest = slots().subspan(1);
    const auto after = std::ranges::partition_point(rest, [&](const Slot& slot) {
      if (slot.head != head) return slot.head < head;
      return before ? slot.first->key() < key : slot.first->key() <= key;
    });
    return after - rest.begin();
  }

 private:
  uint8_t count_;
  // What the first keys of all children but the first have in common.
  uint8_t prefix_size_ = 0;
  std::array<char, kMaxPrefixBytes> prefix_{};
};

KeyTree::KeyTree(Arena& arena) : arena_(arena), root_(NewLeaf({}, {}).node) {}

// The keys descend side by side. Every leaf is at the same depth, and its range lasts until it
// splits.
void KeyTree::Insert(std::span<const KeyNode* const> keys) {
  boost::container::static_vector<Node*, kGroupKeys> nodes(keys.size(),
                                                           root_.load(std::memory_order_relaxed));
  while (!keys.empty() && !nodes.front()->is_leaf) {
    for (size_t i = 0; i < keys.size(); ++i) {
      Branch& branch = *static_cast<Branch*>(nodes[i]);
      branch.Cover(*keys[i]);
      const size_t index = branch.ChildFor(keys[i]->key(), /*before=*/false);
      nodes[i] = branch.slots()[index].link.load(std::memory_order_relaxed);
      Prefetch(nodes[i], sizeof(Leaf));
    }
  }
  // All before any split, because a branch that splits takes its times from its children.
  for (size_t i = 0; i < keys.size(); ++i) nodes[i]->Cover(*keys[i]);
  for (size_t i = 0; i < keys.size(); ++i) {
    if (!static_cast<Leaf*>(nodes[i])->Append(keys[i])) InsertOne(keys[i]);
  }
}

void KeyTree::NoteArrival(std::string_view key, Timestamp ts) {
  for (Node* node = root_.load(std::memory_order_relaxed);;) {
    node->Cover(ts, ts);
    if (node->is_leaf) return;
    Branch& branch = *static_cast<Branch*>(node);
    node =
        branch.slots()[branch.ChildFor(key, /*before=*/false)].link.load(std::memory_order_relaxed);
  }
}

void KeyTree::InsertOne(const KeyNode* key) {
  if (const std::optional<Halves> halves = InsertUnder(root_, key)) {
    root_.store(NewBranch(*halves).node, std::memory_order_release);
  }
}

std::optional<KeyTree::Halves> KeyTree::InsertUnder(Link& link, const KeyNode* key) {
  Node* node = link.load(std::memory_order_relaxed);
  node->Cover(*key);
  if (node->is_leaf) {
    Leaf& leaf = *static_cast<Leaf*>(node);
    if (!leaf.Append(key)) return SplitLeaf(leaf, key);
    return std::nullopt;
  }

  Branch& branch = *static_cast<Branch*>(node);
  const size_t index = branch.ChildFor(key->key(), /*before=*/false);
  const std::optional<Halves> halves = InsertUnder(branch.slots()[index].link, key);
  if (!halves) return std::nullopt;

  boost::container::static_vector<Child, kMaxChildren + 1> children;
  for (const Branch::Slot& slot : branch.slots()) {
    children.push_back({slot.first, slot.link.load(std::memory_order_relaxed)});
  }
  children[index].node = halves->front().node;
  children.insert(children.begin() + static_cast<ptrdiff_t>(index) + 1, halves->back());
  const std::span<const Child> all(children.data(), children.size());
  if (all.size() > kMaxChildren) {
    return Halves{NewBranch(all.first(all.size() / 2)), NewBranch(all.subspan(all.size() / 2))};
  }
  link.store(NewBranch(all, &branch).node, std::memory_order_release);
  return std::nullopt;
}

KeyTree::Halves KeyTree::SplitLeaf(const Leaf& leaf, const KeyNode* key) {
  std::array<const KeyNode*, kLeafKeys + 1> keys{key};
  std::ranges::copy(leaf.keys, keys.begin() + 1);
  Sort(keys);
  const size_t half = keys.size() / 2;
  return {NewLeaf(std::span(keys).first(half), leaf.last_arrival()),
          NewLeaf(std::span(keys).subspan(half), leaf.last_arrival())};
}

KeyTree::Child KeyTree::NewLeaf(std::span<const KeyNode* const> keys, Timestamp last_arrival) {
  auto* leaf = new (arena_.Allocate(sizeof(Leaf))) Leaf{{true}, static_cast<uint32_t>(keys.size())};
  std::ranges::copy(keys, leaf->keys.begin());
  for (const KeyNode* key : keys) leaf->Cover(key->first_ts(), last_arrival);
  return {leaf->keys.front(), leaf};
}

KeyTree::Child KeyTree::NewBranch(std::span<const Child> children, const Node* replaced) {
  void* memory = arena_.Allocate(sizeof(Branch) + (children.size() * sizeof(Branch::Slot)));
  auto* branch = new (memory) Branch(children);
  if (replaced != nullptr) {
    branch->Cover(*replaced);
  } else {
    for (const Child& child : children) branch->Cover(*child.node);
  }
  return {children.front().first, branch};
}

const KeyNode* KeyTree::BoundUnder(Node& node, const Period& period, const KeyNode* bound,
                                   bool reverse) {
  if (!period.Meets(node.first_arrival(), node.last_arrival())) return nullptr;
  if (node.is_leaf) return bound;
  auto& branch = static_cast<Branch&>(node);
  const std::span<Branch::Slot> slots = branch.slots();
  for (size_t index = branch.ChildFor(bound->key(), /*before=*/reverse);;) {
    Node& child = *slots[index].link.load(std::memory_order_acquire);
    if (const KeyNode* found = BoundUnder(child, period, bound, reverse)) return found;
    if (index == (reverse ? 0 : slots.size() - 1)) return nullptr;
    bound = slots[reverse ? index-- : ++index].first;
  }
}

KeyTree::Stretch KeyTree::Read(std::optional<std::string_view> key, bool before) const {
  Stretch stretch;
  Node* node = root_.load(std::memory_order_acquire);
  while (!node->is_leaf) {
    Branch& branch = *static_cast<Branch*>(node);
    const std::span<Branch::Slot> slots = branch.slots();
    const size_t index = key ? branch.ChildFor(*key, before) : slots.size() - 1;
    if (index > 0) stretch.lower = slots[index].first;
    if (index + 1 < slots.size()) stretch.upper = slots[index + 1].first;
    node = slots[index].link.load(std::memory_order_acquire);
  }
  const Leaf& leaf = *static_cast<Leaf*>(node);
  stretch.count = leaf.count.load(std::memory_order_acquire);
  std::copy_n(leaf.keys.begin(), stretch.count, stretch.keys.begin());
  Sort(std::span(stretch.keys).first(stretch.count));
  return stretch;
}

}  // namespace varve
