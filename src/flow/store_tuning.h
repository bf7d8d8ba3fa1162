#pragma once

#include <algorithm>
#include <utility>

#include "flow/hedge_timer.h"
#include "flow/queue_gauge.h"

namespace varve {

// The bounds of one class of requests, which has connections of its own.
struct ChannelTuning {
  // Requests at the store at once.
  size_t concurrency = 0;
  // If set, the concurrency falls as low as this while requests queue at the store.
  std::optional<size_t> least_concurrency;
  // How often a request is tried.
  int attempts = 0;
};

// How hard a node presses an S3 store. The S3 back end does not run in the simulator, so nothing
// varies these, and only the defaults are tested.
struct StoreTuning {
  // The same, narrowed so that all requests, each with a second copy, and the idle connections that
  // they leave fit in `descriptors` and kSpareDescriptors more.
  StoreTuning FittedTo(size_t descriptors) const {
    constexpr size_t kLeast = 8;
    StoreTuning fit = *this;
    fit.piece_threads = std::clamp<size_t>(descriptors / pieces.concurrency, 1, piece_threads);
    // With how many channels each class has.
    const std::initializer_list<std::pair<ChannelTuning*, size_t>> classes = {
        {&fit.log, 2},          {&fit.client, 1},  {&fit.pieces, fit.piece_threads},
        {&fit.large_pieces, 1}, {&fit.uploads, 1}, {&fit.bulk_uploads, 1},
        {&fit.bulk, 1}};
    const auto extra = [](const ChannelTuning* of) {
      return of->concurrency - std::min(of->concurrency, +kLeast);
    };
    size_t requests = 0;
    size_t extras = 0;
    for (const auto& [bounds, channels] : classes) {
      requests += channels * bounds->concurrency;
      extras += channels * extra(bounds);
    }
    const size_t room = (descriptors + kSpareDescriptors) / 2;
    if (requests <= room || extras == 0) return fit;
    const size_t kept = extras - std::min(extras, requests - room);
    for (const auto& [bounds, channels] : classes) {
      bounds->concurrency -= extra(bounds) - extra(bounds) * kept / extras;
    }
    return fit;
  }
  // A node keeps this many from its clients for the store's requests, whatever its limit.
  static constexpr size_t kSpareDescriptors = 96;

  // ---- The classes of requests.
  // The log's, and apart from those its looks, of which fresh reads take up to 50 (ProofTuning).
  ChannelTuning log{.concurrency = 82, .attempts = 4};
  // Lists, and gets of whole objects, that a client waits for.
  ChannelTuning client{.concurrency = 128, .attempts = 5};
  // Gets of a small part of an object, that a client waits for. This is for each of their threads.
  ChannelTuning pieces{.concurrency = 128, .least_concurrency = 8, .attempts = 5};
  size_t piece_threads = 4;
  // The concurrency at which one of those threads shares its work with the next.
  size_t wide_window = 32;
  // Gets of a large part. If every node sent dozens, the log would queue behind seconds of them.
  ChannelTuning large_pieces{.concurrency = 32, .least_concurrency = 2, .attempts = 5};
  // Creates of blobs that a client waits for.
  ChannelTuning uploads{.concurrency = 16, .attempts = 5};
  // The creates of flushes and compactions, which are paced, and so keep their places for long.
  ChannelTuning bulk_uploads{.concurrency = 8, .attempts = 7};
  // Their other requests.
  ChannelTuning bulk{.concurrency = 64, .least_concurrency = 8, .attempts = 7};
  // The least size of a large part.
  uint64_t large_piece_bytes = 512 * kKiB;
  // A larger body, but for the log's, is hashed on one of these threads before it is sent.
  size_t hashed_apart_bytes = 512 * kKiB;
  size_t hashing_threads = 4;

  // ---- Concurrency.
  // A first byte that takes longer than this allows, over the least mean, has met a queue.
  QueueTolerance first_byte_tolerance{.factor = 2, .margin = 40ms};
  // A delay that keeps the concurrency at its least for this long is taken for distance.
  Duration slower_for_good = 5s;
  // What each answer that met a queue takes off the concurrency.
  double window_shrink = 0.5;
  // What each other answer adds to it, while requests are waiting.
  double window_growth = 0.25;
  // What each throttled request takes off, so that the concurrency settles where one in six is.
  double throttle_cost = 1.5;
  // A store that has throttled for `slower_for_good`, and even requests that come one at a time,
  // may do so at any rate. Each of those multiplies that cost by this, down to the least.
  double throttle_discount = 0.9;
  double least_throttle_cost = 0.3;
  // The discount ends when nothing has been throttled for this long.
  Duration throttle_memory = 2s;
  // Once the oldest get of a small part has waited this long, the newest goes first. That gives up
  // on the old ones, so it is only for a line that could not be served in order and in time.
  Duration jammed_after = 2500ms;
  // One that has waited this long outlasted every reader's deadline, and has its turn back.
  Duration outlasts_readers = 4s;

  // ---- Second tries.
  // When a slow request is sent again.
  HedgeTuning hedge;
  // A larger body is never hedged. Its time is bandwidth, which a second copy would only share.
  size_t hedged_bytes = 2 * kMiB;
  // No attempt begins after a request has been failing for this long.
  Duration longest_retrying = 20s;
  // An address that answers no request for this long is left for the host's next one.
  Duration silence = 1s;

  // ---- Background uploads, which slow down while the log's creates meet a queue.
  // How often their rate is reviewed.
  Duration review_period = 50ms;
  // How long the quickest create is remembered.
  QueueMemory memory{.span = 60s};
  // A create that takes longer than this allows, over the quickest, has met a queue.
  QueueTolerance create_tolerance{.factor = 2, .margin = 30ms};
  // The least that is allowed when writers are about to wait for uploads. It protects the lease.
  Duration urgent_create_time = 100ms;
  // A create is also allowed the time to send its bytes at this rate.
  double create_bytes_per_second = 20 * kMiB;
  // What the rate is multiplied by after a period with a queue.
  double upload_decrease = 0.7;
  // What it is multiplied by after a period with none.
  double upload_increase = 1.05;
  // Flushes must keep up with the log, so uploads always get this on top of twice the log's rate.
  double least_upload_bytes_per_second = 4 * kMiB;
  // An upload sends a millisecond's worth in a turn, but at least this, so as not to waste packets.
  double least_turn_bytes = 56 * kKiB;
  // The same for a directory, where each turn costs the disk a request and a core an interrupt.
  double least_disk_turn_bytes = 256 * kKiB;
  // The most that it sends in a turn.
  double most_turn_bytes = 1 * kMiB;
  // Timers are about this late, so turns may make up for that much time.
  Duration turn_slack = 2ms;
  // A compaction's pause between turns while a flush waits. A store waits far longer for a body.
  Duration give_way = 100ms;
};

}  // namespace varve
