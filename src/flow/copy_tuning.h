#pragma once

#include "flow/queue_gauge.h"

namespace varve {

// How the cache moves bytes between the store, its peers and its disk, and how long it waits for
// each. Any positive values give right answers, and the simulator draws extreme ones.
//
// Each unit has one node as its home. The home fills the unit from the store, and the other nodes
// copy it from the home. Both go a slice at a time.
struct CopyTuning {
  // ---- The pace of the fills and copies that no reader waits for.
  // The usual pace, which is about what the main job's flushes and compactions write.
  uint64_t bytes_per_second = 24 * kMiB;
  // The pace rises so that the units in the queue would all arrive within this time.
  Duration backlog_time = 5s;
  // The pace while a starting node replays the log, which needs the same link to the store.
  uint64_t replay_bytes_per_second = 3 * kMiB;
  // How long that pace holds after each record that the node asks for.
  Duration replay_yield = 300ms;

  // ---- Copies.
  // With its frame, a slice of this size is one packet where packets are largest.
  uint64_t copy_slice_bytes = 56 * kKiB;
  // A slice that takes longer than this allows, over its peer's quickest, has met a queue.
  QueueTolerance copy_tolerance{.factor = 1.5, .margin = 10ms};
  // Copies at once while slices meet queues.
  size_t least_copies = 2;
  // Copies at once to begin with, and while the pace is what holds them back.
  size_t usual_copies = 4;
  // Copies at once at most, which is enough for the usual pace from peers 35 ms away.
  size_t most_copies = 16;
  // What each slice that met a queue takes off the number of copies.
  double copies_shrink = 0.1;
  // What each other slice adds to it. At a quarter of the above, a fifth of slices meet a queue.
  double copies_growth = 0.025;
  // How far it falls back to the usual, for each slice that had to wait for the pace.
  double copies_decay = 0.005;
  // However long the queues are, one copy runs for each this many bytes that wait to be copied.
  uint64_t backlog_bytes_per_copy = 64 * kMiB;
  // Of other nodes' ranges, a node copies about this many bytes for each that its readers miss.
  uint64_t stray_copy_multiple = 4;
  // A node ignores news of a table if the table, or its own backlog, is larger than this.
  uint64_t announced_bytes = 1 * kGiB;
  // How long a node waits for others that start with it, before it brings its share of the tables.
  Duration stock_after = 1s;
  // How long a replaced table stays on disk: as long as the leader waits for its readers (G2).
  Duration drop_after = 10s;

  // ---- Fills.
  // Larger than a copy's slice, since a store charges for each get.
  uint64_t fill_slice_bytes = 128 * kKiB;
  // Fills that run at once. The rest queue.
  size_t fills_at_once = 8;
  // Fills at once that no reader or peer has asked for.
  size_t background_fills = 4;
  // Fills that may run or queue.
  size_t queued_fills = 4096;
  // A home whose units add up to more than this queues no fills, since readers would wait too long.
  uint64_t queueing_home_bytes = 2 * kGiB;
  // Readers at once that may pass a queue of fills, to get just their own block from the store.
  size_t passing_readers = 2;
  // A home with more than this left to fill is cold, and takes whole units as fast as they come.
  uint64_t cold_home_bytes = 32 * kMiB;
  // How long a cold home delays each slice of a copy, to keep its link for its fills.
  Duration cold_copy_delay = 1s;
  // A home that has had no bytes for this long turns its peers away, to try the store themselves.
  Duration stalled_after = 750ms;
  // The same for a cold home. When all nodes are cold, the store is slow for its peers too.
  Duration cold_stalled_after = 2s;

  // ---- Peers.
  // How long a peer has to answer before the store is asked as well.
  Duration head_start = 150ms;
  // What a head start gains for each MiB of the answer.
  Duration head_start_per_mib = 100ms;
  // How long a peer that missed its head start has only a short one.
  Duration late_for = 2s;
  // How many times shorter that is. It is still enough for a healthy peer that holds the bytes.
  int late_shortening = 8;
  // A peer that owes an answer for this long is pinged, since it may only be waiting for the store.
  Duration ping_after = 40ms;
  // The time between a ping's answer and the next ping.
  Duration ping_spacing = 100ms;
  // A peer that is silent for this long after a ping is nobody's home until it answers again.
  Duration ping_patience = 200ms;
  // The same for a new link, or while this node's links are congested.
  Duration long_ping_patience = 2s;
  // The most that a peer's other answers can put off a ping's deadline.
  Duration ping_extension = 1s;
  // A node with more than this left to fill and copy takes its links to be congested.
  uint64_t congesting_bytes = 1 * kGiB;
  // Answers of this size or more share a link with copies, so that blocks never wait behind them.
  uint64_t bulk_answer_bytes = 128 * kKiB;
  // How long Cache::SparePeerLinks lasts.
  Duration spared_for = 2s;
  // The least that then comes from the store. It is above a slice, as copies slow by themselves.
  uint64_t spared_answer_bytes = 64 * kKiB;
  // How long a peer stays a home after it leaves the roster. A new leader's first ones lack most.
  Duration linger = 5s;
  // How long a starting node goes on finding peers by itself, if no roster comes.
  Duration longest_meeting = 30s;
  // How long a starting node reads the log from the store alone, after a peer was too slow with it.
  Duration record_rest = 5s;

  // ---- The disk.
  // A read that takes longer is a miss, which leaves its request time to go elsewhere.
  Duration disk_read_patience = 500ms;
  // The same for a read on behalf of a peer, which can go to the store itself.
  Duration disk_serve_patience = 250ms;
  // A write that takes longer stops fills and copies. Writes queue, and no reader waits for them.
  Duration disk_write_patience = 5s;
  // How long a disk is left alone after it was late, so that one that is always late delays little.
  Duration disk_rest = 5s;
  // How long a fill or a copy waits for a disk that is behind with its writes, before it is
  // skipped.
  Duration disk_room_patience = 1s;
  // The most that may wait in memory to be written. The simulator's disk has no such queue.
  uint64_t disk_unwritten_bytes = 64 * kMiB;
  // How long a node that starts or stops waits for its disk. The simulator's needs no wait.
  Duration disk_open_patience = 3s;
};

}  // namespace varve
