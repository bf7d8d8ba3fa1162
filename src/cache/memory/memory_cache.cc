#include "cache/memory/memory_cache.h"

#include <algorithm>
#include <bit>

#include "base/counter.h"
#include "base/prefetch.h"

namespace varve {
namespace {

constexpr size_t kMinShardBytes = 16 * kMiB;
constexpr size_t kMaxShards = 64;
constexpr size_t kTypicalPieceBytes = 4 * kKiB;
// With two chains for each piece, most pieces are the first of theirs.
constexpr size_t kChainsPerPiece = 2;
// An entry and its buffer's reference count.
constexpr size_t kEntryBytes = 192;
// A buffer from make_shared ends with its reference count.
constexpr size_t kCountBytes = 24;
// The part of the budget that is set aside for evicted pieces that are not yet freed.
constexpr size_t kEvictedShare = 64;

Counter hits("cache_hits", "Pieces of tables and blobs that were found in memory.");

// Allocators round a request up to one of four sizes between each power of two and the next.
size_t Allocated(size_t bytes) {
  const size_t step = std::max<size_t>(std::bit_floor(bytes) / 4, 16);
  return (bytes / step + 1) * step;
}

}  // namespace

MemoryCache::Reader::Reader(MemoryCache& cache)
    : cache_(cache), gate_(cache.gates_[ThreadGate()].mutex) {}

MemoryCache::Reader::~Reader() { hits.Add(hits_); }

const Bytes* MemoryCache::Reader::Find(const PieceKey& key) {
  Entry* entry = cache_.EntryOf(key);
  if (entry == nullptr) return nullptr;
  entry->Use();
  ++hits_;
  return &entry->bytes;
}

void MemoryCache::Reader::Prefetch(const PieceKey& key, int hop) const {
  const Link& chain = cache_.chains_[cache_.ChainOf(key)].first;
  if (hop == 0) {
    varve::Prefetch(&chain, sizeof(chain));
  } else if (const Entry* first = chain) {
    varve::Prefetch(first, sizeof(Entry));
  }
}

void MemoryCache::Reader::PrefetchBytes(const PieceKey& key, size_t most) const {
  if (const Entry* entry = cache_.EntryOf(key)) {
    varve::Prefetch(entry->bytes.data(), std::min(entry->bytes.size(), most));
    varve::Prefetch(entry->bytes.view().end(), kCountBytes);
  }
}

MemoryCache::MemoryCache(size_t budget_bytes)
    : chains_(std::max<size_t>(budget_bytes / kTypicalPieceBytes * kChainsPerPiece, 1)) {
  const size_t shards = std::clamp<size_t>(budget_bytes / kMinShardBytes, 1, kMaxShards);
  const size_t pieces = budget_bytes / shards / kTypicalPieceBytes;
  shard_budget_ = (budget_bytes - budget_bytes / kEvictedShare) / shards -
                  pieces * (sizeof(uint32_t) + kChainsPerPiece * sizeof(Chain));
  for (size_t i = 0; i < shards; ++i) shards_.push_back(std::make_unique<Shard>(pieces));
}

MemoryCache::~MemoryCache() {
  for (const Chain& chain : chains_) {
    for (Entry* entry = chain.first; entry != nullptr;) delete std::exchange(entry, entry->next);
  }
}

std::optional<Bytes> MemoryCache::Find(const PieceKey& key) {
  Reader reader(*this);
  const Bytes* bytes = reader.Find(key);
  return bytes == nullptr ? std::nullopt : std::optional(*bytes);
}

void MemoryCache::Add(const PieceKey& key, const Bytes& bytes, size_t buffer_bytes) {
  const size_t charge = Allocated(buffer_bytes) + kEntryBytes;
  const size_t room = ShardRoom();
  if (charge > room / 2) return;

  Shard& shard = *shards_[ChainOf(key) % shards_.size()];
  const std::lock_guard lock(shard.mutex);
  if (EntryOf(key) != nullptr) return;
  EvictDownTo(shard, room - charge);
  Link& chain = chains_[ChainOf(key)].first;
  auto* entry = new Entry(key, bytes, chain);
  shard.policy.Add(*entry, key.hash, charge);
  chain = entry;
  FreeEvicted(shard);
}

void MemoryCache::Drop(absl::FunctionRef<bool(const PieceKey&)> unwanted) {
  for (size_t chain = 0; chain < chains_.size(); ++chain) {
    if (chains_[chain].first == nullptr) continue;
    Shard& shard = *shards_[chain % shards_.size()];
    const std::lock_guard lock(shard.mutex);
    for (Entry* entry = chains_[chain].first; entry != nullptr; entry = entry->next) {
      if (!unwanted(entry->key)) continue;
      shard.policy.Remove(*entry);
      Unlink(shard, *entry);
    }
    FreeEvicted(shard);
  }
  for (const auto& shard : shards_) {
    const std::lock_guard lock(shard->mutex);
    FreeEvicted(*shard, /*all=*/true);
  }
}

bool MemoryCache::MissedBefore(const PieceKey& key) {
  std::atomic<uint64_t>& last_miss = chains_[ChainOf(key)].last_miss;
  if (last_miss.load(std::memory_order_relaxed) == key.hash) return true;
  last_miss.store(key.hash, std::memory_order_relaxed);
  return false;
}

std::shared_ptr<const void> MemoryCache::SetAside(size_t bytes) {
  const size_t most = budget_bytes() / 4 * 3;
  const size_t charge = Allocated(std::min(bytes, most));
  for (size_t aside = *aside_bytes_;;) {
    if (aside + charge > most) return nullptr;
    if (aside_bytes_->compare_exchange_weak(aside, aside + charge)) break;
  }
  for (const auto& shard : shards_) {
    const std::lock_guard lock(shard->mutex);
    EvictDownTo(*shard, ShardRoom());
    FreeEvicted(*shard);
  }
  return {aside_bytes_.get(), [aside = aside_bytes_, charge](const void*) { *aside -= charge; }};
}

size_t MemoryCache::bytes() const {
  size_t total = *aside_bytes_;
  for (const auto& shard : shards_) {
    const std::lock_guard lock(shard->mutex);
    total += shard->policy.charge();
  }
  return total;
}

// Gates are all alike, so which one a thread gets changes no behaviour.
size_t MemoryCache::ThreadGate() {
  static std::atomic<size_t> threads = 0;
  thread_local const size_t gate = threads++ % kGates;
  return gate;
}

MemoryCache::Entry* MemoryCache::EntryOf(const PieceKey& key) const {
  Entry* entry = chains_[ChainOf(key)].first;
  while (entry != nullptr && entry->key != key) entry = entry->next;
  return entry;
}

void MemoryCache::EvictDownTo(Shard& shard, size_t charge) {
  while (shard.policy.charge() > charge) Unlink(shard, static_cast<Entry&>(shard.policy.Evict()));
}

// The entry keeps its own link, so a reader that is on it can go on down the chain.
void MemoryCache::Unlink(Shard& shard, Entry& entry) {
  Link* link = &chains_[ChainOf(entry.key)].first;
  while (*link != &entry) link = &link->load()->next;
  *link = entry.next.load();
  shard.evicted_charge += entry.charge();
  shard.evicted.emplace_back(&entry);
}

// Frees evicted pieces that no reader can still be using. It starts trying once they take half of
// the budget set aside for them, and waits for a reader only once they take all of it.
void MemoryCache::FreeEvicted(Shard& shard, bool all) {
  const size_t share = all ? 0 : shard_budget_ / kEvictedShare;
  if (shard.evicted_charge <= share / 2) return;
  for (Gate& gate : gates_) {
    if (shard.evicted_charge > share) {
      gate.mutex.lock();
    } else if (!gate.mutex.try_lock()) {
      return;
    }
    gate.mutex.unlock();
  }
  shard.evicted.clear();
  shard.evicted_charge = 0;
}

}  // namespace varve
