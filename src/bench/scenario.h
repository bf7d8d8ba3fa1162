#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "bench/checks/ledger.h"
#include "client/connection.h"
#include "client/local_cluster.h"

namespace varve::bench {

enum class Fault : uint8_t {
  kNone,
  kKillLeader,
  kPauseLeader,
  kKillFollower,
  kPauseFollower,
  kStepDown
};

inline bool StrikesLeader(Fault fault) {
  return fault == Fault::kKillLeader || fault == Fault::kPauseLeader || fault == Fault::kStepDown;
}

// The load to offer. The defaults are Harrowgate's peak hour. Rates and counts are those of all
// drivers together.
struct Scenario {
  // The same for all drivers of a run.
  std::string RunName() const { return fmt::format("{}/{}/{}", seed, rerun, share.count); }

  // The nodes only reply. Nothing is loaded, and no answer is judged.
  bool floor = false;

  uint64_t seed = 0;
  uint64_t rows = 40'000'000;
  uint64_t documents = 0;
  bool sparse_documents = false;
  double audit_share = 1;  // The part of the documents that the final check reads.
  uint64_t rerun = 0;      // How many runs have used this data before. Only the first loads it.

  double reads_per_s = 350'000;
  double writes_per_s = 25'000;
  double document_share = 0.01;
  double hot_key_share = 0;
  uint64_t connections = 2'000;  // That read rows. Writes and documents have others.
  // The option that ends each write, in lower case, or "none". The Python client's is the default.
  std::string deadlines = "maxts";
  bool avoid_leader = false;  // Whichever node leads at the start.
  // Reads go to their keys' owners, if there are any. The leader keeps its share of them.
  bool route = true;

  // Uneven loads, with the same mean rates.
  double burst = 1;                 // The rate in the first tenth of each second, over the mean.
  uint64_t busy_node_weight = 1;    // The last serving node takes as much as this many others.
  bool shared_connections = false;  // Writes and documents go over the reading connections.

  uint64_t scans = 2;
  uint64_t scan_rows = 10'000'000;
  Duration scan_length = 90s;

  Duration warm_up = 30s;
  Duration length = 5min;

  Fault fault = Fault::kNone;
  Duration fault_at{};  // After the warm-up.
  Duration pause_length = 3s;

  // Added to the limits on waits: the first to all, and the second to writes and documents.
  Duration network_round_trip{};
  Duration store_round_trip{};

  Share share;
  uint64_t threads = 0;  // For rows. Zero for as many as the rate needs.
};

// The cluster to load.
struct Target {
  // The nodes that take requests.
  std::vector<size_t> Serving() const {
    std::vector<size_t> nodes;
    for (size_t node = 0; node < addresses.size(); ++node) {
      if (node != spared) nodes.push_back(node);
    }
    return nodes;
  }

  std::vector<std::string> addresses;
  std::optional<size_t> spared;  // A node that is only watched.
  client::Credentials credentials;
  LocalCluster* own = nullptr;  // Null if the benchmark did not start it.
};

}  // namespace varve::bench
