#include "sim/run/draw_tuning.h"

#include <algorithm>

namespace varve::sim {
namespace {

void ShakeSessions(Random& random, Tuning& tuning) {
  Shake(random, tuning.patience.second_try, 10ms, 3s);
  Shake(random, tuning.patience.forget_time, 10ms, 5s);
  Shake(random, tuning.patience.least_wait, 1ms, 500ms);
  tuning.patience.least_wait = std::min(tuning.patience.least_wait, tuning.patience.second_try);
  Shake(random, tuning.pipeline.fill_time, 1ms, 1s);
  Shake(random, tuning.pipeline.bulk_depth, 2, 1000);
  Shake(random, tuning.pipeline.lookup_patience, 1ms, 2s);
  Shake(random, tuning.pipeline.upload_and_commit_time, 10ms, 2500ms);
}

void ShakeGate(Random& random, Tuning& tuning) {
  Shake(random, tuning.lateness.most_time_to_judge, 1ms, 2s);
  Shake(random, tuning.lateness.most_time_after_miss, 1ms, 2s);
  Shake(random, tuning.lateness.miss_memory, 1ms, 10s);
  Shake(random, tuning.window.distance_creep, 2, 10'000);
  Shake(random, tuning.window.most_distance, 1ms, 2s);
  Shake(random, tuning.window.pace_step, 100us, 100ms);
  Shake(random, tuning.window.link_queues, 1, 20);
  Shake(random, tuning.window.probes_per_window, 1, 32);
  Shake(random, tuning.window.message_bytes, 1, 64 * kKiB);
  Shake(random, tuning.shedding.late_queues, 1, 20);
  Shake(random, tuning.shedding.late_span, 500ms, 8s);
  Shake(random, tuning.shedding.longest_delay, 500ms, 3s);
  Shake(random, tuning.shedding.stall_fade, 1, 100);
  Shake(random, tuning.shedding.calm_time, 10ms, 2s);
}

void ShakeFollower(Random& random, Tuning& tuning) {
  Shake(random, tuning.probes.idle_interval, 20ms, 400ms);
  Shake(random, tuning.probes.verdict_interval, 2ms, 200ms);
  Shake(random, tuning.probes.verdict_time, 1ms, 1s);
  Shake(random, tuning.probes.late_after, 50ms, 750ms);
  Shake(random, tuning.proofs.overlap_spacing, 10us, 50ms);
  Shake(random, tuning.proofs.open_questions, 8, 64);
  Shake(random, tuning.probes.earliness, 1us, 20ms);
  Shake(random, tuning.probes.most_unanswered, 1, 64);
  Shake(random, tuning.probes.most_uncredited, 1, 64);
  Shake(random, tuning.upstream.silence_limit, 1s, 5s);
  Shake(random, tuning.upstream.longest_redial_pause, 10ms, 400ms);
  Shake(random, tuning.relays.trial_patience, 10ms, 5s);
  Shake(random, tuning.relays.least_patience, 100us, 250ms);
  Shake(random, tuning.relays.most_patience, 1ms, 500ms);
  Shake(random, tuning.relays.backed_up_patience, 10ms, 3s);
}

void ShakeLeader(Random& random, Tuning& tuning) {
  Shake(random, tuning.proofs.spacing_per_follower, 1us, 500us);
  Shake(random, tuning.proofs.most_open, 1, 64);
  Shake(random, tuning.proofs.overlapping_looks, 1, 32);
  Shake(random, tuning.pushes.look_spacing, 10us, 100ms);
  Shake(random, tuning.pushes.backed_up_memory, 1ms, 2s);
  Shake(random, tuning.pushes.narrow_memory, 10ms, 10s);
  Shake(random, tuning.pushes.full_link_overload, 1, 50);
  Shake(random, tuning.pushes.withhold_spacing, 100us, 200ms);
  Shake(random, tuning.pushes.longest_full, 1ms, 1s);
  Shake(random, tuning.pushes.least_piece_bytes, 1, 64 * kKiB);
  Shake(random, tuning.pushes.roster_spacing_per_follower, 100us, 20ms);
  Shake(random, tuning.relays.suspicion, 10ms, 10s);
  Shake(random, tuning.relays.most_pushed_bytes_per_second, 1, 1 * kMiB);
  Shake(random, tuning.relays.least_fan_out, 1, 2);
  Shake(random, tuning.relays.calm_time, 10ms, 10s);
  Shake(random, tuning.relays.longest_narrowing, 10ms, 1min);
  Shake(random, tuning.sequencer.nodes_per_spacing, 1, 8);
  Shake(random, tuning.sequencer.most_spacings, 1, 16);
  Shake(random, tuning.sequencer.longest_pause, 1ms, 1s);
  Shake(random, tuning.sequencer.overlapping_creates, 1, 16);
  Shake(random, tuning.sequencer.overlap_from, 100us, 50ms);
  Shake(random, tuning.budget.least_bytes_per_second, 1 * kMiB, 1 * kGiB);
  Shake(random, tuning.budget.backlog_bytes, 1, 1 * kMiB);
  tuning.budget.inflow_multiple = random.OneOf({0.1, 1.25, 10.0});
}

void ShakePreviews(Random& random, PreviewTuning& tuning) {
  tuning.least_bytes = random.Spread(size_t{1}, 2 * kKiB);
  Shake(random, tuning.patience, 100us, 50ms);
  Shake(random, tuning.read_memory, 10ms, 10s);
  Shake(random, tuning.slice_rows, 1, 4);
}

}  // namespace

Tuning DrawTuning(Random random) {
  Tuning tuning;
  Shake(random, tuning.record_bytes, 50, 16 * kKiB);
  Shake(random, tuning.records_in_flight, 1, 16);
  Shake(random, tuning.record_spacing, 10us, 20ms);
  Shake(random, tuning.generation_bytes, 2 * kKiB, 1 * kMiB);
  tuning.ingest_bytes = tuning.generation_bytes * random.Between(2, 8);
  Shake(random, tuning.hurry_bytes_per_second, 1, 1 * kMiB);
  tuning.compress_from_nodes = random.Chance(0.5) ? 1 : 4;
  Shake(random, tuning.queue_bytes, 1, 1 * kMiB);
  Shake(random, tuning.queue_time, 10us, 50ms);
  Shake(random, tuning.window_spare_bytes, 1, 4 * kKiB);
  Shake(random, tuning.backlog_bytes, 1, 1 * kMiB);
  Shake(random, tuning.fan_out, 1, 3);
  Shake(random, tuning.inline_commit_bytes, 1, 16 * kKiB);
  tuning.reserve_bytes = random.Spread(16 * kKiB, 1 * kMiB);
  Shake(random, tuning.retire_patience, 1ms, 5s);
  tuning.ticket_patience = random.Spread(500ms, 10s);
  return tuning;
}

void ShakeFlowControl(Random random, Tuning& tuning) {
  ShakeSessions(random, tuning);
  ShakeGate(random, tuning);
  ShakeFollower(random, tuning);
  ShakeLeader(random, tuning);
  ShakePreviews(random, tuning.previews);
}

}  // namespace varve::sim
