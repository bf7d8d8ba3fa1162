// What jobs need of the store's room, and how they are sized to need little. A job's input is
// deleted only after its output is committed, so even one that frees room must first take some.
#pragma once

#include "layers/generation.h"
#include "layers/manifest.h"
#include "table/storage.h"

namespace varve {

enum class Room : uint8_t {
  kAmple,
  // The store has run short before, so a step of compaction must fit in the reserve.
  kScarce,
  // It is refusing writes now, so any garbage is worth a rewrite too.
  kShort,
};

// For room that has not been measured.
inline constexpr uint64_t kAnyBytes = UINT64_MAX;

// The sizes of a tree that decide what its jobs need, in bytes.
struct Extent {
  static Extent Of(const Tree& tree);
  // Roughly what flushing the generation will make of it.
  void Add(const Generation& generation, const StorageTuning& tuning);

  uint64_t stored() const { return row_tables + token_tables + blobs; }

  uint64_t row_tables = 0;
  uint64_t token_tables = 0;
  // The sum of each run's largest table.
  uint64_t largest_tables = 0;
  uint64_t blobs = 0;
  uint64_t largest_blob = 0;
  uint64_t manifest = 0;
};

// The tuning for a job on such a tree. A step of compaction rewrites whole tables, so a small tree
// gets small tables. Steps are sized to write at most `most_bytes`, down to one table of each run.
StorageTuning Scaled(StorageTuning tuning, const Extent& extent, Room room,
                     uint64_t most_bytes = kAnyBytes);

// The size of the blobs of a backup or a restore. In little room, one that is much of the tree
// could never be repacked.
uint64_t ScaledBlobBytes(const StorageTuning& tuning, const Extent& extent);

// Without ample room, the most that one pass moves out of blobs, and that one step writes in all.
uint64_t DrainBytes(const Extent& extent, const StorageTuning& tuning);
uint64_t StepBytes(const Extent& extent, const StorageTuning& tuning);

// An estimate of what compaction could free at this state's horizons.
double GarbageBytes(const Tree& tree, const ClusterState& state);

}  // namespace varve
