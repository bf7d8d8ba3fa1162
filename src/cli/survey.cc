#include "cli/survey.h"

#include <algorithm>
#include <array>
#include <set>

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include "base/async.h"
#include "base/limits.h"
#include "base/quantities.h"
#include "log/deputation.h"

namespace varve {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kSurveyTimeout = 2s;

Duration Lag(const client::Info& info) {
  return std::chrono::milliseconds(info.Integer("varve_lag_ms"));
}

NodeReport ReportOf(const client::NodeEntry& node, const std::string& cluster_id,
                    Result<client::Info> info) {
  if (!info.ok()) return {node.name, node.address, std::move(info)};
  const bool same_cluster = info->cluster_id() == cluster_id;
  const std::string name = info->Text("varve_name");
  if (same_cluster && name == node.name) return {node.name, node.address, std::move(info)};
  return {node.name, node.address,
          MakeError(ErrorCode::kUnavailable, "the node {}{} answers", Quoted(name),
                    same_cluster ? "" : " of another cluster"),
          /*impostor=*/true};
}

void DiagnoseNode(const NodeReport& node, std::vector<std::string>& problems) {
  if (node.lagging()) problems.push_back(node.name + " is lagging");
  if (node.info->Text("varve_store") == "unreachable") {
    problems.push_back(node.name + " cannot read the store");
  }
  if (const std::string folders = node.info->Text("varve_store_refuses"); !folders.empty()) {
    problems.push_back(fmt::format("{} cannot write to {} in the store", node.name, folders));
  }
}

void NoteSlowReads(const client::Info& leader, ClusterReport& report) {
  const std::string cause = leader.Text("varve_reads_slowed_by");
  const int64_t wanted = leader.Integer("varve_deputies_wanted");
  if (cause == "notafter") {
    report.notes.emplace_back(
        "fresh reads wait for the store, since some writes carry NOTAFTER. MAXTS slows no read");
  } else if (cause == "seats") {
    report.notes.push_back(
        fmt::format("fresh reads wait for the store, since no deputies sit. That takes {} nodes, "
                    "each with a --cache-dir on a lasting disk",
                    wanted + 1));
  }
}

void NoteSlowCommits(const client::Info& leader, ClusterReport& report) {
  if (leader.Text("varve_durability") != "deputies") return;
  if (leader.Text("varve_commit_proof") == "deputies") return;
  report.notes.emplace_back(
      "writes wait for the store, in spite of `durability deputies`. That takes deputies, a store "
      "with room, and a --log-dir on a sound disk at the leader and at each deputy");
}

std::vector<std::string> Split(const std::string& text, char separator) {
  return absl::StrSplit(text, separator, absl::SkipEmpty());
}

void NoteLimits(const NodeReport& node, std::vector<std::string>& notes) {
  // The errors that tell of the cluster's state, and not of a request's.
  constexpr auto kCauses = std::to_array<std::pair<std::string_view, std::string_view>>({
      {"OVERLOADED", "it is sent more than it or the leader can take"},
      {"UNAVAILABLE", "the store does not answer, or cannot keep up with uncached reads"},
      {"LAGGING", "it could not show that it was fresh"},
      {"NOLEADER", "it reached no leader in time"},
  });
  const client::Info& info = *node.info;
  if (info.Text("varve_writes_slowed_by") == "flush") {
    notes.emplace_back("writes are slowed, since the leader's flush to the store is behind");
  }
  if (info.Integer("varve_waiting_reads") > 0) {
    notes.push_back(fmt::format("reads at {} wait for memory. See --client-buffers", node.name));
  }
  const std::vector<std::string> words = Split(info.Text("varve_recent_errors"), ' ');
  for (const auto& [word, cause] : kCauses) {
    if (std::ranges::count(words, word) == 0) continue;
    notes.push_back(fmt::format("{} has lately answered {}: {}", node.name, word, cause));
  }
}

void NoteLeadersView(const client::Info& leader, ClusterReport& report) {
  NoteSlowReads(leader, report);
  NoteSlowCommits(leader, report);
  for (const std::string& name : Split(leader.Text("varve_gone_nodes"), ',')) {
    report.notes.push_back(name + " has left in the last 10 minutes");
  }
  if (leader.Text("varve_keys").empty()) return;  // It runs 0.4.0, or the user has prefixes.
  const std::vector<std::string> deputies = Split(leader.Text("varve_deputies"), ',');
  report.summary = fmt::format(
      "About {} keys, and {} in tables and blobs. Deputies: {}. Fresh reads wait for the {}, and "
      "commits for the {}.",
      leader.Integer("varve_keys"), FormatSize(leader.Integer("varve_stored_bytes")),
      deputies.empty() ? "none" : fmt::to_string(fmt::join(deputies, ", ")),
      leader.Text("varve_read_proof"), leader.Text("varve_commit_proof"));
}

void Diagnose(ClusterReport& report) {
  int leaders = 0;
  std::set<std::string> store_states;
  std::string awaited;
  std::set<std::string_view> names;
  for (const NodeReport& node : report.nodes) {
    if (!names.insert(node.name).second) {
      report.problems.push_back("two nodes are named " + node.name);
    }
    if (!node.info.ok()) {
      report.problems.push_back(
          node.impostor ? fmt::format("at {}'s address, {}", node.name, node.info.error().message)
                        : node.name + " does not answer");
      continue;
    }
    DiagnoseNode(node, report.problems);
    NoteLimits(node, report.notes);
    if (node.info->Text("varve_role") == "leader" && ++leaders == 1) {
      NoteLeadersView(*node.info, report);
    }
    if (awaited.empty()) awaited = node.info->Text("varve_awaited_nodes");
    if (!node.lagging()) store_states.insert(node.info->Text("varve_store"));
    // A node that has never been fresh has a lag that means nothing.
    const Duration unheard = std::min(Lag(*node.info), kMaxLag);
    report.now = std::max(report.now, Timestamp{node.info->Integer("varve_applied_ts")} + unheard);
  }
  if (store_states.contains("full")) report.problems.emplace_back("the store is full");
  if (store_states.contains("stalled")) report.problems.emplace_back("the store takes no writes");
  if (leaders == 0) report.problems.emplace_back("there is no leader");
  if (leaders == 0 && !awaited.empty()) report.problems.push_back(WhyNoTakeover(awaited));
  if (leaders > 1) report.problems.emplace_back("the leader is changing");
  // Asking for the pins is a LATEST read, which shows a stall before any node counts as lagging.
  if (!report.pins && report.problems.empty()) {
    report.problems.emplace_back("a LATEST read was not answered in time");
  }
}

Json ToJson(const NodeReport& node) {
  Json json = {{"name", node.name}, {"address", node.address}};
  if (!node.info.ok()) {
    json["error"] = node.info.error().message;
    return json;
  }
  json["role"] = node.info->Text("varve_role");
  json["zone"] = node.info->Text("varve_zone");
  json["version"] = node.info->Text("varve_version");
  json["lagging"] = node.lagging();
  for (const std::string field :
       {"epoch", "lag_ms", "applied_ts", "horizon_ts", "checkpoint_id", "checkpoint_ts",
        "checkpoints_adopted", "ingest_bytes", "format", "newest_format", "keys", "stored_bytes"}) {
    json[field] = node.info->Integer("varve_" + field);
  }
  for (const std::string field : {"reads_per_second", "writes_per_second", "errors_per_second",
                                  "read_p99_ms", "write_p99_ms"}) {
    json[field] = node.info->Real("varve_" + field);
  }
  json["recent_errors"] = Split(node.info->Text("varve_recent_errors"), ' ');
  json["deputies"] = Split(node.info->Text("varve_deputies"), ',');
  const std::optional<double> hit_rate = node.cache_hit_rate();
  json["cache_hit_rate"] = hit_rate ? Json(*hit_rate) : Json();
  return json;
}

}  // namespace

