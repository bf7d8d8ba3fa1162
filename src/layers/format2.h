// Manifests as formats 1 and 2 stored them, and their conversion to today's. Released stores hold
// these bytes, so no struct here may ever change.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/added.h"
#include "layers/manifest.h"

namespace varve::format2 {

struct TimeSpan {
  friend bool operator==(const TimeSpan&, const TimeSpan&) = default;

  Timestamp from, until;
};

struct Reign {
  friend bool operator==(const Reign&, const Reign&) = default;

  uint64_t nonce = 0;
  Timestamp after_ts;
};

struct Pin {
  int64_t id = 0;
  Timestamp ts, steady_expiry;
};

struct AddedState {
  TimeSpan doubtful_dates;
  bool store_full = false;
  std::optional<Timestamp> disputed_since;
  std::vector<TimeSpan> earlier_doubts;
  Timestamp ages_from;
  TimeSpan lost_history;
  std::vector<Reign> reigns;
  std::vector<TimeSpan> made_up;
  Timestamp restored_on;
  Duration clock_lag{}, store_lead{}, moved_in_dispute{};
};

struct ClusterState {
  Added<AddedState> added;
  Duration retention{}, checkpoint_interval{}, lease{};
  Timestamp horizon, token_horizon, closed_blob_ticket, last_step_ts;
  std::vector<Pin> pins;
};

struct ClusterTime {
  Timestamp ts;
  Duration gained{};
};

struct Leadership {
  int64_t epoch_number = 0;
  uint64_t epoch_nonce = 0;
  std::string name, peer_address;
};

struct Cut {
  Slot slot;
  ClusterTime time;
  Leadership leadership;
  ClusterState state;
};

struct RowSample {
  uint64_t key_hash = 0;
  Timestamp ts;
  uint64_t weight = 0;
  Timestamp dead_ts;
};

struct TableInfo {
  ObjectId id;
  uint64_t size = 0, root_size = 0;
  std::string first_key, last_key;
  Timestamp oldest_ts, newest_ts;
  uint64_t rows = 0, deletes = 0, blob_bytes = 0;
  Timestamp newest_small_blob;
  std::vector<RowSample> samples;
  bool due = false;
};

struct Run {
  std::vector<TableInfo> tables;
  bool merging = false;
};

struct BlobInfo {
  ObjectId id;
  uint64_t size = 0, live_bytes = 0;
  bool repacked = false, draining = false;
};

struct Manifest {
  CheckpointRef ref;
  Cut cut;
  Timestamp closed_job_ticket;
  std::vector<Run> row_runs, token_runs;
  std::vector<BlobInfo> blobs;
};

// These check nothing, so that old and new objects pass the same checks afterwards.
varve::ClusterState Upgrade(const ClusterState& old, Timestamp now);
varve::ClusterTime Upgrade(const ClusterTime& old);
varve::Leadership Upgrade(const Leadership& old);
varve::Manifest Upgrade(const Manifest& old);

}  // namespace varve::format2
