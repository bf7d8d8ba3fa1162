#include "compaction/room.h"

#include <algorithm>

#include "compaction/row_sampler.h"
#include "layers/space_rule.h"

namespace varve {
namespace {

constexpr uint64_t kTablesInSmallTree = 32;
constexpr uint64_t kLeastTableBytes = 512 * kKiB;
constexpr uint64_t kLeastBlobBytes = 1 * kMiB;
constexpr uint64_t kScarceStepsInTree = 16;
// Smaller steps rewrite more, but every store pays for the reserve.
constexpr uint64_t kMostScarceStepBytes = 128 * kMiB;

}  // namespace

Extent Extent::Of(const Tree& tree) {
  Extent extent{.manifest = tree.blobs.size() * sizeof(BlobInfo)};
  for (const Space space : kSpaces) {
    for (const Run& run : tree.runs(space)) {
      (space == Space::kRows ? extent.row_tables : extent.token_tables) += run.bytes();
      uint64_t largest = 0;
      for (const TableInfo& table : run.tables) {
        largest = std::max(largest, table.size);
        extent.manifest += sizeof(TableInfo) + table.first_key.size() + table.last_key.size() +
                           table.samples.size() * sizeof(RowSample);
      }
      extent.largest_tables += largest;
    }
  }
  extent.blobs = tree.blobs.totals().bytes;
  extent.largest_blob = tree.blobs.totals().largest;
  return extent;
}

void Extent::Add(const Generation& generation, const StorageTuning& tuning) {
  const Generation::Sizes& sizes = generation.sizes();
  row_tables += sizes.flushed;
  blobs += sizes.in_blobs;
  largest_blob = std::max(largest_blob, sizes.largest_blob);
  largest_tables += std::min(sizes.flushed, Scaled(tuning, *this, Room::kAmple).table_bytes);
}

StorageTuning Scaled(StorageTuning tuning, const Extent& extent, Room room, uint64_t most_bytes) {
  const auto share = [&](uint64_t parts) {
    return std::max(extent.stored() / parts, kLeastTableBytes);
  };
  tuning.table_bytes = std::min(tuning.table_bytes, share(kTablesInSmallTree));
  if (room != Room::kAmple) {
    tuning.step_bytes =
        std::min({tuning.step_bytes, share(kScarceStepsInTree), kMostScarceStepBytes});
  }
  // The other half is for tokens and moved values.
  const uint64_t fitting = (most_bytes - std::min(most_bytes, extent.largest_tables)) / 2;
  tuning.step_bytes = std::clamp<uint64_t>(fitting, 1, tuning.step_bytes);
  return tuning;
}

uint64_t ScaledBlobBytes(const StorageTuning& tuning, const Extent& extent) {
  return std::max(Scaled(tuning, extent, Room::kAmple).table_bytes, kLeastBlobBytes);
}

uint64_t DrainBytes(const Extent& extent, const StorageTuning& tuning) {
  // Enough for any blob that is half dead, unless it is most of the store.
  const uint64_t one_blob = std::min(extent.largest_blob / 2, extent.stored() / 4);
  return std::min(extent.blobs,
                  std::max(Scaled(tuning, extent, Room::kScarce).step_bytes, one_blob));
}

uint64_t StepBytes(const Extent& extent, const StorageTuning& tuning) {
  const uint64_t step = Scaled(tuning, extent, Room::kScarce).step_bytes;
  // In each run, the table in which the step ends is rewritten whole.
  const uint64_t tables = step + std::min(step, extent.token_tables) + extent.largest_tables;
  return std::min(tables, extent.row_tables + extent.token_tables) + DrainBytes(extent, tuning);
}

double GarbageBytes(const Tree& tree, const ClusterState& state) {
  double bytes = 0;
  for (const Space space : kSpaces) {
    for (const Run& run : tree.runs(space)) {
      for (const TableInfo& table : run.tables) {
        const double dead =
            HasExpired(table, space, state) ? 1 : DeadShare(table, HorizonOf(space, state));
        bytes += dead * static_cast<double>(table.size + table.blob_bytes);
      }
    }
  }
  return bytes;
}

}  // namespace varve