std::optional<double> NodeReport::cache_hit_rate() const {
  const double hits = info->Real("varve_cache_hits");
  const double misses = info->Real("varve_cache_misses");
  if (hits + misses == 0) return std::nullopt;
  return hits / (hits + misses);
}

std::string ToJson(const ClusterReport& report) {
  Json json = {{"healthy", report.problems.empty()},
               {"problems", report.problems},
               {"notes", report.notes},
               {"summary", report.summary},
               {"now_ts", report.now.value},
               {"nodes", Json::array()},
               {"pins", report.pins ? Json::array() : Json()}};
  for (const NodeReport& node : report.nodes) json["nodes"].push_back(ToJson(node));
  for (const PinReport& pin : report.pins.value_or(std::vector<PinReport>())) {
    json["pins"].push_back(
        {{"id", pin.id}, {"ts", pin.ts.value}, {"seconds_left", pin.seconds_left}});
  }
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

void Surveyor::LogInAs(const client::Credentials& login) {
  if (login.accounts() == credentials_.accounts()) return;
  credentials_.user = login.user;
  credentials_.password = login.password;
  credentials_.spares = login.spares;
  connections_.clear();
}

Task<ClusterReport> Surveyor::Survey(std::string cluster_id, std::vector<client::NodeEntry> nodes) {
  std::ranges::sort(nodes, {}, &client::NodeEntry::name);
  std::erase_if(connections_, [&nodes](const auto& entry) {
    return std::ranges::count(nodes, entry.first, &client::NodeEntry::address) == 0;
  });

  TaskScope asking;
  std::vector<Future<Result<client::Info>>> answers;
  for (const client::NodeEntry& node : nodes) {
    credentials_.advertised.insert(node.address);
    auto& connection =
        connections_.try_emplace(node.address, node.address, credentials_).first->second;
    answers.push_back(Start(asking, client::FetchInfo(connection, kSurveyTimeout)));
  }
  ClusterReport report;
  for (size_t i = 0; i < nodes.size(); ++i) {
    report.nodes.push_back(ReportOf(nodes[i], cluster_id, co_await answers[i]));
  }
  if (auto pins = co_await FetchPins(report.nodes); pins.ok()) report.pins = *std::move(pins);
  Diagnose(report);
  co_return report;
}

Task<Result<std::vector<PinReport>>> Surveyor::FetchPins(const std::vector<NodeReport>& nodes) {
  const auto fresh = std::ranges::find_if(
      nodes, [](const NodeReport& node) { return node.info.ok() && !node.lagging(); });
  if (fresh == nodes.end()) co_return Error{ErrorCode::kLagging, "no node is fresh"};
  CO_ASSIGN_OR_RETURN(const Bytes reply,
                      co_await connections_.at(fresh->address).Call({"PINS"}, kSurveyTimeout));
  client::ReplyReader reader(reply.view());
  std::vector<PinReport> pins(reader.Array());
  for (PinReport& pin : pins) {
    reader.ExpectArray(3);
    pin = {reader.Integer(), {reader.Integer()}, reader.Integer()};
  }
  CO_RETURN_IF_ERROR(reader.Finish());
  std::ranges::sort(pins, {}, &PinReport::ts);
  co_return pins;
}

}  // namespace varve
