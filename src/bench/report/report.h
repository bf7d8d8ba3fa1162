// What a run measured, and what that amounts to.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include <nlohmann/json.hpp>

#include "bench/report/host_usage.h"
#include "bench/report/info_poller.h"
#include "bench/workload/dispatcher.h"

namespace varve::bench {

// Everything but wrong answers counts from the end of the warm-up.
struct Results {
  // Takes in the tallies of the measured seconds.
  void Add(const Tallies& tallies);

  Scenario scenario;
  Duration retention{};
  Duration checkpoint_interval{};
  Duration lease{};
  Duration load_took{};

  Tally total;
  struct Second {
    std::vector<Histogram> reads;  // By node.
    Histogram send_delay;
  };
  std::vector<Second> seconds;
  Timestamp timed_from;  // By the generator's wall clock.

  // Where a request failed or was very slow, by second, node and kind.
  struct Stall {
    void Merge(const Stall& other) {
      longest_ms = std::max(longest_ms, other.longest_ms);
      failed += other.failed;
    }

    double longest_ms = 0;
    uint64_t failed = 0;
  };
  std::map<std::tuple<int64_t, size_t, Kind>, Stall> stalls;

  std::vector<NodeRecord> nodes;
  std::vector<ScanRecord> scans;
  std::optional<size_t> struck_node;
  HostUsage host;

  uint64_t answers_checked = 0;
  uint64_t wrong_answers = 0;
  std::vector<std::string> wrong_examples;
  // Nodes that died unasked, and steps of the run that could not be done.
  std::vector<std::string> breakdowns;
};

using Json = nlohmann::ordered_json;

// What --json prints. Its "verdict" is "held", "not held" or "void", and "reasons" says why. An
// infinite wait is infinite here, and null once printed.
Json Summarize(const Results& results);

// The same for people.
std::string Describe(const Json& summary);
// Only the work done and what became of the answers, with no verdict on the waits.
std::string DescribeBriefly(const Json& summary);

// "0.42" or "1250"; "failed" for an infinite wait.
std::string FormatWait(double ms);

}  // namespace varve::bench
