#include "layers/key_index.h"

#include <memory>
#include <new>

namespace varve {
namespace {

constexpr size_t kFewestSlots = 4;

}  // namespace

template <typename Test>
KeyNode* KeyIndex::FindIf(uint64_t key_hash, Test test) const {
  const Shard* shard = shards_[key_hash % kShards].load(std::memory_order_acquire);
  if (shard == nullptr) return nullptr;
  for (size_t place = key_hash / kShards;; ++place) {
    const Slot& slot = (*shard)[place & (shard->size() - 1)];
    KeyNode* node = slot.node.load(std::memory_order_acquire);
    if (node == nullptr || (slot.key_hash == key_hash && test(*node))) return node;
  }
}

KeyNode* KeyIndex::Find(std::string_view key, uint64_t key_hash) const {
  return FindIf(key_hash, [key](const KeyNode& node) { return node.key() == key; });
}

const KeyNode* KeyIndex::Guess(uint64_t key_hash) const {
  return FindIf(key_hash, [](const KeyNode& /*node*/) { return true; });
}

void KeyIndex::PrefetchSlot(uint64_t key_hash) const {
  const Shard* shard = shards_[key_hash % kShards].load(std::memory_order_acquire);
  if (shard == nullptr) return;
  Prefetch(&(*shard)[(key_hash / kShards) & (shard->size() - 1)], 2 * sizeof(Slot));
}

void KeyIndex::Insert(KeyNode* node, uint64_t key_hash) {
  const size_t number = key_hash % kShards;
  const Shard* shard = shards_[number].load(std::memory_order_relaxed);
  const size_t keys = ++key_counts_[number];
  if (shard == nullptr || keys > shard->size() * 5 / 8) {
    shard = Grow(shard);
    shards_[number].store(shard, std::memory_order_release);
  }
  Place(*shard, node, key_hash);
}

void KeyIndex::Place(Shard shard, KeyNode* node, uint64_t key_hash) {
  for (size_t place = key_hash / kShards;; ++place) {
    Slot& slot = shard[place & (shard.size() - 1)];
    if (slot.node.load(std::memory_order_relaxed) != nullptr) continue;
    slot.key_hash = key_hash;
    slot.node.store(node, std::memory_order_release);
    return;
  }
}

const KeyIndex::Shard* KeyIndex::Grow(const Shard* old) {
  const size_t size = old == nullptr ? kFewestSlots : 2 * old->size();
  auto* slots = reinterpret_cast<Slot*>(arena_.Allocate(size * sizeof(Slot)));
  std::uninitialized_value_construct_n(slots, size);
  const Shard* shard = new (arena_.Allocate(sizeof(Shard))) Shard(slots, size);
  for (const Slot& slot : old == nullptr ? Shard() : *old) {
    if (KeyNode* node = slot.node.load(std::memory_order_relaxed)) {
      Place(*shard, node, slot.key_hash);
    }
  }
  return shard;
}

}  // namespace varve
