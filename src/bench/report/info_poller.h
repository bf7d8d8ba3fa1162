#pragma once

#include <array>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "bench/report/tally.h"
#include "bench/scenario.h"
#include "client/client.h"

namespace varve::bench {

inline constexpr std::array kSlowTurnCauses{"work", "no_core", "blocked", "host"};

// What one node said about itself.
struct NodeRecord {
  // How far a counter of INFO rose after the warm-up, across restarts too.
  double Rise(const std::string& field) const;
  bool leads() const { return answering && info.Text("varve_role") == "leader"; }

  client::Info info;  // The newest.
  bool answering = false;
  std::map<std::string, double> rises;
  std::set<int64_t> pickup_seconds;  // In which it may have picked a checkpoint up.
  Duration watched{};                // The time that the rises took.
  std::map<std::pair<std::string, int64_t>, double> slow_turn_ms;  // By cause and second.
  int64_t peak_memory_bytes = 0;
  std::vector<int64_t> memory_bytes;  // In each minute, the most.
  Histogram lag;
};

// Asks every node for INFO a few times a second, for as long as it lives.
class InfoPoller {
 public:
  InfoPoller(const Target& target, Schedule schedule);

  // In the order of the target's addresses.
  const std::vector<NodeRecord>& nodes() const { return nodes_; }

 private:
  Task<> Watch(std::string address, client::Credentials credentials, NodeRecord& node) const;

  Schedule schedule_;
  std::vector<NodeRecord> nodes_;
  TaskScope tasks_;
};

}  // namespace varve::bench
