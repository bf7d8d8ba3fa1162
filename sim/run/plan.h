#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "sim/cluster/deployment.h"

namespace varve::sim {

// Writers that offer more than the links between nodes carry.
struct Overload {
  static constexpr size_t kMeanValueBytes = 1 * kKiB;

  size_t writers = 0;
  // The mean time between one writer's commits.
  Duration write_gap{};
  // Of one more writer, which waits for its answers and so is never shed early. May be zero.
  size_t fixed_depth = 0;
  // For each node.
  uint64_t bytes_in_per_second = 0;
  uint64_t bytes_out_per_second = 0;
};

// The shape of one run. Each seed leaves some kinds of request and of fault out, and pushes some
// settings to extremes, since a run that does everything evenly reaches few corners.
struct Plan {
  Settings settings;
  std::vector<NodeOptions> nodes;
  StoreConditions store;
  NetworkConditions network;

  // How long clients and faults go on.
  Duration duration{};
  size_t clients = 0;
  // The longest that a client idles between two actions.
  Duration think{};
  size_t keys = 0;
  size_t most_value_bytes = 0;

  // No faults at all, so the leader must change only when asked.
  bool calm = false;
  // The longest time between the starts of two faults, and the longest that one lasts.
  Duration fault_gap{};
  Duration longest_fault{};
  // The share of tasks that meet trouble at a pause point.
  double stall_rate = 0;

  std::optional<Overload> overload;
  bool flow_control_varied = false;

  // The least and the most that `of` makes of any node's tuning.
  std::ranges::minmax_result<Duration> Range(Duration (*of)(const Tuning&)) const {
    std::ranges::minmax_result<Duration> range{Duration::max(), Duration::min()};
    for (const NodeOptions& node : nodes) {
      range = {std::min(range.min, of(node.tuning)), std::max(range.max, of(node.tuning))};
    }
    return range;
  }
};

// The name of the node that has this place in a plan.
inline std::string NodeName(size_t index) { return fmt::format("n{}", index); }

// Draws the number of nodes too, if `nodes` is zero.
Plan DrawPlan(Random& random, size_t nodes);

// Zero only for a single node.
uint32_t DrawDeputies(Random& random, const Plan& plan);

// A value that the cluster can work with on this plan's store.
Duration DrawSetting(Random& random, const Plan& plan, const SettingSpec& spec);

// Repeats each choice a random number of times, often none, so that picks are skewed. Never empty.
template <typename T>
std::vector<T> Skewed(Random& random, const std::vector<T>& choices) {
  std::vector<T> skewed = {random.Pick(choices)};
  for (const T& choice : choices) skewed.insert(skewed.end(), random.OneOf({0, 1, 1, 4}), choice);
  return skewed;
}

std::string Describe(const Plan& plan);

}  // namespace varve::sim
