#include <algorithm>
#include <memory>

#include <fmt/ranges.h>

#include "base/logging.h"
#include "base/quantities.h"
#include "cli/client_options.h"
#include "cli/subcommands.h"
#include "cli/survey.h"
#include "net/event_loop.h"

namespace varve {
namespace {

using TableRow = std::vector<std::string>;

struct StatusOptions {
  ClientOptions client;
  size_t expected_nodes = 0;
  bool json = false;
};

std::string Ago(Timestamp ts, Timestamp now) {
  const auto seconds = std::chrono::round<std::chrono::seconds>(std::max(now - ts, Duration()));
  if (seconds < 2min) return fmt::format("{}s ago", seconds.count());
  if (seconds < 2h) return fmt::format("{}m ago", seconds / 1min);
  return fmt::format("{}h ago", seconds / 1h);
}

std::string DescribeFormat(const client::Info& info) {
  const std::string format = info.Text("varve_format");
  const std::string newest = info.Text("varve_newest_format");
  return format == newest ? format : fmt::format("{} (reads {})", format, newest);
}

std::string DescribeWait(const client::Info& info, std::string_view field) {
  const double ms = info.Real(field);
  return ms == 0 ? "-" : fmt::format("{:.{}f}ms", ms, ms < 10 ? 2 : 0);
}

TableRow Describe(const NodeReport& node, Timestamp now) {
  if (!node.info.ok()) return {node.name, node.address, node.info.error().message};
  const client::Info& info = *node.info;
  const std::optional<double> hit_rate = node.cache_hit_rate();
  const Timestamp oldest_pin{info.Integer("varve_oldest_pin_ts")};
  const auto rate = [&info](std::string_view field) {
    return info.Text(field).empty() ? "-" : info.Text(field);  // 0.4.0 has none.
  };
  return {node.name,
          node.address,
          info.Text("varve_role"),
          info.Text("varve_lag_ms") + "ms",
          rate("varve_reads_per_second"),
          DescribeWait(info, "varve_read_p99_ms"),
          rate("varve_writes_per_second"),
          DescribeWait(info, "varve_write_p99_ms"),
          rate("varve_errors_per_second"),
          info.Text("varve_checkpoint_id"),
          Ago({info.Integer("varve_horizon_ts")}, now),
          FormatSize(info.Integer("varve_ingest_bytes")),
          hit_rate ? fmt::format("{:.1f}%", 100 * *hit_rate) : "-",
          oldest_pin == Timestamp() ? "-" : Ago(oldest_pin, now),
          info.Text("varve_version"),
          DescribeFormat(info)};
}

// A row's last cell may run past its column.
void PrintTable(const ClusterReport& report) {
  std::vector<TableRow> rows = {{"NAME", "ADDRESS", "ROLE", "LAG", "READS/S", "P99", "WRITES/S",
                                 "P99", "ERRORS/S", "CHECKPOINT", "HORIZON", "INGEST", "CACHE HITS",
                                 "OLDEST PIN", "VERSION", "FORMAT"}};
  for (const NodeReport& node : report.nodes) rows.push_back(Describe(node, report.now));
  std::vector<size_t> widths(rows.front().size());
  for (const TableRow& row : rows) {
    for (size_t i = 0; i + 1 < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  for (const TableRow& row : rows) {
    std::string line;
    for (size_t i = 0; i + 1 < row.size(); ++i) line += fmt::format("{:{}}  ", row[i], widths[i]);
    PrintLine(stdout, line + row.back());
  }
}

Task<Status> ShowStatus(StatusOptions options) {
  CO_ASSIGN_OR_RETURN(const client::Credentials credentials, options.client.LoadCredentials());
  client::Client client(options.client.nodes, credentials);
  CO_ASSIGN_OR_RETURN(std::vector<client::NodeEntry> nodes, co_await client.Discover());
  Surveyor surveyor(credentials);
  ClusterReport report =
      co_await surveyor.Survey(client.credentials().cluster_id, std::move(nodes));
  if (report.nodes.size() < options.expected_nodes) {
    report.problems.push_back(
        fmt::format("only {} of {} nodes are live", report.nodes.size(), options.expected_nodes));
  }
  if (options.json) {
    Print(stdout, ToJson(report));
  } else {
    PrintTable(report);
    if (!report.summary.empty()) PrintLine(stderr, report.summary);
    for (const std::string& note : report.notes) PrintLine(stderr, "note: " + note);
  }
  if (report.problems.empty()) co_return kOk;
  co_return MakeError(ErrorCode::kUnavailable, "{}", fmt::join(report.problems, "; "));
}

}  // namespace

Action DefineStatus(CLI::App& command) {
  auto options = std::make_shared<StatusOptions>();
  AddClientOptions(command, options->client);
  command.add_option("--expect", options->expected_nodes, "Fail if fewer nodes are live")
      ->type_name("N");
  command.add_flag("--json", options->json, "Print JSON instead of a table");
  return [options] { return RunTask(ShowStatus(*options)); };
}

}  // namespace varve
