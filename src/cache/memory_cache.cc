#include "cache/memory_cache.h"

#include <algorithm>
#include <bit>

namespace varve {
namespace {

constexpr size_t kMinShardBytes = 16 * kMiB;
constexpr size_t kMaxShards = 64;
constexpr size_t kTypicalPieceBytes = 4 * kKiB;
// An entry, its place in the hash table and its buffer's reference count.
constexpr size_t kEntryBytes = 224;
// A shortcut and its reference count.
constexpr size_t kShortcutBytes = 128;
// The part of the budget that is set aside for all the fronts.
constexpr size_t kFrontShare = 64;

// Allocators round a request up to one of four sizes between each power of two and the next.
size_t Allocated(size_t bytes) {
  const size_t step = std::max<size_t>(std::bit_floor(bytes) / 4, 16);
  return (bytes / step + 1) * step;
}

}  // namespace

MemoryCache::MemoryCache(size_t budget_bytes)
    : shortcuts_per_front_(
          std::bit_floor(budget_bytes / kFrontShare / kFronts / kShortcutBytes | 1)) {
  const size_t shards = std::clamp<size_t>(budget_bytes / kMinShardBytes, 1, kMaxShards);
  const size_t pieces = budget_bytes / shards / kTypicalPieceBytes;
  shard_budget_ = (budget_bytes - budget_bytes / kFrontShare) / shards - pieces * sizeof(uint32_t);
  for (size_t i = 0; i < shards; ++i) shards_.push_back(std::make_unique<Shard>(pieces));
}

std::optional<Bytes> MemoryCache::Find(const PieceKey& key) {
  if (auto bytes = FindInFront(key)) return bytes;

  Shard& shard = *shards_[key.Place(shards_.size())];
  const std::lock_guard lock(shard.mutex);
  const auto found = shard.entries.find(key);
  if (found == shard.entries.end()) return std::nullopt;
  Entry& entry = found->second;
  if (entry.hot()) AddToFront(entry);
  entry.Use();
  return entry.bytes;
}

void MemoryCache::Add(const PieceKey& key, const Bytes& bytes, size_t buffer_bytes) {
  const size_t charge = Allocated(buffer_bytes) + kEntryBytes;
  if (charge > shard_budget_ / 2) return;

  Shard& shard = *shards_[key.Place(shards_.size())];
  const std::lock_guard lock(shard.mutex);
  const auto [place, added] = shard.entries.try_emplace(key);
  if (!added) return;
  Entry& entry = place->second;
  entry.key = &place->first;
  entry.bytes = bytes;
  while (shard.policy.charge() + charge > shard_budget_) EvictOne(shard);
  shard.policy.Add(entry, key.hash, charge);
}

size_t MemoryCache::bytes() const {
  size_t total = 0;
  for (const auto& shard : shards_) {
    const std::lock_guard lock(shard->mutex);
    total += shard->policy.charge();
  }
  return total;
}

// Fronts are all alike, so which one a thread gets changes no behaviour.
size_t MemoryCache::ThreadFront() {
  static std::atomic<size_t> threads = 0;
  thread_local const size_t front = threads++ % kFronts;
  return front;
}

std::optional<Bytes> MemoryCache::FindInFront(const PieceKey& key) {
  Front& front = fronts_[ThreadFront()];
  const std::lock_guard lock(front.mutex);
  if (front.shortcuts.empty()) return std::nullopt;
  Shortcut& shortcut = front.shortcuts[key.hash & (shortcuts_per_front_ - 1)];
  if (shortcut.hash != key.hash || shortcut.entry == nullptr || *shortcut.entry->key != key) {
    return std::nullopt;
  }
  shortcut.used = true;
  shortcut.entry->Use();
  return shortcut.bytes;
}

void MemoryCache::AddToFront(Entry& entry) {
  Front& front = fronts_[ThreadFront()];
  const std::lock_guard lock(front.mutex);
  front.shortcuts.resize(shortcuts_per_front_);
  Shortcut& shortcut = front.shortcuts[entry.key->hash & (shortcuts_per_front_ - 1)];
  // A second chance keeps the hotter of two pieces that want one place.
  if (std::exchange(shortcut.used, false)) return;
  shortcut = {entry.key->hash, &entry,
              Bytes(std::make_shared<Bytes>(entry.bytes), entry.bytes.view()), true};
  entry.fronts |= 1U << ThreadFront();
}

void MemoryCache::EvictOne(Shard& shard) {
  auto& entry = static_cast<Entry&>(shard.policy.Evict());
  const PieceKey key = *entry.key;
  for (uint32_t left = entry.fronts; left != 0; left &= left - 1) {
    Front& front = fronts_[std::countr_zero(left)];
    const std::lock_guard lock(front.mutex);
    Shortcut& shortcut = front.shortcuts[key.hash & (shortcuts_per_front_ - 1)];
    if (shortcut.entry == &entry) shortcut = {};
  }
  shard.entries.erase(key);
}

}  // namespace varve
