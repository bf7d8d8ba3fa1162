#include "cache/disk/disk_cache.h"

#include <algorithm>
#include <future>

#include <spdlog/spdlog.h>

#include "base/counter.h"

namespace varve {
namespace {

Counter waits("cache_disk_waits", "Reads of the disk cache that had to go to a worker thread.");

// Bounds the index's memory, which is about 200 bytes a unit.
constexpr uint64_t kMaxUnits = 1 << 20;
constexpr uint64_t kMostLeftFree = 256 * kMiB;
constexpr uint64_t kDiskBlockBytes = 4 * kKiB;

uint64_t ExpectedUnits(const CacheOptions& options) {
  return std::min(options.disk_bytes / options.disk_unit_bytes, kMaxUnits);
}

}  // namespace

Result<std::shared_ptr<DiskCache>> DiskCache::Open(ClusterId cluster, const CacheOptions& options) {
  if (options.directory.empty()) {
    return Error{ErrorCode::kInvalid, "a disk cache needs a directory: give --cache-dir"};
  }
  const Duration patience = options.tuning.disk_open_patience;
  std::shared_ptr<DiskCache> cache(new DiskCache(cluster, options), [patience](DiskCache* closed) {
    CloseOrLeave(closed, patience);
  });
  std::packaged_task<Status()> load([&cache = *cache] { return cache.Load(); });
  std::future<Status> loaded = load.get_future();
  cache->writer_.Post(std::move(load));
  cache->TidyLater();
  cache->CloseDeletedAfter(1s);
  if (loaded.wait_for(patience) != std::future_status::ready) {
    spdlog::warn("the node starts without its disk cache, until {} answers", options.directory);
  } else if (const Status status = loaded.get(); status.Is(ErrorCode::kFull)) {
    spdlog::warn("the node starts without its disk cache, until there is room: {}",
                 status.error().message);
  } else {
    RETURN_IF_ERROR(status);
  }
  return cache;
}

DiskCache::DiskCache(ClusterId cluster, const CacheOptions& options)
    : most_unwritten_bytes_(options.tuning.disk_unwritten_bytes),
      limit_(options.disk_bytes),
      budget_(limit_),
      directory_(options.directory, cluster),
      policy_(ExpectedUnits(options)) {}

bool DiskCache::Contains(const Piece& unit) const {
  const std::lock_guard lock(mutex_);
  return entries_.contains(PieceKey(unit));
}

std::optional<Bytes> DiskCache::FindUnwritten(const Piece& unit, bool reward) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(PieceKey(unit));
  if (found == entries_.end()) return std::nullopt;
  if (reward) found->second.Use();
  return found->second.unwritten;
}

bool DiskCache::ReadResident(const Piece& unit, Span wanted, char* out) {
  const std::optional<Bytes> unwritten = FindUnwritten(unit, true);
  if (!unwritten) return false;
  if (unwritten->empty()) return directory_.ReadUnchecked(unit, wanted, out);
  return unwritten->view().copy(out, wanted.size, wanted.offset) == wanted.size;
}

std::optional<Bytes> DiskCache::ReadAtOnce(const Piece& unit, Span wanted, bool reward) {
  const std::optional<Bytes> unwritten = FindUnwritten(unit, reward);
  if (!unwritten) return std::nullopt;
  if (unwritten->empty()) return directory_.ReadIfResident(unit, wanted);
  return Bytes::Copy(unwritten->view().substr(wanted.offset, wanted.size));
}

Future<std::optional<Bytes>> DiskCache::Read(const Piece& unit, Span wanted, bool reward) {
  if (auto bytes = ReadAtOnce(unit, wanted, reward); bytes || !Contains(unit)) {
    return Future<std::optional<Bytes>>::Ready(std::move(bytes));
  }
  waits.Add();
  const Promise<std::optional<Bytes>> promise;
  readers_.Post([this, unit, wanted, promise] {
    std::optional<Bytes> bytes = directory_.Read(unit, wanted);
    if (!bytes) Discard(unit);
    promise.Set(std::move(bytes));
  });
  return promise.future();
}

bool DiskCache::Accepts(const Piece& unit) const {
  return !resting_ && unit.size <= kMaxUnitBytes && Charge(unit) <= budget_ &&
         unwritten_bytes_ + unit.size <= most_unwritten_bytes_;
}

void DiskCache::Add(const Piece& unit, Bytes bytes) {
  const std::lock_guard lock(mutex_);
  Entry* entry = Accepts(unit) ? Insert(unit) : nullptr;
  if (entry == nullptr) return;
  entry->unwritten = bytes;
  unwritten_bytes_ += unit.size;
  writer_.Post([this, unit, bytes = std::move(bytes)] {
    Write(unit, bytes);
    unwritten_bytes_ -= unit.size;
  });
}

