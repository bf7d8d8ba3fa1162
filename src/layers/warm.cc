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

struct Pace {
  Duration time;
  size_t parallel_tables;
};

constexpr Pace kPaceToMemory{1s, 8};
// Every node copies the same whole tables at the same moment, over the link that the log needs too.
// So it goes gently, for most of the time that the leader keeps the older checkpoint (G2).
constexpr Pace kPaceToDisk{8s, 2};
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

class Warmer {
 public:
  // The budget follows what the cache holds, so warming cannot evict most of it, and an idle node
  // does little.
  Warmer(Cache& cache, std::span<const TableInfo* const> tables, size_t parallel_tables)
      : cache_(cache),
        tables_(tables),
        parallel_tables_(parallel_tables),
        budget_bytes_(std::max<uint64_t>(cache.memory_bytes() / 4, kLeastBudgetBytes)) {}

  Task<Status> WarmAll() {
    CO_RETURN_IF_ERROR(co_await RunPass(Pass::kIndexes));
    if (cache_.disk_bytes() == 0) co_return kOk;
    co_return co_await RunPass(Pass::kData);
  }

 private:
  enum class Pass : uint8_t {
    // Roots and index blocks. Every read passes through them, even of a key that is elsewhere.
    kIndexes,
    // One data block under each index block. The disk cache fills in larger pieces than that, so
    // this brings whole tables to the disk and little into memory.
    kData,
  };

  Task<Status> RunPass(Pass pass) {
    next_ = 0;
    TaskScope scope;
    std::vector<Future<Status>> workers;
    while (workers.size() < parallel_tables_) workers.push_back(Start(scope, Work(pass)));
    for (const Future<Status>& worker : workers) CO_RETURN_IF_ERROR(co_await worker);
    co_return kOk;
  }

  Task<Status> Work(Pass pass) {
    while (next_ < tables_.size() && loaded_bytes_ < budget_bytes_) {
      CO_RETURN_IF_ERROR(co_await WarmTable(*tables_[next_++], pass));
    }
    co_return kOk;
  }

  Task<Status> WarmTable(const TableInfo& table, Pass pass) {
    CO_ASSIGN_OR_RETURN(const Bytes decoded, co_await cache_.Load(RootPiece(table), Block::Decode));
    const Block root = Block::Of(decoded.view());
    for (size_t entry = 0; entry < root.count(); ++entry) {
      CO_ASSIGN_OR_RETURN(Bytes block, co_await LoadChild(table, root, entry));
      if (pass == Pass::kData) {
        CO_ASSIGN_OR_RETURN(block, co_await LoadChild(table, Block::Of(block.view()), 0));
      }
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
  size_t parallel_tables_;
  uint64_t budget_bytes_;
  size_t next_ = 0;
  uint64_t loaded_bytes_ = 0;
};

}  // namespace

Task<> Checkpoint::Warm(const Checkpoint& previous) const {
  const std::vector<const TableInfo*> tables = NewTables(manifest_.tree, previous.manifest_.tree);
  const Pace pace = storage_.cache->disk_bytes() == 0 ? kPaceToMemory : kPaceToDisk;
  Warmer warmer(*storage_.cache, tables, pace.parallel_tables);
  std::ignore = co_await Within(Now() + pace.time, warmer.WarmAll());
}

}  // namespace varve
