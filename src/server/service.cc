#include "server/service.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <fstream>

#include <fmt/ranges.h>

#include "base/counter.h"
#include "base/limits.h"
#include "log/deputation.h"
#include "sequencer/throttle.h"
#include "server/data_size.h"

namespace varve::resp {
namespace {

// Adds fields to one section.
class Section {
 public:
  Section(std::vector<InfoField>& fields, std::string_view name) : fields_(fields), name_(name) {}

  template <typename T>
  void Add(std::string name, const T& value, std::string_view help, bool cumulative = false) {
    InfoField& field = fields_.emplace_back(name_, std::move(name), "", help, cumulative);
    if constexpr (std::is_integral_v<T>) {
      field.value = static_cast<int64_t>(value);
    } else if constexpr (std::is_floating_point_v<T>) {
      field.value = value;
    } else {
      field.value = std::string(value);
    }
  }

 private:
  std::vector<InfoField>& fields_;
  std::string_view name_;
};

int64_t ResidentBytes() {
  int64_t total_pages = 0;
  int64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages;
  return resident_pages * getpagesize();
}

double Seconds(timeval time) {
  return std::chrono::duration<double>(time.tv_sec * 1s + time.tv_usec * 1us).count();
}

void AddProcess(const Service& service, std::vector<InfoField>& fields) {
  Section server(fields, "Server");
  server.Add("redis_version", kRedisVersion, "The Redis release that plain commands follow");
  server.Add("redis_mode", "standalone", "Every node takes every key");
  server.Add("process_id", getpid(), "The process's id");
  server.Add("tcp_port", service.port, "The port for clients");
  server.Add("uptime_in_seconds", (std::chrono::steady_clock::now() - service.started) / 1s,
             "Seconds since the node began to serve");

  Section(fields, "Persistence").Add("loading", 0, "A node listens only once it can serve");
  Section(fields, "Replication").Add("role", "master", "Every node takes writes");

  Section clients(fields, "Clients");
  clients.Add("connected_clients", service.connections.load(), "Open client connections");
  clients.Add("blocked_clients", service.blocked.load(), "Connections that wait in CHANGES BLOCK");
  clients.Add("maxclients", service.options.max_connections, "The limit on client connections");

  Section memory(fields, "Memory");
  const int64_t resident = ResidentBytes();
  memory.Add("used_memory", resident, "The same as used_memory_rss");
  memory.Add("used_memory_rss", resident, "Resident memory, in bytes");
  memory.Add("varve_buffer_bytes", service.memory.used(), "Memory held by client connections");
  memory.Add("varve_read_bytes", service.reads.held(), "Memory set aside for reads");
  memory.Add("varve_waiting_reads", service.reads.waiting(), "Reads that are waiting for memory");
  memory.Add("varve_cache_memory_bytes", service.cache.memory_bytes(), "Bytes in the memory cache");
  memory.Add("varve_cache_disk_bytes", service.cache.disk_bytes(), "Bytes in the disk cache");

  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  Section cpu(fields, "CPU");
  cpu.Add("used_cpu_sys", Seconds(usage.ru_stime), "CPU seconds in the kernel", true);
  cpu.Add("used_cpu_user", Seconds(usage.ru_utime), "CPU seconds outside the kernel", true);
}

void AddLoad(const Service& service, std::vector<InfoField>& fields) {
  Section stats(fields, "Stats");
  for (const Counter* counter : Counter::All()) {
    const auto add_as = [&](const char* name) {
      stats.Add(name, counter->total(), counter->help(), true);
    };
    if (counter->name() == "commands") add_as("total_commands_processed");
    if (counter->name() == "accepted_connections") add_as("total_connections_received");
  }
  const RecentLoad::Summary recent = service.load.Summarize(Now());
  uint64_t errors = 0;
  std::vector<std::string> words;
  for (const auto& [word, count] : recent.errors) {
    errors += count;
    words.push_back(word);
  }
  const auto add_rate = [&](const char* name, uint64_t count, std::string_view help) {
    stats.Add(name, std::round(10 * recent.PerSecond(count)) / 10, help);
  };
  add_rate("varve_reads_per_second", recent.reads.count(), "Reads, over the last 5 to 10 s");
  add_rate("varve_writes_per_second", recent.writes.count(), "Writes, over that time");
  add_rate("varve_errors_per_second", errors, "Error replies, over that time");
  stats.Add("varve_read_p99_ms", recent.reads.PercentileMs(0.99), "The p99 of those reads");
  stats.Add("varve_write_p99_ms", recent.writes.PercentileMs(0.99), "The p99 of those writes");
  stats.Add("varve_recent_errors", fmt::to_string(fmt::join(words, " ")),
            "The first words of those errors");
}

void AddKeyspace(const View& view, std::vector<InfoField>& fields) {
  const DataSize size = DataSize::Of(view);
  Section keyspace(fields, kKeyspaceSection);
  keyspace.Add("db0", fmt::format("keys={},expires=0,avg_ttl=0", size.keys), "As in Redis");
  keyspace.Add("varve_keys", size.keys, "An estimate of the number of keys");
  keyspace.Add("varve_stored_bytes", size.stored_bytes, "The checkpoint's tables and blobs");
}

std::string GoneNodes(const Node& node) {
  const std::vector<Member> live = node.members();
  std::vector<std::string> names;
  for (const Member& member : node.recent_members()) {
    if (std::ranges::count(live, member.name, &Member::name) == 0) names.push_back(member.name);
  }
  return fmt::to_string(fmt::join(names, ","));
}

void AddPins(const View& view, Section& varve) {
  const Timestamp now = view.EstimateTime(Now()).steady();
  size_t live = 0;
  Timestamp oldest;
  for (const Pin& pin : view.state->pins) {
    if (pin.steady_expiry > now) oldest = live++ == 0 ? pin.ts : std::min(oldest, pin.ts);
  }
  varve.Add("varve_pins", live, "Live pins");
  varve.Add("varve_oldest_pin_ts", oldest.value, "The oldest pinned timestamp, or 0");
}

void AddCursors(const View& view, std::vector<InfoField>& fields) {
  Section varve(fields, "Varve");
  Duration most{};
  for (const FeedCursor& cursor : view.state->cursors) {
    const Duration lag = std::max(view.applied_ts() - cursor.ts, Duration{});
    most = std::max(most, lag);
    varve.Add("varve_cursor_lag_ms", lag / 1ms, "How far a cursor is behind what is applied here");
    fields.back().cursor = cursor.name;
  }
  varve.Add("varve_cursors", view.state->cursors.size(), "Cursors of the change feed");
  varve.Add("varve_oldest_cursor_lag_ms", most / 1ms, "The most that a cursor is behind, or 0");
  varve.Add("varve_change_list_bytes", view.change_lists->bytes(),
            "Memory held for feeds that are behind the checkpoint");
}

void AddBudget(const Allowance& allowance, Section& varve) {
  const double rate = allowance.bytes_per_second;
  varve.Add("varve_budget_bytes_per_second", std::isinf(rate) ? -1 : static_cast<int64_t>(rate),
            "How fast background work may write, or -1 for no limit");
  varve.Add("varve_budget_set_by", allowance.reason, "What set that rate");
  for (const Chore chore : kChores) {
    varve.Add(fmt::format("varve_{}_backlog_bytes", NameOf(chore)), allowance.backlog[chore],
              "About how much this kind of compaction has left to write");
  }
}

void AddProofs(const Node& node, const View& view, Section& varve) {
  std::string_view proof = "store";
  std::string_view slowed_by;
  if (view.leased && node.freezes().counted()) {
    proof = "clock";
  } else if (!view.panel) {
    slowed_by = view.state->settings.deputies > 0 ? "seats" : "";
  } else if (node.reads_await_date()) {
    slowed_by = "notafter";
  } else {
    proof = "deputies";
  }
  varve.Add("varve_read_proof", proof, "What this node's fresh reads wait for");
  varve.Add("varve_reads_slowed_by", slowed_by, "Why that is the store, in spite of deputies");
  const Settings& settings = view.state->settings;
  const bool held =
      IsDurable(settings) && view.panel && view.panel->durable && !view.state->store_full;
  varve.Add("varve_commit_proof", held ? "deputies" : "store",
            "What the cluster's commits wait for");
  varve.Add("varve_durability", DurabilityOf(settings), "The setting `durability`");
  const auto deputies =
      view.panel ? std::span(view.panel->seats).subspan(1) : std::span<const Panel::Seat>();
  varve.Add("varve_deputies", NamesOf(deputies, ","), "The deputies that the log names");
  varve.Add("varve_deputies_wanted", view.state->settings.deputies, "The setting `deputies`");
}

std::string StoreState(const Service& service, const View& view) {
  if (service.options.cut_off_from_store()) return "unreachable";
  if (view.state->store_full) return "full";
  return view.LogHasStalled(Now()) ? "stalled" : "ok";
}

void AddNode(const Service& service, std::vector<InfoField>& fields) {
  const Node& node = service.node;
  const ViewPtr view = node.view();
  // A node that has never been fresh has lagged for as long as it has run, and past the limit.
  const auto uptime = std::chrono::steady_clock::now() - service.started;
  const auto lag_ms = [&](Duration lag) {
    return std::clamp<int64_t>(lag / 1ms, 0, (uptime + 2 * kMaxLag) / 1ms);
  };

  Section varve(fields, "Varve");
  varve.Add("varve_version", VARVE_VERSION, "Varve's release");
  varve.Add("varve_format", int64_t{view->state->format}, "The format that the cluster is in");
  varve.Add("varve_newest_format", int64_t{NewestFormat()},
            "The newest format that this node reads");
  varve.Add("varve_cluster_id", fmt::format("{:016x}", view->checkpoint->storage().cluster.value),
            "The id that the cluster drew when it was made");
  if (const std::optional<Origin>& origin = service.options.origin) {
    varve.Add("varve_restored_from", fmt::format("{:016x}", origin->backup_store.value),
              "The id of the backup store that the cluster was restored from");
    varve.Add("varve_restored_ts", origin->ts.value, "The timestamp of that backup");
    varve.Add("varve_restored_on_ts", view->state->restored_on.value,
              "The timestamp from which this cluster's own history begins");
  }
  varve.Add("varve_name", node.self().name, "This node's name");
  varve.Add("varve_zone", node.self().zone, "This node's zone");
  varve.Add("varve_role", view->leading ? "leader" : "follower", "Whether this node leads");
  varve.Add("varve_leader", view->leadership->name, "The node that leads this epoch");
  varve.Add("varve_epoch", view->leadership->epoch.number, "Rises with each change of leader");
  AddProofs(node, *view, varve);
  varve.Add("varve_writes_slowed_by",
            view->leading && Throttle(node.tuning()).Slows(*view) ? "flush" : "",
            "Why this node, as leader, holds writes back");
  varve.Add("varve_gone_nodes", GoneNodes(node), "Nodes that left in the last 10 minutes");
  varve.Add("varve_awaited_nodes", node.awaited(),
            "The last leader and its deputies, while this node needs one of them to take over");
  std::string reigns;
  for (const Reign& reign : view->state->reigns) {
    reigns += fmt::format("{}{:016x}@{}", reigns.empty() ? "" : " ", reign.nonce, reign.after_ts);
  }
  varve.Add("varve_reigns", reigns,
            "The latest epochs' nonces, and the timestamps that they follow");
  varve.Add("varve_applied_ts", view->applied_ts().value, "The newest timestamp applied here");
  varve.Add("varve_lag_ms", lag_ms(view->Lag(Now())),
            "Milliseconds since this node last knew that it was current");
  varve.Add("varve_leader_lag_ms", lag_ms(view->Unvouched(Now())),
            "Milliseconds since a leader last told this node that it was current");
  varve.Add("varve_horizon_ts", view->horizon().value, "The oldest readable timestamp");
  varve.Add("varve_checkpoint_id", view->checkpoint->id().value, "The adopted checkpoint");
  varve.Add("varve_checkpoint_ts", view->checkpoint->cut_ts().value, "Where that checkpoint ends");
  varve.Add("varve_checkpoints_adopted", node.checkpoints_adopted(), "Pickups", true);
  varve.Add("varve_ingest_bytes", view->ingest_bytes(), "Memory held by ingest");
  varve.Add("varve_store", StoreState(service, *view),
            "Whether the store answers and takes writes");
  varve.Add("varve_store_refuses", service.options.refused_folders(),
            "The store's folders in which this node's writes keep failing");
  AddBudget(node.allowance(), varve);
  AddPins(*view, varve);
  AddCursors(*view, fields);
}

}  // namespace

std::vector<InfoField> Service::Info() const {
  std::vector<InfoField> fields;
  AddProcess(*this, fields);
  AddLoad(*this, fields);
  AddKeyspace(*node.view(), fields);
  AddNode(*this, fields);
  Section counters(fields, "Counters");
  for (const Counter* counter : Counter::All()) {
    counters.Add(fmt::format("varve_{}", counter->name()), counter->total(), counter->help(), true);
  }
  return fields;
}

}  // namespace varve::resp
