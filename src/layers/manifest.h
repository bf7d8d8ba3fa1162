#pragma once

#include <string>

#include "base/optional_fields.h"
#include "base/types.h"
#include "layers/cluster_state.h"
#include "layers/tree.h"

namespace varve {

// Finds a manifest. A leader that dies may leave one that never commits, hence the nonce.
struct CheckpointRef {
  CheckpointId id;
  uint64_t nonce = 0;

  friend bool operator==(const CheckpointRef&, const CheckpointRef&) = default;
};

// One leader's reign, and the name of its directory in the log.
struct Epoch {
  int64_t number = 0;
  uint64_t nonce = 0;

  friend bool operator==(const Epoch&, const Epoch&) = default;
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

// A checkpoint: every row committed up to a cut, less what compaction dropped at or below the cut's
// horizon.
struct Manifest {
  CheckpointRef ref;
  Cut cut;
  // No later checkpoint adds an object that a leader uploaded under a ticket at or before this.
  Timestamp closed_job_ticket;
  Tree tree;
  OptionalFields optional_fields;
};

inline std::string ManifestName(CheckpointRef ref) {
  return fmt::format("manifests/{:016x}-{:016x}", ref.id, ref.nonce);
}

}  // namespace varve
