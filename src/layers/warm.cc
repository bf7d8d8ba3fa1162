// What a checkpoint tells the cache.
#include <algorithm>
#include <span>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include "base/async.h"
#include "cache/memory/memory_cache.h"
#include "layers/checkpoint.h"
#include "table/block.h"
#include "table/hash_index_reader.h"

namespace varve {
namespace {

constexpr size_t kParallelTables = 8;
constexpr Duration kTimeForMemory = 1s;
// Ingest grows meanwhile. And a pickup may wait for the one before it, so two must fit in the time
// that the leader keeps the older checkpoint (G2).
constexpr Duration kTimeForDisk = 3s;
// A MiB of new tables takes a node under a hundredth of this to warm.
constexpr Duration kSpreadForAMiB = 10ms;
constexpr Duration kLongestSpread = 1s;
constexpr Duration kPressLookInterval = 50ms;
constexpr uint64_t kLeastBudgetBytes = 4 * kMiB;

// Newest first, since reads look there first.
std::vector<const TableInfo*> NewTables(const Tree& tree, const Tree& previous) {
  std::vector<const TableInfo*> tables;
  for (const Space space : kSpaces) {
    absl::flat_hash_set<ObjectId> known;
    for (const Run& run : previous.runs(space)) {
      for (const TableInfo& table : run.tables) known.insert(table.id);
    }
    for (const Run& run : tree.runs(space)) {
      for (const TableInfo& table : run.tables) {
        if (!known.contains(table.id)) tables.push_back(&table);
      }
    }
  }
  return tables;
}

std::vector<Piece> Whole(std::span<const TableInfo* const> tables) {
  std::vector<Piece> pieces;
  pieces.reserve(tables.size());
  for (const TableInfo* table : tables) pieces.push_back(TablePiece(*table, 0, table->size));
  return pieces;
}

Task<Status> WarmDisk(Cache& cache, std::vector<Piece> tables) {
  co_await cache.Prefetch(std::move(tables));
  co_return kOk;
}

bool IsLeftToOthers(const Cache& cache, const TableInfo& table) {
  return cache.LeavesToOthers(TablePiece(table, 0, table.size));
}

template <typename Work>
Task<Status> InParallel(Work work) {
  TaskScope scope;
  std::vector<Future<Status>> workers;
  while (workers.size() < kParallelTables) workers.push_back(Start(scope, work()));
  for (const Future<Status>& worker : workers) CO_RETURN_IF_ERROR(co_await worker);
  co_return kOk;
}

// Takes tables from the front of `tables`, which other tasks share, until `stop`.
Task<Status> IndexTables(const Storage& storage, std::span<const OpenTable* const>& tables,
                         const std::atomic<bool>& stop) {
  while (!tables.empty() && !stop) {
    const OpenTable& table = *std::exchange(tables, tables.subspan(1)).front();
    if (table.index() != nullptr) continue;
    Result<HashIndex> index = co_await LoadHashIndex(storage, table.info());
    if (index.Is(ErrorCode::kCorrupt)) {
      spdlog::warn("a table is read without its hash index: {}", index.error());
      index = HashIndex();
    }
    CO_RETURN_IF_ERROR(index);
    table.SetIndex(*std::move(index));
    co_await Yield();
  }
  co_return kOk;
}

Task<Status> IndexAll(const Storage& storage, std::vector<const OpenTable*> tables,
                      const std::atomic<bool>& stop) {
  std::span<const OpenTable* const> left = tables;
  co_return co_await InParallel([&] { return IndexTables(storage, left, stop); });
}

class Warmer {
 public:
  Warmer(Cache& cache, std::span<const TableInfo* const> tables, uint64_t budget_bytes)
      : cache_(cache), tables_(tables), budget_bytes_(budget_bytes) {}

  // Roots and index blocks go to memory, for ranges, long histories, and tables whose hash index is
  // not loaded.
  Task<Status> WarmIndexes() {
    return InParallel([this] { return Work(); });
  }

 private:
  Task<Status> Work() {
    while (next_ < tables_.size() && loaded_bytes_ < budget_bytes_) {
      CO_RETURN_IF_ERROR(co_await WarmTable(*tables_[next_++]));
    }
    co_return kOk;
  }

  Task<Status> WarmTable(const TableInfo& table) {
    CO_ASSIGN_OR_RETURN(const Bytes decoded, co_await cache_.Load(RootPiece(table), Block::Decode));
    const Block root = Block::Of(decoded.view());
    for (size_t entry = 0; entry < root.count(); ++entry) {
      CO_ASSIGN_OR_RETURN(const Bytes block, co_await LoadChild(table, root, entry));
      loaded_bytes_ += block.size();
      // A load may finish without waiting, and this executor has other work.
      co_await Yield();
    }
    co_return kOk;
  }

  Task<Result<Bytes>> LoadChild(const TableInfo& table, Block parent, size_t entry) {
    CO_ASSIGN_OR_RETURN(const Piece child, ChildPiece(table, parent, entry));
    co_return co_await cache_.Load(child, Block::Decode);
  }

