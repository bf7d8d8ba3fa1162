#include "sim/run/plan.h"

#include "base/limits.h"
#include "base/quantities.h"
#include "layers/panel.h"
#include "sim/run/draw_copy_tuning.h"
#include "sim/run/draw_tuning.h"

namespace varve::sim {
namespace {

StorageTuning DrawStorageTuning(Random random) {
  StorageTuning tuning;
  Shake(random, tuning.block_bytes, 1, 4 * kKiB);
  Shake(random, tuning.table_bytes, 500, 64 * kKiB);
  Shake(random, tuning.large_value_bytes, 1, 4 * kKiB);
  Shake(random, tuning.blob_bytes, 1, 64 * kKiB);
  Shake(random, tuning.small_blobs, 1, 50);
  Shake(random, tuning.runs, 1, 16);
  Shake(random, tuning.step_bytes, 1, 64 * kKiB);
  Shake(random, tuning.page_bytes, 1, 64 * kKiB);
  Shake(random, tuning.page_steps, 1, 1000);
  Shake(random, tuning.skip_rows, 1, 4);
  Shake(random, tuning.manifest_bytes, 1, 1000);
  Shake(random, tuning.listed_objects, 10, 100);
  return tuning;
}

ClockError DrawClockError(Random& random) {
  constexpr int64_t kMostDriftPpm = 10'000;
  const auto any_drift = static_cast<int64_t>(random.Below(2 * kMostDriftPpm)) - kMostDriftPpm;
  const Duration offset = random.Chance(0.2) ? random.Spread(1ms, 2h) : 0s;
  return {random.OneOf<int64_t>({0, -kMostDriftPpm, kMostDriftPpm, any_drift}),
          offset * random.OneOf({-1, 1})};
}

std::vector<NodeOptions> DrawNodes(Random random, size_t count) {
  const bool alike = random.Chance(0.7);
  std::vector<NodeOptions> nodes(count);
  for (NodeOptions& node : nodes) {
    if (alike && &node != &nodes.front()) {
      node = nodes.front();
    } else {
      node.tuning = DrawTuning(random.Split());
      node.storage = DrawStorageTuning(random.Split());
      Shake(random, node.cache_bytes, 1, 1 * kMiB);
      if (random.Chance(0.6)) node.disk_bytes = random.OneOf({4 * kKiB, 32 * kKiB, 256 * kKiB});
      Shake(random, node.disk_unit_bytes, 256, 16 * kKiB);
      // With so little, large reads take turns, and the rare huge one is refused.
      if (random.Chance(0.5)) node.buffer_bytes = 1 * kMiB;
    }
    node.may_lead = &node == &nodes.front() || random.Chance(0.9);
    node.separate_threads = random.Chance(0.8);
    node.clock = DrawClockError(random);
    node.host_clock = random.Chance(0.5);
    node.trust_clock = false;
    node.watches_store = true;
    node.zone = random.OneOf({"", "a", "b", "c"});
  }
  // Caches are shared only within a zone.
  if (random.Chance(0.6)) {
    for (NodeOptions& node : nodes) node.zone = nodes.front().zone;
  }
  return nodes;
}

// Narrow links make an overload of few writes, which keeps it cheap.
void AddOverload(Random& random, Plan& plan) {
  // A node sheds only after seconds of queueing.
  plan.duration = random.Between(6s, 10s);
  plan.think = 2 * plan.duration / random.Spread(5, 20);
  plan.fault_gap = 2 * plan.duration / random.Spread(2, 12);

  const size_t writers = random.Between(2, 5);
  const uint64_t writes_per_second = random.Between(30, 60);
  const uint64_t carried = writes_per_second * Overload::kMeanValueBytes / random.Between(2, 5);
  const bool inward = random.Chance(0.5);
  const bool steady = random.Chance(0.5);
  plan.overload = {.writers = writers,
                   .write_gap = Duration(1s) * writers * (steady ? 3 : 1) / writes_per_second,
                   .fixed_depth = steady ? 3 * writes_per_second / 2 : 0,
                   .bytes_in_per_second = carried * (inward ? 1 : 100),
                   .bytes_out_per_second = carried * (inward ? 100 : plan.nodes.size() - 1)};
  for (NodeOptions& node : plan.nodes) {
    // The values must cross the links, and wait rather than find a queue full.
    node.storage.large_value_bytes = StorageTuning{}.large_value_bytes;
    node.tuning.queue_bytes = std::max(node.tuning.queue_bytes, 256 * kKiB);
    node.tuning.window_spare_bytes = random.Spread(100, 8 * kKiB);
    // Or compacting them would outlast the time allowed for recovery.
    node.storage.step_bytes = std::max(node.storage.step_bytes, 16 * kKiB);
  }
}

}  // namespace

Duration DrawSetting(Random& random, const Plan& plan, const SettingSpec& spec) {
  // Long runs are there for what expires slowly, and would spend their time on heartbeats.
  const Duration least = std::max(spec.least, plan.duration / 150);
  if (spec.field == &Settings::lease) {
    return random.Spread(std::max(least, 12 * plan.store.most_latency), 3s);
  }
  return random.Spread(least, spec.field == &Settings::retention ? 30s : 10s);
}

Plan DrawPlan(Random& random, size_t nodes) {
  Plan plan;
  const bool long_run = nodes == 0 && random.Chance(0.04);
  plan.duration = long_run ? kTokenLifetime + random.Between(0s, 75s) : random.Spread(2s, 25s);
  const size_t count = nodes > 0 ? nodes : random.OneOf({1, 2, 2, 3, 3, 3, 4, 5, 6, 7});
  plan.nodes = DrawNodes(random.Split(), count);

  plan.store.most_latency = random.Spread(500us, 60ms);
  plan.store.least_latency = plan.store.most_latency / random.OneOf({2, 10, 100});
  plan.store.fault_rate = random.OneOf({0.0, 0.0, 0.002, 0.02});
  plan.store.longest_hold = random.Spread(10ms, 10s);
  plan.network.most_latency = random.Spread(100us, 10ms);
  plan.network.socket_bytes = random.Spread(100, 256 * kKiB);
  for (const SettingSpec& spec : kSettingSpecs) {
    plan.settings.*spec.field = DrawSetting(random, plan, spec);
  }

  plan.clients = std::max(random.Between(2, 8), plan.nodes.size() / 4);
  plan.think = 2 * plan.duration / random.Spread(10, 80);
  plan.keys = random.Spread(1, 100);
  plan.most_value_bytes = random.Spread(8, 20 * kKiB);

  plan.fault_gap = 2 * plan.duration / random.Spread(2, 30);
  plan.longest_fault = long_run ? kTokenLifetime : random.Spread(300ms, 12s);
  plan.stall_rate = random.OneOf({0.0, 0.01, 0.05});
  plan.calm = random.Chance(0.05);
  if (plan.calm) plan.store.fault_rate = 0;
  const bool may_overload = nodes == 0 && plan.nodes.size() > 1 && !long_run && !plan.calm;
  if (may_overload && random.Chance(0.15)) AddOverload(random, plan);
  // The other runs test the defaults together, as users have them.
  plan.flow_control_varied = nodes == 0 && random.Chance(0.5);
  if (plan.flow_control_varied) {
    for (NodeOptions& node : plan.nodes) ShakeFlowControl(random.Split(), node.tuning);
    DrawCopyTunings(random.Split(), plan);
  }
  plan.store.resident_share = random.OneOf({0.0, 0.0, 0.5, 1.0});
  if (!plan.calm) plan.store.replace_rate = random.OneOf({0.0, 0.5, 1.0});
  plan.store.dates = static_cast<StoreDates>(plan.store.most_latency.count() % 3);
  return plan;
}

uint32_t DrawDeputies(Random& random, const Plan& plan) {
  const size_t all = std::min(plan.nodes.size() - 1, kMostDeputies);
  return std::min(all, random.OneOf<size_t>({1, 1, 2, 2, all}));
}

std::string Describe(const Plan& plan) {
  std::string text = fmt::format(
      "{} clients on {} keys for {}; retention {}, checkpoint interval {}, lease {}; "
      "store latency {}, fault rate {}, replace rate {}",
      plan.clients, plan.keys, FormatDuration(plan.duration),
      FormatDuration(plan.settings.retention), FormatDuration(plan.settings.checkpoint_interval),
      FormatDuration(plan.settings.lease), FormatDuration(plan.store.most_latency),
      plan.store.fault_rate, plan.store.replace_rate);
  if (plan.settings.deputies > 0) text += fmt::format("; {} deputies", plan.settings.deputies);
  if (plan.flow_control_varied) text += "; flow control varied";
  if (const std::optional<Overload>& overload = plan.overload) {
    text += fmt::format(
        "\n  overload: {} writers, each every {} ms, and one {} deep; bytes a second {} in, {} out",
        overload->writers, overload->write_gap / 1ms, overload->fixed_depth,
        overload->bytes_in_per_second, overload->bytes_out_per_second);
  }
  for (const NodeOptions& node : plan.nodes) {
    const Tuning& tuning = node.tuning;
    text += fmt::format(
        "\n  node: may lead {}, drift {} ppm, wall offset {} us, records {} x {}, generation {}, "
        "ingest {}, queue {}, backlog {}, fan-out {}, large values {}, ticket patience {}",
        node.may_lead, node.clock.drift_ppm, node.clock.wall_offset.count(),
        tuning.records_in_flight, tuning.record_bytes, tuning.generation_bytes, tuning.ingest_bytes,
        tuning.queue_bytes, tuning.backlog_bytes, tuning.fan_out, node.storage.large_value_bytes,
        FormatDuration(tuning.ticket_patience));
  }
  return text;
}

}  // namespace varve::sim
