// Checkpoint::Warm.
#include <algorithm>
#include <span>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "base/async.h"
#include "layers/checkpoint.h"
#include "table/block.h"

namespace varve {
namespace {

constexpr Duration kWarmTime = 1s;
constexpr size_t kParallelTables = 8;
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

// Loads roots and index blocks. Every read passes through them, even of a key that is elsewhere.
class IndexWarmer {
 public:
  // The budget follows what the cache holds, so warming cannot evict most of it, and an idle node
  // does little.
  IndexWarmer(Cache& cache, std::span<const TableInfo* const> tables)
      : cache_(cache),
        tables_(tables),
        budget_bytes_(std::max<uint64_t>(cache.memory_bytes() / 4, kLeastBudgetBytes)) {}

  Task<Status> WarmAll() {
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
      CO_ASSIGN_OR_RETURN(const Piece index, ChildPiece(table, root, entry));
      loaded_bytes_ += index.size;
      CO_RETURN_IF_ERROR(co_await cache_.Load(index, Block::Decode));
      // A load may finish without waiting, and this executor has other work.
      co_await Yield();
    }
    co_return kOk;
  }

  Cache& cache_;
  std::span<const TableInfo* const> tables_;
  uint64_t budget_bytes_;
  size_t next_ = 0;
  uint64_t loaded_bytes_ = 0;
};

}  // namespace

Task<> Checkpoint::Warm(const Checkpoint& previous) const {
  const std::vector<const TableInfo*> tables = NewTables(manifest_.tree, previous.manifest_.tree);
  IndexWarmer warmer(*storage_.cache, tables);
  std::ignore = co_await Within(Now() + kWarmTime, warmer.WarmAll());
}

}  // namespace varve
