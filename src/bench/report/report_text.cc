#include <algorithm>
#include <cmath>
#include <numeric>

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "base/quantities.h"
#include "bench/report/report.h"
#include "client/progress_bar.h"

namespace varve::bench {
namespace {

std::string Count(const Json& number) { return client::FormatCount(number.get<uint64_t>()); }
std::string Size(const Json& bytes) { return FormatSize(bytes.get<uint64_t>()); }
std::string Wait(const Json& ms) { return FormatWait(ms.get<double>()); }
std::string Text(const Json& text) { return text.get<std::string>(); }

double Real(const Json& number) { return number.get<double>(); }
bool IsFloor(const Json& summary) { return summary["floor"].get<bool>(); }

std::string WithUnit(const Json& ms) {
  return std::isinf(ms.get<double>()) ? "a failure" : Wait(ms) + " ms";
}

std::string Line(std::string_view label, std::string_view text) {
  return fmt::format("{:<14}{}\n", label, text);
}

std::string WaitsTable(std::string_view title, const Json& kinds) {
  constexpr std::string_view kRow = "{:<22}{:>10}{:>9}{:>9}{:>9}{:>9}{:>9}\n";
  std::string table =
      fmt::format(kRow, title, "a second", "p50", "p99", "p99.9", "longest", "failed");
  for (const auto& [kind, waits] : kinds.items()) {
    if (waits["per_s"] == 0) continue;
    const std::string label = absl::StrReplaceAll(kind, {{"_", " "}});
    table += fmt::format(kRow, (label == kind ? "" : "  ") + label, Count(waits["per_s"]),
                         Wait(waits["p50_ms"]), Wait(waits["p99_ms"]), Wait(waits["p99_9_ms"]),
                         Wait(waits["longest_ms"]), Count(waits["failed"]));
  }
  return table + "\n";
}

std::string NodesTable(const Json& nodes) {
  constexpr std::string_view kRow = "{:<12}{:<9}{:>6}{:>11}{:>9}{:>10}{:>9}{:>9}{:>9}\n";
  std::string table = fmt::format(kRow, "Node", "role", "cores", "memory", "pickups", "read p99",
                                  "longest", "lag ms", "failed");
  for (const Json& node : nodes) {
    table += fmt::format(kRow, Text(node["name"]), Text(node["role"]),
                         fmt::format("{:.2f}", node["cores"].get<double>()),
                         Size(node["peak_memory_bytes"]), Count(node["pickups"]),
                         Wait(node["read_p99_ms"]), Wait(node["longest_wait_ms"]),
                         Count(node["longest_lag_ms"]), Count(node["failed"]));
  }
  return table + "\n";
}

std::string WorstSeconds(const Json& summary) {
  const Json& all = summary["worst_second"];
  const Json& one = summary["worst_second_on_a_node"];
  if (all["second"] == 0) return "";
  std::string median = WithUnit(summary["other_seconds"]["median_p99_ms"]);
  if (!IsFloor(summary)) {
    median = fmt::format("{} with a pickup and {} without",
                         WithUnit(summary["pickup_seconds"]["median_p99_ms"]), median);
  }
  return Line("Worst second", fmt::format("the reads' p99 was {} in second {} (the generator's own "
                                          "delay: {})",
                                          WithUnit(all["p99_ms"]), Count(all["second"]),
                                          WithUnit(all["send_delay_p99_ms"]))) +
         Line("", fmt::format("on one node, {} in second {} on {}", WithUnit(one["p99_ms"]),
                              Count(one["second"]), Text(one["node"]))) +
         Line("", "in the median second, " + median);
}

std::string Seconds(const Json& summary) {
  const Json& within = summary["seconds_within_limit"];
  const Json& stolen = summary["stolen_cores"];
  const size_t worst = summary["worst_second"]["second"];
  std::string text = fmt::format("the host took {:.2f} cores, and at most {:.2f} in a second",
                                 Real(stolen["mean"]), Real(stolen["most"]));
  if (worst > 0 && worst <= stolen["by_second"].size()) {
    text += fmt::format("; {:.2f} in the worst second", Real(stolen["by_second"][worst - 1]));
  }
  return Line("Seconds", fmt::format("in {} of {} ({:.1f}%), the reads' p99 was within {} ms",
                                     Count(within["count"]), Count(within["of"]),
                                     100 * Real(within["share"]), Real(within["limit_ms"]))) +
         Line("Stolen time", text);
}

std::string SlowTurns(const Json& summary) {
  const size_t worst = summary["worst_second"]["second"];
  if (worst == 0 || IsFloor(summary)) return "";
  std::vector<std::string> usual;
  std::vector<std::string> at_worst;
  for (const auto& [cause, series] : summary["slow_turn_ms_by_second"].items()) {
    const std::vector<double> ms = series;
    const std::string label = absl::StrReplaceAll(cause, {{"_", " "}});
    usual.push_back(fmt::format("{} {:.0f}", label, std::reduce(ms.begin(), ms.end()) / ms.size()));
    at_worst.push_back(fmt::format("{} {:.0f}", label, ms.at(worst - 1)));
  }
  return Line("Slow turns", fmt::format("ms a second on all nodes: {}", fmt::join(usual, ", "))) +
         Line("", fmt::format("in the worst second: {}", fmt::join(at_worst, ", ")));
}

std::string CatchUp(const Json& summary) {
  if (!summary.contains("catch_up")) return "";
  const Json& seconds = summary["catch_up"]["seconds"];
  const std::string when = seconds.is_null()
                               ? "not before the end"
                               : fmt::format("{:.1f} s after the pause", Real(seconds));
  return Line("Caught up", fmt::format("{}; normal is no read over {} on {}", when,
                                       WithUnit(summary["catch_up"]["normal_ms"]),
                                       Text(summary["struck_node"])));
}

std::string Scans(const Json& summary) {
  if (summary["scans"].empty()) return "";
  uint64_t finished = 0;
  uint64_t most_pickups = 0;
  for (const Json& scan : summary["scans"]) {
    if (scan["finished"].get<bool>()) ++finished;
    most_pickups = std::max(most_pickups, scan["pickups"].get<uint64_t>());
  }
  return Line("Scans", fmt::format("{} finished, across up to {} pickups; {} rows a second",
                                   finished, most_pickups, Count(summary["scan_rows_per_s"])));
}

std::string StoreRequests(const Json& requests) {
  std::vector<std::string> parts;
  for (const auto& [name, count] : requests.items()) {
    parts.push_back((name.ends_with("_bytes") ? Size(count) : Count(count)) + " " +
                    absl::StrReplaceAll(name, {{"_bytes", ""}, {"_", " "}}));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string Sharing(const Json& summary) {
  const Json& sharing = summary["sharing"];
  const auto number = [&sharing](const char* field) { return Real(sharing[field]); };
  const double routed = number("routed_share");
  std::string text =
      Line("Routing", routed > 0
                          ? fmt::format("{:.0f}% of reads went to their key's owner", 100 * routed)
                          : "None: reads went to each node in turn");
  if (number("peer_bytes_per_read") == 0) return text;
  return text +
         Line("Sharing", fmt::format("{:.3f} fetches and {:.0f} bytes from peers a read; each node "
                                     "copied {:.0f} bytes of tables a write",
                                     number("peer_fetches_per_read"), number("peer_bytes_per_read"),
                                     number("table_bytes_per_write")));
}

std::string Work(const Json& summary) {
  return Line("Commits", fmt::format("{} a second, {:.1f}% of writes; {} conflicts",
                                     Count(summary["commits_per_s"]),
                                     100 * summary["commit_share"].get<double>(),
                                     Count(summary["conflicts"]))) +
         Line("Documents", fmt::format("{} read and {} written a second",
                                       Size(summary["document_bytes_read_per_s"]),
                                       Size(summary["document_bytes_written_per_s"]))) +
         Scans(summary) + Sharing(summary);
}

std::string Upkeep(const Json& summary) {
  return Line("Pickups",
              fmt::format("at least {} on each node; {} pruned; the horizon moved {:.0f} s",
                          Count(summary["pickups"]), Size(summary["pruned_bytes"]),
                          summary["horizon_moved_s"].get<double>())) +
         Line("Staleness", fmt::format("p99 {} ms, at most {} ms; changes of leader: {}",
                                       Count(summary["staleness"]["p99_ms"]),
                                       Count(summary["staleness"]["longest_ms"]),
                                       Count(summary["leader_changes"])));
}

std::string Setting(const Json& summary) {
  const Json& generator = summary["generator"];
  const Json& scenario = summary["scenario"];
  std::string nodes = fmt::format("{:.1f} cores", Real(summary["node_cores"]));
  if (const Json& us = summary["follower_us_per_request"]; !us.is_null()) {
    nodes += fmt::format(", {:.1f} µs a request on a follower", Real(us));
  }
  std::string text =
      Line("Nodes", nodes) +
      Line("Generator",
           fmt::format("{:.1f} cores, {:.1f} µs a request; its own delay had a p99 of {}",
                       Real(generator["cores"]), Real(generator["us_per_request"]),
                       WithUnit(generator["send_delay_p99_ms"]))) +
      Line("Data",
           fmt::format("{} rows of 200 to 1,200 bytes, {} documents of 4 KB to 1 MB; seed {}",
                       Count(scenario["rows"]), Count(scenario["documents"]),
                       scenario["seed"].get<uint64_t>()));
  if (scenario["sparse_documents"] == true) text += Line("", "The documents are mostly zeros.");
  if (const double share = Real(scenario["audit_share"]); share < 1) {
    text += Line("", fmt::format("The final check read {:g}% of the documents.", 100 * share));
  }
  text += Line("Deadlines", Text(scenario["deadlines"]));
  const Json setting = summary.value("setting", Json::object());
  for (const auto& [key, value] : setting.items()) {
    text += Line(absl::AsciiStrToUpper(key.substr(0, 1)) + key.substr(1), Text(value));
  }
  return text;
}

std::string Checks(const Json& summary) {
  std::string text =
      Line("Answers", IsFloor(summary)
                          ? "none was checked: this is the floor, whose nodes only reply"
                          : fmt::format("{} checked, {} wrong", Count(summary["answers_checked"]),
                                        Count(summary["wrong_answers"])));
  for (const Json& example : summary["wrong_examples"]) text += Line("  WRONG", Text(example));
  for (const Json& breakdown : summary["breakdowns"]) text += Line("  BROKEN", Text(breakdown));
  return text;
}

// One line of name=value, for scripts and for the end of a log.
std::string Headline(const Json& summary) {
  const Json& reads = summary["waits"]["reads"];
  const Json& follower_us = summary["follower_us_per_request"];
  return Line(
      "Headline",
      fmt::format(
          "system={} verdict={} p50_ms={} p99_ms={} p99_9_ms={} worst_second_ms={} "
          "seconds_within={:.3f} stolen_cores={:.2f} follower_us={} node_cores={:.2f} "
          "generator_cores={:.2f} generator_late_ms={}",
          IsFloor(summary) ? "floor" : "varve",
          absl::StrReplaceAll(Text(summary["verdict"]), {{" ", "_"}}), Wait(reads["p50_ms"]),
          Wait(reads["p99_ms"]), Wait(reads["p99_9_ms"]), Wait(summary["worst_second"]["p99_ms"]),
          Real(summary["seconds_within_limit"]["share"]), Real(summary["stolen_cores"]["mean"]),
          follower_us.is_null() ? "unknown" : fmt::format("{:.1f}", Real(follower_us)),
          Real(summary["node_cores"]), Real(summary["generator"]["cores"]),
          Wait(summary["generator"]["send_delay_p99_ms"])));
}

}  // namespace

std::string FormatWait(double ms) {
  return std::isinf(ms) ? "failed" : fmt::format("{:.{}f}", ms, ms < 100 ? 2 : 0);
}

std::string DescribeBriefly(const Json& summary) {
  const auto waits = [&](const char* kind) {
    const Json& of_kind = summary["waits"][kind];
    return fmt::format("{} a second; half were answered within {}", Count(of_kind["per_s"]),
                       WithUnit(of_kind["p50_ms"]));
  };
  return Line("Reads", waits("reads")) + Line("Writes", waits("writes")) + Work(summary) +
         Upkeep(summary) + Checks(summary);
}

std::string Describe(const Json& summary) {
  std::string text = WaitsTable("Waits in ms", summary["waits"]);
  if (summary.contains("struck_node")) {
    text += WaitsTable("Without " + Text(summary["struck_node"]), summary["waits_on_other_nodes"]);
  }
  text += NodesTable(summary["nodes"]) + WorstSeconds(summary) + Seconds(summary) +
          SlowTurns(summary) + CatchUp(summary) + Work(summary);
  if (!IsFloor(summary)) {
    text += Upkeep(summary) + Line("Store work", StoreRequests(summary["store_requests"]));
  }
  text += Setting(summary);
  for (const auto& [word, failures] : summary["failures"].items()) {
    text += Line("Failures", fmt::format("{} {}, such as: {}", Count(failures["count"]), word,
                                         Text(failures["example"])));
  }
  text += Checks(summary) + Headline(summary) + (IsFloor(summary) ? "\nTHE FLOOR: " : "\n") +
          absl::AsciiStrToUpper(Text(summary["verdict"])) + "\n";
  for (const Json& reason : summary["reasons"]) text += "  - " + Text(reason) + "\n";
  return text;
}

}  // namespace varve::bench
