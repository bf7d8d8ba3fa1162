#include "compaction/blob_plan.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/hooks.h"
#include "table/blob_format.h"

namespace varve {
namespace {

// Dead values are left until they are the first share of the blobs, and then cut to the second. The
// later, the less is copied, but the store must stay within 1.5 times what is live.
constexpr uint64_t kMostDeadPercent = 30;
constexpr uint64_t kDeadPercentAfterDraining = 27;
// A blob that is this dead frees more than it costs to copy. Such blobs need not wait for that,
// once they would free as much as any other pass.
constexpr double kCheapDeadShare = 0.55;
constexpr uint64_t kLeastFreedPercent = kMostDeadPercent - kDeadPercentAfterDraining;
// Draining may rewrite every table, so the dead values must also come to this share of those.
constexpr uint64_t kLeastDeadPercentOfTables = 10;
// A bulk load leaves blobs of a few MiB. Copying those gains little, so far more of them may stay.
constexpr uint64_t kTinyBlobBytes = 1 * kMiB;
constexpr size_t kSmallBlobsForATiny = 20;
// Small blobs pile up until a pass ends. So it moves this many steps' worth of values, but if it
// can, at least this many times the tables that it rewrites.
constexpr uint64_t kStepsInARepack = 4;
constexpr uint64_t kRepackedForTables = 8;
// A step has time to fetch about this many blobs from a distant store.
constexpr uint64_t kBlobsInAStep = 3000;

using Blobs = std::vector<const BlobInfo*>;

double DeadShare(const BlobInfo* blob) {
  return static_cast<double>(DeadBytes(*blob)) / static_cast<double>(blob->size);
}

void ChooseEmptiest(Blobs candidates, const Tree& tree, const StorageTuning& tuning,
                    Blobs& chosen) {
  uint64_t dead = 0;
  uint64_t cheap = 0;
  for (const BlobInfo* blob : candidates) {
    dead += DeadBytes(*blob);
    if (DeadShare(blob) >= kCheapDeadShare) cheap += DeadBytes(*blob);
  }
  uint64_t stored = tree.blobs.totals().bytes;
  uint64_t tables = 0;
  uint64_t pointing = 0;
  for (const Run& run : tree.row_runs) {
    tables += run.bytes();
    for (const TableInfo& table : run.tables) pointing += table.blob_bytes > 0 ? table.size : 0;
  }
  const auto exceeds = [&](uint64_t bytes, uint64_t percent) {
    return 100 * bytes > std::max(percent * stored, kLeastDeadPercentOfTables * tables);
  };
  if (!exceeds(dead, kMostDeadPercent) && !exceeds(cheap, kLeastFreedPercent)) return;

  std::ranges::sort(candidates, std::greater(), DeadShare);
  uint64_t moved = 0;
  for (const BlobInfo* blob : candidates) {
    if (moved >= std::max(kStepsInARepack * tuning.step_bytes, kRepackedForTables * pointing))
      break;
    moved += blob->live_bytes;
    if (100 * dead <= kDeadPercentAfterDraining * stored && DeadShare(blob) < kCheapDeadShare) {
      break;
    }
    chosen.push_back(blob);
    dead -= DeadBytes(*blob);
    stored -= DeadBytes(*blob);
  }
}

// The tables that repacking small blobs would rewrite, by the oldest blob that it takes.
class DueTables {
 public:
  explicit DueTables(const Tree& tree) {
    for (const Run& run : tree.row_runs) {
      for (const TableInfo& table : run.tables) {
        if (table.blob_bytes > 0) bytes_[table.newest_small_blob] += table.size;
      }
    }
    uint64_t sum = 0;
    for (auto& [ticket, bytes] : bytes_ | std::views::reverse) bytes = sum += bytes;
  }

  uint64_t BytesFor(const BlobInfo* oldest) const {
    const auto first = bytes_.lower_bound(oldest->id.ticket);
    return first == bytes_.end() ? 0 : first->second;
  }

