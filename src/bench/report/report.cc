#include "bench/report/report.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/quantities.h"

namespace varve::bench {
namespace {

constexpr Duration kWorstSecondLimit = 5ms;
constexpr Duration kReadTailLimit = 10ms;
constexpr Duration kWriteLimit = 50ms;
constexpr Duration kStallLimit = 100ms;
constexpr double kLeastCommitShare = 0.9;
// A generator that is this late for 1% of its requests would miss the limit with any server.
constexpr Duration kSendDelayLimit = kWorstSecondLimit;

double Ms(Duration duration) { return duration / 1.0ms; }

// Zero if there is nothing to divide by.
double Ratio(auto part, uint64_t whole) {
  return whole == 0 ? 0 : static_cast<double>(part) / static_cast<double>(whole);
}

double PerSecond(const Results& results, uint64_t count) {
  return std::round(static_cast<double>(count) / (results.scenario.length / 1.0s));
}

Json WaitsOf(const Results& results, const Histogram& waits) {
  return {{"per_s", PerSecond(results, waits.count())},
          {"p50_ms", waits.PercentileMs(0.5)},
          {"p99_ms", waits.PercentileMs(0.99)},
          {"p99_9_ms", waits.PercentileMs(0.999)},
          {"longest_ms", waits.LongestMs()},
          {"failed", waits.failures()}};
}

Json WaitsByKind(const Results& results, const Tally& tally) {
  const auto of = [&](Kinds kinds) { return WaitsOf(results, tally.Waits(kinds)); };
  return {{"reads", of(kReads)},
          {"latest_reads", of({Kind::kLatestRead})},
          {"past_reads", of({Kind::kPastRead})},
          {"writes", of({Kind::kWrite})},
          {"documents", of(kDocuments)},
          {"document_reads", of({Kind::kDocumentRead})},
          {"document_writes", of({Kind::kDocumentWrite})}};
}

std::string NameOf(const Results& results, size_t node) {
  return results.nodes.at(node).info.Text("varve_name");
}

// Seconds count from 1, as in the lines printed while running.
void AddSeconds(const Results& results, Json& summary) {
  Json worst = {{"second", 0}, {"p99_ms", 0.0}, {"send_delay_p99_ms", 0.0}};
  Json worst_on_node = {{"second", 0}, {"p99_ms", 0.0}, {"node", ""}};
  Json series = Json::array();
  for (const Results::Second& second : results.seconds) {
    const size_t number = series.size() + 1;
    Histogram all;
    for (size_t node = 0; node < second.reads.size(); ++node) {
      all.Merge(second.reads[node]);
      const double p99 = second.reads[node].PercentileMs(0.99);
      if (p99 <= worst_on_node["p99_ms"].get<double>()) continue;
      worst_on_node = {{"second", number}, {"p99_ms", p99}, {"node", NameOf(results, node)}};
    }
    const double p99 = all.PercentileMs(0.99);
    series.push_back(p99);
    if (p99 <= worst["p99_ms"].get<double>()) continue;
    worst = {{"second", number},
             {"p99_ms", p99},
             {"send_delay_p99_ms", second.send_delay.PercentileMs(0.99)}};
  }
  summary["worst_second"] = worst;
  summary["worst_second_on_a_node"] = worst_on_node;
  summary["read_p99_ms_by_second"] = series;
}

void AddSecondsWithinLimit(const Results& results, Json& summary) {
  const double limit_ms = Ms(kWorstSecondLimit + results.scenario.network_round_trip);
  const std::vector<double> p99s = summary["read_p99_ms_by_second"];
  const auto within = std::ranges::count_if(p99s, [&](double p99) { return p99 <= limit_ms; });
  summary["seconds_within_limit"] = {{"limit_ms", limit_ms},
                                     {"count", within},
                                     {"of", p99s.size()},
                                     {"share", Ratio(within, p99s.size())}};
}

void AddStolenTime(const Results& results, Json& summary) {
  const std::vector<double>& cores = results.host.stolen_cores;
  summary["stolen_cores"] = {{"mean", Ratio(std::reduce(cores.begin(), cores.end()), cores.size())},
                             {"most", cores.empty() ? 0 : std::ranges::max(cores)},
                             {"by_second", cores}};
}

// A scan's pages are not counted as requests, but their CPU time is counted.
void AddCosts(const Results& results, Json& summary) {
  const double seconds = results.scenario.length / 1.0s;
  double node_cores = 0;
  double follower_cores = 0;
  uint64_t follower_requests = 0;
  for (size_t node = 0; node < results.nodes.size(); ++node) {
    const Json& described = summary["nodes"][node];
    const uint64_t requests = results.total.Waits(node, kAllKinds).count();
    node_cores += described["cores"].get<double>();
    if (described["role"] != "follower" || requests == 0) continue;
    follower_cores += described["cores"].get<double>();
    follower_requests += requests;
  }
  summary["node_cores"] = node_cores;
  summary["follower_us_per_request"] = Ratio(1e6 * follower_cores * seconds, follower_requests);
  const double cores = results.host.generator_cores;
  summary["generator"] = {
      {"cores", cores},
      {"us_per_request", Ratio(1e6 * cores * seconds, results.total.Waits(kAllKinds).count())},
      {"send_delay_p99_ms", results.total.send_delay.PercentileMs(0.99)}};
}

// Normal is what the paused node gave before. One quiet tenth of a second may be chance, so it
// takes a few in a row.
void AddCatchUp(const Results& results, size_t node, Json& summary) {
  constexpr int64_t kNormalTenths = 3;
  const Scenario& scenario = results.scenario;
  const Duration resumed = scenario.fault_at + scenario.pause_length;
  std::vector<double> before;
  std::map<Tenths, double> after;
  for (const auto& [where, ms] : results.total.longest_read_ms) {
    const Tenths due(where.second);
    if (where.first == node && due + Tenths(1) < scenario.fault_at) before.push_back(ms);
    if (where.first == node && due >= resumed) after[due] = ms;
  }
  std::ranges::sort(before);
  const double usual_ms = before.empty() ? 0 : before[before.size() / 2];
  const double normal_ms = std::max(Ms(kReadTailLimit), std::isinf(usual_ms) ? 0 : 2 * usual_ms);
  Json& catch_up = summary["catch_up"] = {{"seconds", nullptr}, {"normal_ms", normal_ms}};
  int64_t in_a_row = 0;
  for (const auto& [due, ms] : after) {
    in_a_row = ms > normal_ms ? 0 : 1 + (after.contains(due - Tenths(1)) ? in_a_row : 0);
    if (in_a_row < kNormalTenths) continue;
    catch_up["seconds"] = (due - Tenths(kNormalTenths - 1) - resumed) / 1.0s;
    return;
  }
}

// A flush and each step of compaction end in a pickup.
void AddPickupSeconds(const Results& results, Json& summary) {
  std::vector<double> with;
  std::vector<double> without;
  for (const double p99 : summary["read_p99_ms_by_second"]) {
    const int64_t second = std::ssize(with) + std::ssize(without);
    const auto picked_up = [&](const NodeRecord& node) {
      return node.pickup_seconds.contains(second);
    };
    (std::ranges::any_of(results.nodes, picked_up) ? with : without).push_back(p99);
  }
  const auto spread = [](std::vector<double> p99s) -> Json {
    std::ranges::sort(p99s);
    return {{"count", p99s.size()},
            {"median_p99_ms", p99s.empty() ? 0 : p99s[p99s.size() / 2]},
            {"worst_p99_ms", p99s.empty() ? 0 : p99s.back()}};
  };
  summary["pickup_seconds"] = spread(std::move(with));
  summary["other_seconds"] = spread(std::move(without));
}

void AddSlowTurns(const Results& results, Json& summary) {
  std::map<std::string, std::vector<double>> by_cause;
  for (const char* cause : kSlowTurnCauses) by_cause[cause].resize(results.seconds.size());
  for (size_t node = 0; node < results.nodes.size(); ++node) {
    std::map<std::string, double> own;
    for (const auto& [where, ms] : results.nodes[node].slow_turn_ms) {
      const auto& [cause, second] = where;
      own[cause] += ms;
      if (second >= 0 && second < std::ssize(results.seconds)) by_cause[cause][second] += ms;
    }
    summary["nodes"][node]["slow_turn_ms"] = own;
  }
  summary["slow_turn_ms_by_second"] = by_cause;
}

void AddStalls(const Results& results, Json& summary) {
  constexpr std::array kNames = {"latest_reads", "past_reads", "writes", "document_reads",
                                 "document_writes"};
  summary["timed_from_ts"] = results.timed_from.value;
  Json& stalls = summary["stalls"] = Json::array();
  for (const auto& [where, stall] : results.stalls) {
    const auto& [second, node, kind] = where;
    stalls.push_back({{"second", second + 1},
                      {"node", NameOf(results, node)},
                      {"kind", kNames.at(static_cast<size_t>(kind))},
                      {"longest_ms", stall.longest_ms},
                      {"failed", stall.failed}});
  }
}

Json ReadP99BySecond(const Results& results, size_t node) {
  Json series = Json::array();
  for (const Results::Second& second : results.seconds) {
    series.push_back(node < second.reads.size() ? second.reads[node].PercentileMs(0.99) : 0);
  }
  return series;
}

void AddNodes(const Results& results, Json& summary) {
  Histogram lag;
  std::optional<double> pickups;
  double pruned_bytes = 0;
  double horizon_us = 0;
  double elections = 0;
  std::map<std::string, int64_t> store;
  Json& nodes = summary["nodes"] = Json::array();
  for (const NodeRecord& node : results.nodes) {
    const double own_pickups = node.Rise("varve_checkpoints_adopted");
    const double cpu_s = node.Rise("used_cpu_user") + node.Rise("used_cpu_sys");
    const Histogram waits = results.total.Waits(nodes.size(), kAllKinds);
    nodes.push_back({{"name", node.info.Text("varve_name")},
                     {"role", node.answering ? node.info.Text("varve_role") : "down"},
                     {"cores", cpu_s / std::max<double>(node.watched / 1.0s, 1e-3)},
                     {"peak_memory_bytes", node.peak_memory_bytes},
                     {"memory_bytes_by_minute", node.memory_bytes},
                     {"pickups", std::lround(own_pickups)},
                     {"pickup_seconds", node.pickup_seconds},
                     {"longest_lag_ms", node.lag.LongestMs()},
                     {"read_p99_ms", results.total.Waits(nodes.size(), kReads).PercentileMs(0.99)},
                     {"read_p99_ms_by_second", ReadP99BySecond(results, nodes.size())},
                     {"longest_wait_ms", waits.LongestMs()},
                     {"failed", waits.failures()}});
    lag.Merge(node.lag);
    if (node.answering) pickups = std::min(pickups.value_or(own_pickups), own_pickups);
    pruned_bytes += node.Rise("varve_pruned_bytes");
    horizon_us = std::max(horizon_us, node.Rise("varve_horizon_ts"));
    elections = std::max(elections, node.Rise("varve_epoch"));
    constexpr std::string_view kPrefix = "varve_store_";
    for (const auto& [field, rise] : node.rises) {
      if (field.starts_with(kPrefix)) store[field.substr(kPrefix.size())] += std::lround(rise);
    }
  }
  summary["pickups"] = std::lround(pickups.value_or(0));
  summary["pruned_bytes"] = std::lround(pruned_bytes);
  summary["horizon_moved_s"] = horizon_us / 1e6;
  summary["leader_changes"] = std::lround(elections);
  summary["staleness"] = {{"p99_ms", lag.PercentileMs(0.99)}, {"longest_ms", lag.LongestMs()}};
  summary["store_requests"] = store;
}

Json ScenarioOf(const Results& results) {
  const Scenario& scenario = results.scenario;
  return {{"seed", scenario.seed},
          {"rows", scenario.rows},
          {"documents", scenario.documents},
          {"sparse_documents", scenario.sparse_documents},
          {"audit_share", scenario.audit_share},
          {"reads_per_s", scenario.reads_per_s},
          {"writes_per_s", scenario.writes_per_s},
          {"connections", scenario.connections},
          {"deadlines", scenario.deadlines},
          {"scans", scenario.scans},
          {"scan_rows", scenario.scan_rows},
          {"scan_length", FormatDuration(scenario.scan_length)},
          {"warm_up", FormatDuration(scenario.warm_up)},
          {"length", FormatDuration(scenario.length)},
          {"retention", FormatDuration(results.retention)},
          {"checkpoint_interval", FormatDuration(results.checkpoint_interval)},
          {"lease", FormatDuration(results.lease)},
          {"avoid_leader", scenario.avoid_leader},
          {"route", scenario.route},
          {"hot_key_share", scenario.hot_key_share},
          {"burst", scenario.burst},
          {"busy_node_weight", scenario.busy_node_weight},
          {"shared_connections", scenario.shared_connections},
          {"driver", scenario.share.index},
          {"drivers", scenario.share.count}};
}

// What the nodes' caches cost, beside the requests that they served.
void AddSharing(const Results& results, uint64_t writes, Json& summary) {
  const uint64_t reads = results.total.Waits(kAllKinds).count() - writes;
  const auto rise = [&results](const char* field) {
    double sum = 0;
    for (const NodeRecord& node : results.nodes) sum += node.Rise(field);
    return sum;
  };
  summary["sharing"] = {{"routed_share", Ratio(results.total.routed_reads, reads)},
                        {"peer_fetches_per_read", Ratio(rise("varve_cache_peer_fetches"), reads)},
                        {"peer_bytes_per_read", Ratio(rise("varve_cache_peer_bytes"), reads)},
                        {"table_bytes_per_write",
                         Ratio(rise("varve_cache_copied_bytes"), writes * results.nodes.size())}};
}

void AddCounts(const Results& results, Json& summary) {
  const Tally& total = results.total;
  const uint64_t writes = total.Waits({Kind::kWrite, Kind::kDocumentWrite}).count();
  summary["commits_per_s"] = PerSecond(results, total.commits);
  summary["commit_share"] =
      writes == 0 ? 1 : static_cast<double>(total.commits) / static_cast<double>(writes);
  AddSharing(results, writes, summary);
  summary["conflicts"] = total.conflicts;
  summary["document_bytes_read_per_s"] = PerSecond(results, total.document_bytes_read);
  summary["document_bytes_written_per_s"] = PerSecond(results, total.document_bytes_written);
  summary["scan_rows_per_s"] = PerSecond(results, total.scan_rows);
  Json& scans = summary["scans"] = Json::array();
  for (const ScanRecord& scan : results.scans) {
    scans.push_back({{"timestamp", scan.ts.value},
                     {"rows", scan.rows},
                     {"seconds", scan.took / 1.0s},
                     {"seconds_behind", scan.behind / 1.0s},
                     {"pickups", scan.pickups},
                     {"finished", scan.finished}});
  }
  summary["failed"] = total.failed();
  Json& failures = summary["failures"] = Json::object();
  for (const auto& [word, of_word] : total.failures) {
    failures[word] = {{"count", of_word.count}, {"example", of_word.example}};
  }
}

std::vector<std::string> WhyVoid(const Json& summary) {
  std::vector<std::string> reasons;
  if (summary["floor"] == false) {
    if (summary["pickups"] == 0) reasons.emplace_back("a node picked up no checkpoint");
    if (summary["pruned_bytes"] == 0) reasons.emplace_back("nothing was pruned");
  }
  const double delay = summary["generator"]["send_delay_p99_ms"];
  if (delay > Ms(kSendDelayLimit)) {
    reasons.push_back(fmt::format("the generator fell behind: 1% of requests left over {} ms late",
                                  FormatWait(delay)));
  }
  return reasons;
}

std::vector<std::string> WhyNotHeld(const Results& results, const Json& summary) {
  const Scenario& scenario = results.scenario;
  std::vector<std::string> reasons;
  const auto limit = [&](std::string_view what, double ms, Duration most) {
    most += scenario.network_round_trip;
    if (ms <= Ms(most)) return;
    reasons.push_back(fmt::format("{} was {}, over the limit of {} ms", what,
                                  std::isinf(ms) ? "a failure" : FormatWait(ms) + " ms", Ms(most)));
  };
  const Json& waits = summary["waits"];
  const Duration write_limit = kWriteLimit + scenario.store_round_trip;
  limit("the reads' p99 in the worst second", summary["worst_second"]["p99_ms"], kWorstSecondLimit);
  limit("the reads' p99.9", waits["reads"]["p99_9_ms"], kReadTailLimit);
  limit("the writes' p99", waits["writes"]["p99_ms"], write_limit);
  limit("the documents' p99", waits["documents"]["p99_ms"], write_limit);
  if (const uint64_t failed = summary["failed"]; failed > 0) {
    reasons.push_back(fmt::format("{} requests failed", failed));
  }
  if (const double share = summary["commit_share"]; share < kLeastCommitShare) {
    reasons.push_back(fmt::format("only {:.1f}% of writes committed", 100 * share));
  }
  const auto slow = [&](const ScanRecord& scan) { return scan.behind > scenario.scan_length / 10; };
  if (std::ranges::any_of(results.scans, slow)) reasons.emplace_back("a scan lost its pace");
  return reasons;
}

// A wrong answer or a breakdown counts even in a run that would be void.
void AddVerdict(const Results& results, Json& summary) {
  std::vector<std::string> reasons = results.breakdowns;
  if (results.wrong_answers > 0) {
    reasons.push_back(fmt::format("{} answers were wrong", results.wrong_answers));
  }
  const std::vector<std::string> void_reasons = WhyVoid(summary);
  const bool is_void = reasons.empty() && !void_reasons.empty();
  std::ranges::copy(void_reasons, std::back_inserter(reasons));
  std::ranges::copy(WhyNotHeld(results, summary), std::back_inserter(reasons));
  summary["verdict"] = reasons.empty() ? "held" : "not held";
  if (is_void) summary["verdict"] = "void";
  summary["reasons"] = reasons;
}

}  // namespace

void Results::Add(const Tallies& tallies) {
  for (const auto& [number, tally] : tallies) {
    if (number < 0) continue;
    total.Merge(tally);
    seconds.resize(std::max<size_t>(seconds.size(), number + 1));
    Second& second = seconds[number];
    second.send_delay.Merge(tally.send_delay);
    second.reads.resize(std::max(second.reads.size(), tally.nodes.size()));
    for (size_t node = 0; node < tally.nodes.size(); ++node) {
      second.reads[node].Merge(tally.Waits(node, kReads));
      for (const Kind kind : kAllKinds) {
        const Histogram& waits = tally.nodes[node][static_cast<size_t>(kind)];
        if (waits.failures() == 0 && waits.LongestMs() < Ms(kStallLimit)) continue;
        stalls[{number, node, kind}].Merge({waits.LongestMs(), waits.failures()});
      }
    }
  }
}

Json Summarize(const Results& results) {
  Json summary = {{"verdict", nullptr},
                  {"reasons", nullptr},
                  {"floor", results.scenario.floor},
                  {"wrong_answers", results.wrong_answers},
                  {"wrong_examples", results.wrong_examples},
                  {"answers_checked", results.answers_checked},
                  {"breakdowns", results.breakdowns},
                  {"scenario", ScenarioOf(results)},
                  {"load_s", results.load_took / 1.0s},
                  {"waits", WaitsByKind(results, results.total)}};
  if (results.struck_node) {
    Tally others = results.total;
    if (*results.struck_node < others.nodes.size()) others.nodes[*results.struck_node] = {};
    summary["struck_node"] = NameOf(results, *results.struck_node);
    summary["waits_on_other_nodes"] = WaitsByKind(results, others);
    if (results.scenario.fault == Fault::kPauseFollower)
      AddCatchUp(results, *results.struck_node, summary);
  }
  AddCounts(results, summary);
  AddNodes(results, summary);
  AddSeconds(results, summary);
  AddSecondsWithinLimit(results, summary);
  AddStolenTime(results, summary);
  AddPickupSeconds(results, summary);
  AddStalls(results, summary);
  AddSlowTurns(results, summary);
  AddCosts(results, summary);
  AddVerdict(results, summary);
  return summary;
}

}  // namespace varve::bench
