// Which blobs to empty (B3). They are marked as draining, and the tables that may point to them as
// due. Rewriting those tables then moves the values.
#pragma once

#include <algorithm>
#include <vector>

#include "compaction/room.h"
#include "layers/manifest.h"
#include "table/storage.h"

namespace varve {

// A table notes the newest blob below this size that it points to. Later leaders rely on that, so
// it is part of the format, and no tuning makes a larger blob small.
inline constexpr uint64_t kNotedBlobBytes = 8 * kMiB;

inline bool IsSmallBlob(uint64_t size, const StorageTuning& tuning) {
  return size < std::min<uint64_t>(tuning.blob_bytes / 4, kNotedBlobBytes);
}

// The bytes of the values that no row points to.
uint64_t DeadBytes(const BlobInfo& blob);

// The emptiest blobs, if dead values are a large share of all blobs, and the small ones that are
// cheapest to repack, if those are too many. Only blobs whose ticket is closed are chosen (B2), and
// none twice. A pass frees little before it ends, so without ample room it is kept to DrainBytes,
// and to half of `most_bytes` or one blob that fits in them.
std::vector<ObjectId> BlobsToDrain(const Tree& tree, const ClusterState& state,
                                   const StorageTuning& tuning, Room room,
                                   uint64_t most_bytes = kAnyBytes);

// Whether a blob is worth draining, but only with ample room.
bool HasBlobTooLargeToDrain(const Manifest& manifest, const StorageTuning& tuning);

// Gives up a pass that has more left to move than DrainBytes or `most_bytes`. Says whether it did.
bool StopDrainingIfTooMuch(const StorageTuning& tuning, uint64_t most_bytes, Tree& tree);

// Marks these blobs, and the tables that may point to any draining blob.
void StartDraining(const std::vector<ObjectId>& blobs, const StorageTuning& tuning, Tree& tree);

// What is live in the tiny blobs that are over their limit, and not yet draining.
uint64_t BytesOfSurplusBlobs(const Tree& tree, const StorageTuning& tuning);

// The most that is to move of the values that a run's due tables point to, as a share of their
// bytes. A small value counts as more, since it takes a request of its own.
double MovingShare(const Run& run, const std::vector<BlobInfo>& draining,
                   const StorageTuning& tuning);

}  // namespace varve