 private:
  std::map<Timestamp, uint64_t> bytes_;  // Of those whose newest small blob is this or later.
};

// Keeps only the newest candidates, whose pointers are still in the small tables of young runs.
// One older blob may cost a rewrite of every table of pointers, which grows with the data.
void KeepWhatFewTablesPointTo(Blobs& candidates, size_t wanted, const DueTables& due,
                              const StorageTuning& tuning) {
  auto oldest = candidates.end();
  uint64_t values = 0;
  for (; wanted > 0 && values < kStepsInARepack * tuning.step_bytes; --wanted) {
    values += (*--oldest)->live_bytes;
  }
  const uint64_t tables = std::max(due.BytesFor(*oldest), values / kRepackedForTables);
  std::erase_if(candidates, [&](const BlobInfo* blob) { return due.BytesFor(blob) > tables; });
}

bool MayBeRepacked(const BlobInfo& blob, uint64_t under_size, const StorageTuning& tuning) {
  return !blob.repacked && blob.size < under_size && IsSmallBlob(blob.size, tuning);
}

// If over `most` blobs are under `size`, chooses enough to leave three quarters of that, or a
// pass's worth. Those with the least to copy go first. The young count as larger, since a value
// that dies in a blob of its own is never copied.
bool ChooseCheapestUnder(uint64_t size, size_t most, Blobs candidates, const Tree& tree,
                         const StorageTuning& tuning, Blobs& chosen) {
  std::erase_if(candidates,
                [&](const BlobInfo* blob) { return !MayBeRepacked(*blob, size, tuning); });
  if (candidates.size() <= most) return false;
  const size_t wanted = candidates.size() - (most * 3 / 4);
  const DueTables due(tree);
  KeepWhatFewTablesPointTo(candidates, wanted, due, tuning);
  std::vector<std::pair<double, const BlobInfo*>> by_cost;
  by_cost.reserve(candidates.size());
  for (const BlobInfo* blob : candidates) {
    const auto age = static_cast<double>(candidates.size() - by_cost.size());
    by_cost.emplace_back(static_cast<double>(blob->live_bytes) / age, blob);
  }
  std::ranges::sort(by_cost, [](const auto& a, const auto& b) {
    return std::tie(a.first, a.second->id) < std::tie(b.first, b.second->id);
  });
  uint64_t values = 0;
  uint64_t tables = 0;
  for (size_t taken = 0; const auto& [cost, blob] : by_cost) {
    const bool enough = taken++ >= wanted || values >= kStepsInARepack * tuning.step_bytes;
    // Where a merge has taken young pointers into large tables, one pass deals with them all.
    if (enough && values >= kRepackedForTables * tables) break;
    values += blob->live_bytes;
    tables = std::max(tables, due.BytesFor(blob));
    chosen.push_back(blob);
  }
  return true;
}

void ChooseCheapestSmall(const Blobs& candidates, const Tree& tree, const StorageTuning& tuning,
                         Blobs& chosen) {
  const size_t most = tuning.small_blobs;
  if (ChooseCheapestUnder(kTinyBlobBytes, most, candidates, tree, tuning, chosen)) return;
  ChooseCheapestUnder(UINT64_MAX, kSmallBlobsForATiny * most, candidates, tree, tuning, chosen);
}

}  // namespace

uint64_t DeadBytes(const BlobInfo& blob) {
  return blob.size - std::min(blob.size, blob.live_bytes + kBlobHeaderBytes);
}

std::vector<ObjectId> BlobsToDrain(const Tree& tree, const ClusterState& state,
                                   const StorageTuning& tuning, Room room, uint64_t most_bytes) {
  Blobs candidates;
  for (const BlobInfo& blob : tree.blobs) {
    if (!blob.draining && blob.id.ticket <= state.closed_blob_ticket) {
      candidates.push_back(&blob);
    }
  }
  Blobs chosen;
  if (room == Room::kShort) {
    std::ranges::copy_if(candidates, std::back_inserter(chosen),
                         [](const BlobInfo* blob) { return DeadBytes(*blob) > 0; });
    std::ranges::sort(chosen, std::greater(), DeadShare);
  } else {
    ChooseEmptiest(candidates, tree, tuning, chosen);
    ChooseCheapestSmall(candidates, tree, tuning, chosen);
  }
  const uint64_t most = room == Room::kAmple ? kAnyBytes : DrainBytes(Extent::Of(tree), tuning);
  uint64_t moved = 0;
  std::vector<ObjectId> fitting;
  for (const BlobInfo* blob : chosen) {
    if (moved + blob->live_bytes > std::min(most, fitting.empty() ? most_bytes : most_bytes / 2))
      continue;
    moved += blob->live_bytes;
    fitting.push_back(blob->id);
  }
  return fitting;
}

bool HasBlobTooLargeToDrain(const Manifest& manifest, const StorageTuning& tuning) {
  return BlobsToDrain(manifest.tree, manifest.cut.state, tuning, Room::kScarce).empty() &&
         !BlobsToDrain(manifest.tree, manifest.cut.state, tuning, Room::kAmple).empty();
}

bool StopDrainingIfTooMuch(const StorageTuning& tuning, uint64_t most_bytes, Tree& tree) {
  const uint64_t most = std::min(most_bytes, DrainBytes(Extent::Of(tree), tuning));
  if (tree.blobs.totals().draining_live_bytes <= most) return false;
  tree.blobs = tree.blobs.WithNoneDraining();
  return true;
}

void StartDraining(const std::vector<ObjectId>& blobs, const StorageTuning& tuning, Tree& tree) {
  if (blobs.empty()) return;
  REACHED("blob.drain_started");
  tree.blobs = tree.blobs.WithDraining(blobs);
  const std::vector<BlobInfo> draining = tree.blobs.Draining();
  const Timestamp oldest = draining.front().id.ticket;
  const bool any_large = std::ranges::any_of(
      draining, [&](const BlobInfo& blob) { return !IsSmallBlob(blob.size, tuning); });
  for (Run& run : tree.row_runs) {
    for (TableInfo& table : run.tables) {
      table.due |= table.blob_bytes > 0 && (any_large || table.newest_small_blob >= oldest);
    }
  }
}

uint64_t BytesOfSurplusBlobs(const Tree& tree, const StorageTuning& tuning) {
  uint64_t count = 0;
  uint64_t bytes = 0;
  for (const BlobInfo& blob : tree.blobs) {
    if (blob.draining || !MayBeRepacked(blob, kTinyBlobBytes, tuning)) continue;
    ++count;
    bytes += blob.live_bytes;
  }
  return count > tuning.small_blobs ? bytes / count * (count - tuning.small_blobs) : 0;
}

double MovingShare(const Run& run, const std::vector<BlobInfo>& draining,
                   const StorageTuning& tuning) {
  uint64_t moving = 0;
  for (const BlobInfo& blob : draining) {
    moving += std::max<uint64_t>(blob.live_bytes, tuning.step_bytes / kBlobsInAStep);
  }
  uint64_t pointed = 0;
  for (const TableInfo& table : run.tables) pointed += table.due ? table.blob_bytes : 0;
  return moving < pointed ? static_cast<double>(moving) / static_cast<double>(pointed) : 1;
}

}  // namespace varve
