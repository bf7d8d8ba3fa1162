#pragma once

#include "base/types.h"
#include "flow/link_tuning.h"
#include "flow/write_tuning.h"

namespace varve {

// How long the reads of one connection wait, when those before them have waited in vain.
struct PatienceTuning {
  // What is left for the next read after one has timed out, since the trouble may be one key's.
  Duration second_try = 1s;
  // Failed waits are forgotten after this, so that an endless pipeline notices a recovery.
  Duration forget_time = 1s;
  // A shorter wait is not worth beginning, and does not count if it fails.
  Duration least_wait = 100ms;
};

// How the leader paces its records and its commits. See also Tuning::record_spacing.
struct SequencerTuning {
  // Each record costs every node a wake-up, so beyond this many the spacing grows with them.
  int64_t nodes_per_spacing = 8;
  // The most that it is multiplied by.
  int64_t most_spacings = 8;
  // Records that are not full are spread out, so that about this many creates overlap.
  int64_t overlapping_creates = 4;
  // But creates that are quicker than this do not overlap, and slower ones start no closer
  // together. A node's process sets it for an S3 store. Each record costs that five or six
  // requests, and closer records would each wait for more slow ones before them. See
  // journal/cheapest-commit.md.
  Duration overlap_from{};
  // The longest that commits pause while ingest is nearly full. It is well within their deadline.
  Duration longest_pause = 250ms;
  // While a durable panel confirms batches, records that are not full are this far apart. One goes
  // sooner if the seats have left a batch unconfirmed for the second time (H3).
  Duration record_interval = 100ms;
  Duration seat_patience = 20ms;
  // The panel is given no batch while more than this is in no confirmed record.
  size_t unrecorded_bytes = 64 * kMiB;
};

// The claims on the budget for background work.
struct BudgetTuning {
  // Flushes claim this many times the rate at which clients write, and at least the second. Rows
  // that compress by a third then flush in good time.
  double inflow_multiple = 1.25;
  size_t least_bytes_per_second = 16 * kMiB;
  // A chore with any backlog claims this share of that, and as much again each time that its
  // backlog doubles beyond about the second.
  double claim_step = 0.4;
  size_t backlog_bytes = 256 * kMiB;
};

// Bounds and pacing of the protocol. A bad value may cost time, but never a right answer. The
// simulator varies them all, over the ranges in sim/run/draw_tuning.cc.
struct Tuning {
  // A batch larger than this is split over several records. With 1 MiB, 100,000 writes a second
  // queue for the records in flight on a store 30 ms away. See journal/heavy-writes.md.
  size_t record_bytes = 4 * kMiB;
  // So many creates may be under way, and as many more records waiting for their looks.
  size_t records_in_flight = 16;
  // The least time between two records, unless the first was full. Large clusters multiply it.
  Duration record_spacing = 500us;

  // The leader cuts early when the open generation reaches the first size. It slows writes as all
  // of ingest nears the second, which must be the larger, and holds them there.
  size_t generation_bytes = 256 * kMiB;
  size_t ingest_bytes = 896 * kMiB;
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
  // Records are compressed in a cluster of this many nodes. That spares a network at any size, and
  // the leader's time once it would encrypt several copies. A node's process sets it. The default
  // is for tests, whose rows would shrink to nothing. See journal/a-writes-wait.md.
  int64_t compress_from_nodes = INT64_MAX;
  // A commit with more inline bytes than this sends its values by way of a blob.
  size_t inline_commit_bytes = 1 * kMiB;

  // The least room that the leader holds in the store for its log, against the store filling.
  size_t reserve_bytes = 4 * kMiB;

  // How long collection waits for a node that still holds an old checkpoint, or an open ticket.
  Duration retire_patience = 10s;
  Duration ticket_patience = 2min;

  PatienceTuning patience;
  PipelineTuning pipeline;
  LatenessTuning lateness;
  WindowTuning window;
  ShedTuning shedding;
  ProbeTuning probes;
  ProofTuning proofs;
  UpstreamTuning upstream;
  PushTuning pushes;
  PreviewTuning previews;
  RelayTuning relays;
  SequencerTuning sequencer;
  BudgetTuning budget;
};

}  // namespace varve
