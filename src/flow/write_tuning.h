// The tuning of a write's way from its connection to the leader.
#pragma once

#include "base/types.h"

namespace varve {

// How a connection prepares its writes, and which of them may be refused early.
struct PipelineTuning {
  // The writes that a connection sends within this time show how deep it means its pipeline to be.
  Duration fill_time = 100ms;
  // A pipeline this deep is a bulk load, which its socket will slow, so none of it is refused
  // early.
  size_t bulk_depth = 256;
  // If looking up the keys of a conditional write takes longer, the leader does it instead.
  Duration lookup_patience = 1s;
  // A large value is not uploaded once its write has less than this left of its time.
  Duration upload_and_commit_time = 1500ms;
};

// When a held commit counts as unable to reach the leader in time.
struct LatenessTuning {
  // A commit with this long left is in time whatever the last took, since the queue may have gone.
  Duration most_time_to_judge = 300ms;
  // After a commit has missed its deadline, the next need twice the last one's time, up to this.
  Duration most_time_after_miss = 1s;
  // How long a missed deadline has that effect.
  Duration miss_memory = 1s;
};

// How much a node may have on its way to the leader. See also Tuning::queue_time.
struct WindowTuning {
  // The least time to the leader is taken to rise by one part in this many of the time that passes.
  int distance_creep = 200;
  // Any time to the leader beyond this is taken for a queue.
  Duration most_distance = 250ms;
  // While commits queue, they are let go in batches this far apart.
  Duration pace_step = 5ms;
  // The link window holds this many queue times, so a steady load meets the write window first.
  int link_queues = 3;
  // How many probes a follower sends for each link window that it fills.
  uint64_t probes_per_window = 4;
  // Commands are sent in messages of about this size, so that probes get turns on the link.
  size_t message_bytes = 1 * kMiB;
};

// When a node counts as overloaded, and refuses writes from connections that do not slow down.
struct ShedTuning {
  // Commits are late when they wait for more than this many queue times.
  int late_queues = 3;
  // It is overload when they have been late for this long, and the wait is not shrinking.
  Duration late_span = 4s;
  // It is overload sooner if the wait reaches this, since it would soon reach the deadline.
  Duration longest_delay = 2s;
  // A stall excuses waits as long as itself, less one part in this many of the time since.
  int stall_fade = 10;
  // Overload is over once nothing has had to be refused for this long.
  Duration calm_time = 1s;
};

}  // namespace varve
