#include "sim/run/draw_copy_tuning.h"

#include "sim/run/draw_tuning.h"

namespace varve::sim {
namespace {

// A simulated node holds kilobytes where a real one holds gigabytes, so sizes reach far below the
// defaults, which no run would meet.

void DrawCopies(Random& random, CopyTuning& tuning) {
  Shake(random, tuning.bytes_per_second, 4 * kKiB, 1 * kGiB);
  Shake(random, tuning.backlog_time, 10ms, 30s);
  Shake(random, tuning.replay_bytes_per_second, 4 * kKiB, 1 * kGiB);
  Shake(random, tuning.replay_yield, 1ms, 3s);
  Shake(random, tuning.copy_slice_bytes, 128, 16 * kKiB);
  tuning.copy_tolerance.factor *= random.OneOf({0.7, 1.0, 4.0});
  Shake(random, tuning.copy_tolerance.margin, 10us, 100ms);
  Shake(random, tuning.least_copies, 1, 4);
  tuning.usual_copies = tuning.least_copies * random.Between(1, 3);
  tuning.most_copies = tuning.usual_copies * random.Between(1, 4);
  for (double* step : {&tuning.copies_shrink, &tuning.copies_growth, &tuning.copies_decay}) {
    *step *= random.OneOf({1, 10, 150});
  }
  Shake(random, tuning.backlog_bytes_per_copy, 256, 256 * kKiB);
  Shake(random, tuning.announced_bytes, 1, 256 * kKiB);
  Shake(random, tuning.stock_after, 1ms, 5s);
  Shake(random, tuning.drop_after, 1ms, 30s);
}

void DrawFills(Random& random, CopyTuning& tuning) {
  Shake(random, tuning.fill_slice_bytes, 128, 16 * kKiB);
  Shake(random, tuning.fills_at_once, 1, 16);
  Shake(random, tuning.background_fills, 1, 16);
  Shake(random, tuning.queued_fills, 1, 64);
  Shake(random, tuning.queueing_home_bytes, 1, 256 * kKiB);
  Shake(random, tuning.passing_readers, 1, 8);
  Shake(random, tuning.cold_home_bytes, 1, 64 * kKiB);
  Shake(random, tuning.cold_copy_delay, 1ms, 5s);
  Shake(random, tuning.stalled_after, 1ms, 3s);
  Shake(random, tuning.cold_stalled_after, 1ms, 5s);
}

void DrawPeers(Random& random, CopyTuning& tuning) {
  Shake(random, tuning.head_start, 100us, 1s);
  Shake(random, tuning.head_start_per_mib, 1ms, 30s);
  Shake(random, tuning.late_for, 1ms, 30s);
  tuning.late_shortening = random.OneOf({1, tuning.late_shortening, 1000});
  Shake(random, tuning.ping_after, 1ms, 500ms);
  Shake(random, tuning.ping_spacing, 5ms, 500ms);
  Shake(random, tuning.ping_patience, 1ms, 2s);
  Shake(random, tuning.long_ping_patience, 10ms, 5s);
  Shake(random, tuning.ping_extension, 1ms, 3s);
  Shake(random, tuning.congesting_bytes, 1, 64 * kKiB);
  Shake(random, tuning.bulk_answer_bytes, 1, 16 * kKiB);
  Shake(random, tuning.spared_for, 1ms, 10s);
  Shake(random, tuning.spared_answer_bytes, 1, 16 * kKiB);
  Shake(random, tuning.linger, 1ms, 30s);
  Shake(random, tuning.longest_meeting, 1ms, 30s);
  Shake(random, tuning.record_rest, 1ms, 30s);
}

void DrawDisk(Random& random, CopyTuning& tuning) {
  Shake(random, tuning.disk_read_patience, 1ms, 1s);
  Shake(random, tuning.disk_serve_patience, 1ms, 1s);
  Shake(random, tuning.disk_write_patience, 1ms, 10s);
  Shake(random, tuning.disk_rest, 1ms, 10s);
  Shake(random, tuning.disk_room_patience, 1ms, 3s);
}

}  // namespace

void DrawCopyTunings(Random random, Plan& plan) {
  // With so many values, chance alone would never leave all the defaults standing.
  if (random.Chance(0.2)) return;
  const bool alike = random.Chance(0.7);
  for (NodeOptions& node : plan.nodes) {
    if (alike && &node != &plan.nodes.front()) {
      node.copies = plan.nodes.front().copies;
      continue;
    }
    for (const auto draw : {DrawCopies, DrawFills, DrawPeers, DrawDisk}) draw(random, node.copies);
  }
}

}  // namespace varve::sim
