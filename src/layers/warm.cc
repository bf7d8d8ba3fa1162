// What a checkpoint tells the cache.
#include <algorithm>
#include <span>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "base/async.h"
#include "layers/checkpoint.h"
#include "table/block.h"

namespace varve {
namespace {

constexpr size_t kParallelTables = 8;
constexpr Duration kTimeForMemory = 1s;
// Ingest grows meanwhile. And a pickup may wait for the one before it, so two must fit in the time
// that the leader keeps the older checkpoint (G2).
constexpr Duration kTimeForDisk = 3s;
constexpr uint64_t kLeastBudgetBytes = 4 * kMiB;

// Newest first, since reads look there first.
std::vector<const TableInfo*> NewTables(const Tree& tree, const Tree& previous) {
  std::vector<const TableInfo*> tables;
  for (const Space space : {Space::kRows, Space::kTokens}) {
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

class Warmer {
 public:
  // The budget follows what the cache holds, so warming cannot evict most of it, and an idle node
  // does little.
  Warmer(Cache& cache, std::span<const TableInfo* const> tables)
      : cache_(cache),
        tables_(tables),
        budget_bytes_(std::max<uint64_t>(cache.memory_bytes() / 4, kLeastBudgetBytes)) {}

  // Roots and index blocks go to memory, since every read passes through them, even of a key that
  // is elsewhere.
  Task<Status> WarmIndexes() {
    TaskScope scope;
    std::vector<Future<Status>> workers;
    while (workers.size() < kParallelTables) workers.push_back(Start(scope, Work()));
    for (const Future<Status>& worker : workers) CO_RETURN_IF_ERROR(co_await worker);
    co_return kOk;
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

Task<> Checkpoint::Warm(const Checkpoint& previous) const {
  const std::vector<const TableInfo*> tables = NewTables(manifest_.tree, previous.manifest_.tree);
  // The disk comes first. A read of an index block that is not there yet would hurry the copies.
  std::ignore = co_await Within(Now() + kTimeForDisk, WarmDisk(*storage_.cache, Whole(tables)));
  Warmer warmer(*storage_.cache, tables);
  std::ignore = co_await Within(Now() + kTimeForMemory, warmer.WarmIndexes());
}

}  // namespace varve
