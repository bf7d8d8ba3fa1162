#include "admin/backup_reserve.h"

#include <algorithm>

#include "compaction/room.h"
#include "store/filler.h"

namespace varve {
namespace {

constexpr uint64_t kLeastReserveBytes = 64 * kKiB;
constexpr uint64_t kManifestsInReserve = 4;
// So a backup that is killed while it draws on the reserve leaves most of it. Each holds an inode.
constexpr uint64_t kPieces = 8;

Task<> Grow(Filler& filler, uint64_t bytes) {
  for (Status added = kOk; added.ok() && filler.bytes() < bytes;) {
    added = co_await filler.Add((bytes + kPieces - 1) / kPieces, Lane::kBulk, Executor::Current());
  }
}

// Not if single objects are far too large for the tree, as releases up to 0.3.0 made them. A step
// would then keep much of the store from the changes, and still might not fit.
bool IsWorthAStepsRoom(const Checkpoint& last, const Extent& extent) {
  uint64_t largest = extent.largest_blob;
  for (const Run& run : last.manifest().tree.row_runs) {
    for (const TableInfo& table : run.tables) largest = std::max(largest, table.size);
  }
  return !last.manifest().cut.state.pins.empty() &&
         largest <= 2 * ScaledBlobBytes(last.storage().tuning, extent);
}

}  // namespace

Task<> KeepReserve(const Checkpoint& last, ReserveFor purpose) {
  Filler filler(*last.storage().store);
  if (const Status listed = co_await filler.List(); !listed.ok()) co_return;
  const Extent extent = Extent::Of(last.manifest().tree);
  const uint64_t roots = kLeastReserveBytes + kManifestsInReserve * extent.manifest;
  if (purpose == ReserveFor::kRootsAndStep && IsWorthAStepsRoom(last, extent)) {
    const uint64_t both = roots + StepBytes(extent, last.storage().tuning);
    co_await Grow(filler, both);
    co_await filler.ShrinkTo(both);
    // Room that is too little for the smallest step is better left to the changes.
    if (filler.bytes() >= roots + extent.largest_tables) co_return;
  }
  // The largest pieces go first.
  while (filler.bytes() > roots + roots / kPieces) co_await filler.Release(0);
  co_await Grow(filler, roots);
}

Task<Status> DrawOnReserve(Store& store, std::function<Task<Status>()> create) {
  Status created = co_await create();
  Filler filler(store);
  if (created.Is(ErrorCode::kFull)) std::ignore = co_await filler.List();
  while (created.Is(ErrorCode::kFull) && filler.bytes() > 0) {
    co_await filler.Release(0);
    created = co_await create();
  }
  co_return created;
}

}  // namespace varve
