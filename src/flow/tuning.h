#pragma once

#include "base/types.h"

namespace varve {

// Bounds and pacing of the protocol. Any positive values are safe, and the simulator draws extreme
// ones.
struct Tuning {
  // A batch larger than this is split over several records.
  size_t record_bytes = 1 * kMiB;
  size_t records_in_flight = 4;
  // The least time between two records, unless the first was full. Large clusters multiply it.
  Duration record_spacing = 500us;

  // How long the leader promises to confirm nothing, once this many probes for LATEST reads have
  // come within 20 ms, each from another follower than the last. A write waits up to as long.
  Duration lull = 4ms;
  size_t probes_for_lulls = 20;

  // The leader cuts early when the open generation reaches the first size. It slows writes as all
  // of ingest nears the second, which must be the larger, and holds them there.
  size_t generation_bytes = 256 * kMiB;
  size_t ingest_bytes = 640 * kMiB;
  // While ingest grows faster than this, flushes and compactions use several threads.
  size_t hurry_bytes_per_second = 64 * kMiB;

  // Bounds each queue of writes and of records. One message may always pass.
  size_t queue_bytes = 64 * kMiB;
  // How long a node lets its commits queue on the way to the judge, and how many bytes of them it
  // may send on top of that, which evens out the nodes' shares.
  Duration queue_time = 100ms;
  size_t window_spare_bytes = 32 * kKiB;
  // Recent records that the leader keeps for followers that reconnect.
  size_t backlog_bytes = 32 * kMiB;
  // The most followers that the leader pushes records to. They relay them to the rest.
  size_t fan_out = 15;
  // Whether to spend the leader's time to spare its network, which carries every record to the
  // store and to followers.
  bool compress_records = false;
  // A commit with more inline bytes than this sends its values by way of a blob.
  size_t inline_commit_bytes = 1 * kMiB;

  // The least room that the leader holds in the store for its log, against the store filling.
  size_t reserve_bytes = 4 * kMiB;

  // How long collection waits for a node that still holds an old checkpoint, or an open ticket.
  Duration retire_patience = 10s;
  Duration ticket_patience = 2min;
};

}  // namespace varve