  Cache& cache_;
  std::span<const TableInfo* const> tables_;
  uint64_t budget_bytes_;
  size_t next_ = 0;
  uint64_t loaded_bytes_ = 0;
};

}  // namespace

std::vector<Piece> Checkpoint::WholeTables() const { return Whole(NewTables(manifest_.tree, {})); }

void Checkpoint::TellCache() const {
  std::vector<TableKeys> tables;
  if (!manifest_.ranges.empty()) {
    for (const Run& run : manifest_.tree.row_runs) {
      for (const TableInfo& table : run.tables) {
        tables.push_back(TableKeys::Of(table.id, table.first_key, table.last_key));
      }
    }
  }
  storage_.cache->SetRanges(manifest_.ranges, std::move(tables));
  storage_.cache->ExpectTables(WholeTables());
}

// A read asks the newest runs first, and most often to no avail, so they gain the most.
std::vector<const OpenTable*> Checkpoint::TablesToIndex() const {
  std::vector<const OpenTable*> tables;
  uint64_t keys = 0;
  // Entries are only ever scanned.
  for (const Space space : kLoggedSpaces) {
    for (const OpenRun& run : runs(space)) {
      for (const OpenTable& table : run.tables()) {
        const TableInfo& info = table.info();
        if (!HashIndex::Pays(info.rows, info.size)) continue;
        keys += info.rows;
        tables.push_back(&table);
      }
    }
  }
  uint64_t keys_left = storage_.cache->memory().budget_bytes() / 2 / HashIndex::kBytesPerKey;
  if (keys <= keys_left) return tables;
  std::vector<const OpenTable*> fitting;
  for (const OpenTable* table : tables) {
    const TableInfo& info = table->info();
    if (info.rows > keys_left || IsLeftToOthers(*storage_.cache, info)) continue;
    keys_left -= info.rows;
    fitting.push_back(table);
  }
  return fitting;
}

void Checkpoint::InheritHashIndexes(const Checkpoint& previous) const {
  absl::flat_hash_map<ObjectId, const HashIndex*> loaded;
  for (const OpenTable* table : previous.TablesToIndex()) loaded[table->info().id] = table->index();
  for (const OpenTable* table : TablesToIndex()) {
    if (const HashIndex* index = loaded[table->info().id]) table->SetIndex(*index);
  }
  previous.succeeded_ = true;
}

Task<Status> Checkpoint::LoadHashIndexes() const {
  return IndexAll(storage_, TablesToIndex(), succeeded_);
}

Task<> Checkpoint::LoadIndexes() const {
  // After a failure, readers load what they need, and the next pickup tries again.
  if ((co_await LoadHashIndexes()).ok()) {
    std::vector<const TableInfo*> tables;
    for (const OpenRun& run : runs(Space::kRows)) {
      for (const OpenTable& table : run.tables()) {
        if (IsLeftToOthers(*storage_.cache, table.info())) continue;
        if (table.index() == nullptr || table.index()->empty()) tables.push_back(&table.info());
      }
    }
    Warmer warmer(*storage_.cache, tables, kLeastBudgetBytes);
    if (!succeeded_) std::ignore = co_await warmer.WarmIndexes();
  }
  indexed_ = !succeeded_;
}

Task<bool> Checkpoint::Warm(const Checkpoint& previous, Duration leisure,
                            std::function<bool()> pressed) const {
  const auto unless_pressed = [&pressed](Instant end) {
    return [&pressed, end] {
      if (!pressed) return end;
      return pressed() ? kLongAgo : std::min(end, Now() + kPressLookInterval);
    };
  };
  std::vector<const TableInfo*> tables = NewTables(manifest_.tree, previous.manifest_.tree);
  std::erase_if(tables, [this](auto* table) { return IsLeftToOthers(*storage_.cache, *table); });
  uint64_t bytes = 0;
  for (const TableInfo* table : tables) bytes += table->size;
  const Duration spread =
      std::min({leisure, kLongestSpread, kSpreadForAMiB * static_cast<int64_t>(bytes / kMiB)});
  const Instant begin = Now() + (spread > 0s ? Jitter(spread) : 0s);
  // The disk comes first. A read of an index block that is not there yet would hurry the copies.
  const Status on_disk = co_await Within(unless_pressed(Now() + kTimeForDisk),
                                         WarmDisk(*storage_.cache, Whole(tables)));
  if (Now() < unless_pressed(begin)()) co_await SleepUntil(begin);
  InheritHashIndexes(previous);
  const Instant deadline = Now() + kTimeForMemory;
  const absl::flat_hash_set<const TableInfo*> is_new(tables.begin(), tables.end());
  std::vector<const OpenTable*> to_index = TablesToIndex();
  std::erase_if(to_index, [&](const OpenTable* table) { return !is_new.contains(&table->info()); });
  const Status indexed = co_await Within(unless_pressed(deadline),
                                         IndexAll(storage_, std::move(to_index), succeeded_));
  // The budget follows what the cache holds, so warming cannot evict most of it, and an idle node
  // does little.
  Warmer warmer(*storage_.cache, tables,
                std::max<uint64_t>(storage_.cache->memory_bytes() / 4, kLeastBudgetBytes));
  Status in_memory = indexed;
  if (Now() < deadline) in_memory = co_await Within(unless_pressed(deadline), warmer.WarmIndexes());
  co_return on_disk.ok() && !indexed.Is(ErrorCode::kUnavailable) &&
      !in_memory.Is(ErrorCode::kUnavailable);
}

}  // namespace varve