Future<Done> DiskCache::Written() {
  const Promise<Done> promise;
  writer_.Post([promise] { promise.Set({}); });
  return promise.future();
}

void DiskCache::Discard(const Piece& unit) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(PieceKey(unit));
  if (found == entries_.end()) return;
  policy_.Remove(found->second);
  entries_.erase(found);
  writer_.Post([this, unit] { directory_.Remove(unit); });
}

std::vector<Piece> DiskCache::List() const {
  const std::lock_guard lock(mutex_);
  std::vector<Piece> units;
  units.reserve(entries_.size());
  for (const auto& [key, entry] : entries_) units.push_back(entry.unit);
  return units;
}

uint64_t DiskCache::bytes() const {
  const std::lock_guard lock(mutex_);
  return policy_.charge();
}

// Whole blocks, and one more for the file's inode and name.
uint64_t DiskCache::Charge(const Piece& unit) const {
  const uint64_t blocks =
      (PagesOf(unit, {0, unit.size}).size + kDiskBlockBytes - 1) / kDiskBlockBytes;
  return std::max((blocks + 1) * kDiskBlockBytes, limit_ / kMaxUnits);
}

DiskCache::Entry* DiskCache::Insert(const Piece& unit) {
  const PieceKey key(unit);
  const uint64_t budget = budget_;
  if (unit.size > kMaxUnitBytes || Charge(unit) > budget || entries_.contains(key)) return nullptr;
  EvictDownTo(budget - Charge(unit));
  Entry& entry = entries_[key];
  entry.unit = unit;
  policy_.Add(entry, key.hash, Charge(unit));
  return &entry;
}

void DiskCache::EvictDownTo(uint64_t charge) {
  while (policy_.charge() > charge) {
    const Piece unit = static_cast<Entry&>(policy_.Evict()).unit;
    entries_.erase(PieceKey(unit));
    writer_.Post([this, unit] { directory_.Remove(unit); });
  }
}

Status DiskCache::Load() {
  RETURN_IF_ERROR(directory_.Claim());
  ASSIGN_OR_RETURN(const std::vector<Piece> units, directory_.ListUnits());
  for (const Piece& unit : units) {
    std::unique_lock lock(mutex_);
    if (Insert(unit) != nullptr) continue;
    lock.unlock();
    directory_.Remove(unit);
  }
  FitBudget();
  return kOk;
}

void DiskCache::Write(const Piece& unit, const Bytes& bytes) {
  Status written = directory_.Vanished() ? ClaimAgain() : kOk;
  if (written.ok()) written = directory_.Write(unit, bytes.view());
  if (!written.ok()) {
    if (!failing_) spdlog::warn("the disk cache is not filling: {}", written.error().message);
    resting_ = true;
    Discard(unit);
  }
  failing_ = !written.ok();
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(PieceKey(unit));
  // A unit that was evicted and added again waits for its own write.
  if (found != entries_.end() && found->second.unwritten.data() == bytes.data()) {
    found->second.unwritten = {};
  }
}

Status DiskCache::ClaimAgain() {
  RETURN_IF_ERROR(directory_.Claim());
  const std::lock_guard lock(mutex_);
  absl::erase_if(entries_, [this](auto& held) {
    const bool lost = held.second.unwritten.empty();
    if (lost) policy_.Remove(held.second);
    return lost;
  });
  return kOk;
}

// Lowers the budget to what the file system has room for. Otherwise a disk that filled before the
// limit was reached would never evict its old units, and so could take no new ones.
void DiskCache::FitBudget() {
  const std::optional<uint64_t> free = directory_.FreeBytes();
  const uint64_t taken = unwritten_bytes_ + std::min(limit_ / 16, kMostLeftFree);
  const uint64_t room = free ? std::max(bytes() + *free, taken) - taken : limit_;
  if (room < limit_ && !std::exchange(warned_of_room_, true)) {
    spdlog::warn("the disk cache has room for only {} of the {} MiB that --cache-disk allows",
                 room / kMiB, limit_ / kMiB);
  }
  budget_ = std::min(room, limit_);
}

void DiskCache::TidyLater() {
  writer_.PostAfter(1s, [this] {
    FitBudget();
    resting_ = false;
    TidyLater();
  });
}

void DiskCache::CloseDeletedAfter(Duration delay) {
  writer_.PostAfter(delay, [this] { CloseDeletedAfter(directory_.CloseDeleted()); });
}

}  // namespace varve
