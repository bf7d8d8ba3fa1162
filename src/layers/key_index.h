#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <span>
#include <string_view>

#include "layers/key_node.h"

namespace varve {

// Keys by hash. One thread inserts while any number read. It grows one shard at a time, so no
// insert stalls, and leaves outgrown slots in the arena for readers that are still in them.
class KeyIndex {
 public:
  explicit KeyIndex(Arena& arena) : arena_(arena) {}

  // Null if the key is not here.
  KeyNode* Find(std::string_view key, uint64_t key_hash) const;

  // For prefetching. Guess gives some node with this hash, or null, and reads no key.
  void PrefetchSlot(uint64_t key_hash) const;
  const KeyNode* Guess(uint64_t key_hash) const;

  // The node's key must be new.
  void Insert(KeyNode* node, uint64_t key_hash);

 private:
  static constexpr size_t kShards = 64;

  struct Slot {
    std::atomic<KeyNode*> node = nullptr;
    uint64_t key_hash = 0;  // Written before `node`.
  };

  // Open addressing, with a power of two of slots that are never all taken.
  using Shard = std::span<Slot>;

  template <typename Test>
  KeyNode* FindIf(uint64_t key_hash, Test test) const;
  static void Place(Shard shard, KeyNode* node, uint64_t key_hash);
  const Shard* Grow(const Shard* old);

  Arena& arena_;
  std::array<std::atomic<const Shard*>, kShards> shards_ = {};
  // Only the writer uses these, so they keep off the readers' cache lines.
  alignas(64) std::array<uint32_t, kShards> key_counts_ = {};
};

}  // namespace varve
