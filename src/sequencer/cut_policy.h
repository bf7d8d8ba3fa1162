#pragma once

#include <absl/functional/function_ref.h>

#include "layers/cluster_state.h"

namespace varve {

// Says which batches move the horizons, and which of those also cut ingest for a checkpoint. It
// does no I/O and reads no clock.
class CutPolicy {
 public:
  // How things stand as a batch is sealed.
  struct Sealing {
    Instant at;
    bool has_verdicts = false;
    // Of ingest, as applied: how many generations it has, and the size of the newest, or zero if
    // that holds no row.
    size_t generations = 1;
    uint64_t newest_bytes = 0;
  };

  // A generation of `generation_bytes` is cut early. `state` is the state as sequenced.
  CutPolicy(const ClusterState& state, uint64_t generation_bytes)
      : state_(state), generation_bytes_(generation_bytes) {}

  // A client has asked for a checkpoint, by the command at this timestamp.
  void Ask(Timestamp ts);
  Timestamp asked_ts() const { return asked_ts_; }
  // Call when the state's `store_full` has changed.
  void OnFullnessChanged();
  // A batch that cuts has been confirmed.
  void OnCutApplied() { --in_flight_; }

  // When the horizons are next to move, even if nothing is written.
  Instant due_at() const;
  bool MovesHorizons(const Sealing& sealing) const;
  // Call once they have been moved, to learn whether the batch cuts. `frees_room` says whether a
  // checkpoint would, and is asked only while the store is full.
  bool OnHorizonsMoved(const Sealing& sealing, absl::FunctionRef<bool()> frees_room);

 private:
  bool IsUrgent(const Sealing& sealing) const;

  const ClusterState& state_;
  const uint64_t generation_bytes_;
  Instant moved_at_ = kLongAgo;
  bool wanted_ = false;
  Timestamp asked_ts_;
  size_t in_flight_ = 0;
  int64_t since_full_ = 0;
};

}  // namespace varve
