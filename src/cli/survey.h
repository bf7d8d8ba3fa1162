// How every node is doing, for `varve status` and the status page.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/client.h"

namespace varve {

struct NodeReport {
  std::string name;
  std::string address;
  Result<client::Info> info;
  bool impostor = false;  // Some other node answers at its address.

  // These need `info` to be ok.
  bool lagging() const { return info->lagging(); }
  // The share of reads that the memory cache served. None before the first read.
  std::optional<double> cache_hit_rate() const;
};

struct PinReport {
  int64_t id = 0;
  Timestamp ts;
  int64_t seconds_left = 0;
};

struct ClusterReport {
  std::vector<NodeReport> nodes;  // By name.
  // The oldest first. None if no node could say.
  std::optional<std::vector<PinReport>> pins;
  // The cluster's clock, as well as the nodes know it.
  Timestamp now;
  // Empty if there is one leader, and every node answers and is fresh, and writes commit.
  std::vector<std::string> problems;
  // What holds reads or writes back, and the nodes that have gone. They change no verdict.
  std::vector<std::string> notes;
  // The data's size, the deputies and what requests wait for, as the leader has them.
  std::string summary;
};

// docs/command-line.md describes the fields.
std::string ToJson(const ClusterReport& report);

// Asks all nodes at once, and waits only briefly for each. Use it on one loop, for one survey at a
// time. It keeps its connections between surveys.
class Surveyor {
 public:
  explicit Surveyor(client::Credentials credentials) : credentials_(std::move(credentials)) {}

  // For the surveys to come.
  void LogInAs(const client::Credentials& login);

  // An answer counts only if it has this cluster's id and the node's name.
  Task<ClusterReport> Survey(std::string cluster_id, std::vector<client::NodeEntry> nodes);

 private:
  Task<Result<std::vector<PinReport>>> FetchPins(const std::vector<NodeReport>& nodes);

  client::Credentials credentials_;
  std::map<std::string, client::Connection> connections_;
};

}  // namespace varve
