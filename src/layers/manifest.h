#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/epoch.h"
#include "base/optional_fields.h"
#include "base/types.h"
#include "cache/pieces/owned_range.h"
#include "layers/cluster_state.h"
#include "layers/key_span.h"
#include "layers/tree.h"

namespace varve {

// Finds a manifest. A leader that dies may leave one that never commits, hence the nonce.
// A leader keeps one nonce for as long as its chain of deltas is sound.
struct CheckpointRef {
  CheckpointId id;
  uint64_t nonce = 0;

  friend bool operator==(const CheckpointRef&, const CheckpointRef&) = default;
};

struct Leadership {
  Epoch epoch;
  std::string name;  // Empty in epoch 0, which `init` makes and nobody leads.
  std::string peer_address;
};

// The place in the log where an ingest generation ends, and all but the rows as they were there.
struct Cut {
  Slot slot;
  ClusterTime time;
  Leadership leadership;
  ClusterState state;
  OptionalFields optional_fields;
};

// The deltas that make up a checkpoint's tree: those with its nonce, from `first` up to its own id.
struct DeltaChain {
  CheckpointId first;
  // Their bytes, with each small one rounded up.
  uint64_t weight_bytes = 0;
};

// A checkpoint: every row committed up to a cut, less what compaction dropped at or below the cut's
// horizon.
struct Manifest {
  CheckpointRef ref;
  Cut cut;
  // No later checkpoint adds an object that a leader uploaded under a ticket at or before this.
  Timestamp closed_job_ticket;
  Tree tree;
  // If set, the stored manifest has an empty tree.
  std::optional<DeltaChain> chain;
  OptionalFields optional_fields;
  // Empty while every node's disk can hold all the tables. No answer depends on them.
  std::vector<OwnedRange> ranges;
  // From format 4. The last checkpoint that ended a client's PURGE, or zero (C5).
  CheckpointId last_purge;
  // Of every value that has been in a blob. Unset if that is not known from the first row on.
  std::optional<KeyHull> keys_of_large_values;
};

inline constexpr std::string_view kManifestPrefix = "manifests/";
// Apart from the manifests, since a delta outlasts its checkpoint and a manifest must not (L4).
inline constexpr std::string_view kDeltaPrefix = "deltas/";

inline std::string NameUnder(std::string_view prefix, CheckpointRef ref) {
  return fmt::format("{}{:016x}-{:016x}", prefix, ref.id, ref.nonce);
}
inline std::string ManifestName(CheckpointRef ref) { return NameUnder(kManifestPrefix, ref); }
inline std::string DeltaName(CheckpointRef ref) { return NameUnder(kDeltaPrefix, ref); }

}  // namespace varve
