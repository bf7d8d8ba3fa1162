// Redis's commands for looking into one node: its slow log, its clients, its time and its size.
#include "server/commands/redis/inspection.h"

#include <algorithm>
#include <array>
#include <set>

#include "server/commands/arguments.h"
#include "server/data_size.h"

namespace varve::resp {
namespace {

constexpr std::string_view kThresholdName = "slowlog-log-slower-than";

void AddEntry(const SlowLog::Entry& entry, bool with_waits, Reply& reply) {
  reply.Array(with_waits ? 7 : 6);
  reply.Integer(entry.id);
  reply.Integer((entry.ended - Timestamp{}) / 1s);
  reply.Integer(entry.took / 1us);
  reply.Array(entry.words.size());
  for (const std::string& word : entry.words) reply.Bulk(word);
  reply.Bulk(entry.address);
  reply.Bulk(entry.client_name);
  if (!with_waits) return;
  reply.Map(entry.waits.size());
  for (const auto& [name, wait] : entry.waits) {
    reply.Bulk(name);
    reply.Integer(wait / 1us);
  }
}

Status GetSlowLog(Call call, Arguments arguments) {
  int64_t count = 10;
  bool with_waits = arguments.Take("withwaits");
  if (!with_waits && !arguments.done()) {
    ASSIGN_OR_RETURN(count, ParseNumber(*arguments.Text()));
    with_waits = arguments.Take("withwaits");
  }
  if (count < -1) return Invalid("count should be greater than or equal to -1");
  if (!arguments.done()) return arguments.Unexpected();
  std::deque<SlowLog::Entry> entries = call.client.service.slow_log.entries();
  if (count >= 0 && count < std::ssize(entries)) entries.resize(count);
  call.reply.Array(entries.size());
  for (const SlowLog::Entry& entry : entries) AddEntry(entry, with_waits, call.reply);
  return kOk;
}

Status RunSlowLog(Call call) {
  SlowLog& log = call.client.service.slow_log;
  Arguments arguments(call.request, 1);
  if (arguments.Take("get")) return GetSlowLog(call, arguments);
  if (arguments.left() == 1 && arguments.Take("len")) {
    call.reply.Integer(std::ssize(log.entries()));
  } else if (arguments.left() == 1 && arguments.Take("reset")) {
    log.Reset();
    call.reply.Ok();
  } else {
    return Invalid(
        "unknown subcommand {} or wrong number of arguments: SLOWLOG has GET, LEN and RESET",
        Quoted(call.request[1]));
  }
  return kOk;
}

Status GetThreshold(Call call) {
  call.reply.Map(1);
  call.reply.Bulk(kThresholdName);
  call.reply.Bulk(std::to_string(call.client.service.slow_log.threshold() / 1us));
  return kOk;
}

Status SetThreshold(Call call) {
  ASSIGN_OR_RETURN(const Ending ending, ParseEnding(call.request, 4, 4));
  RETURN_IF_ERROR(CheckDeadline(WithDeadline(Configure{}, ending.deadline),
                                call.client.service.node.view()->EstimateTime(Now()).ts));
  ASSIGN_OR_RETURN(const int64_t us, ParseNumber(call.request[3]));
  call.client.service.slow_log.set_threshold(us * 1us);
  call.reply.Ok();
  return kOk;
}

// Which clients a command is about. What is empty matches all.
struct ClientFilter {
  bool Matches(const Client& client) const {
    return is_normal && (ids.empty() || ids.contains(client.id)) &&
           address.value_or(client.address) == client.address &&
           user.value_or(client.user().name) == client.user().name;
  }

  std::set<int64_t> ids;
  std::optional<std::string> address;
  std::optional<std::string> user;
  bool is_normal = true;  // There are no clients of Redis's other types.
  bool skips_caller = true;
};

Result<bool> IsNormalType(std::string_view type) {
  for (const std::string_view known : {"normal", "master", "replica", "slave", "pubsub"}) {
    if (IsWord(type, known)) return known == "normal";
  }
  return Invalid("Unknown client type {}", Quoted(type));
}

Status AddId(std::string_view text, ClientFilter& filter) {
  ASSIGN_OR_RETURN(const int64_t id, ParseNumber(text));
  filter.ids.insert(id);
  return kOk;
}

Result<ClientFilter> ParseList(const Request& request) {
  ClientFilter filter;
  Arguments arguments(request, 2);
  if (arguments.left() == 2 && arguments.Take("type")) {
    ASSIGN_OR_RETURN(filter.is_normal, IsNormalType(*arguments.Text()));
  } else if (arguments.left() >= 2 && arguments.Take("id")) {
    while (!arguments.done()) RETURN_IF_ERROR(AddId(*arguments.Text(), filter));
  }
  if (!arguments.done()) return SyntaxError();
  return filter;
}

Result<ClientFilter> ParseKill(const Request& request) {
  if (request.size() == 3) {
    return ClientFilter{.address = std::string(request[2]), .skips_caller = false};
  }
  if (request.size() == 2 || request.size() % 2 != 0) return SyntaxError();
  ClientFilter filter;
  for (size_t i = 2; i < request.size(); i += 2) {
    const std::string_view value = request[i + 1];
    if (IsWord(request[i], "id") && filter.ids.empty()) {
      RETURN_IF_ERROR(AddId(value, filter));
    } else if (IsWord(request[i], "addr")) {
      filter.address = value;
    } else if (IsWord(request[i], "user")) {
      filter.user = value;
    } else if (IsWord(request[i], "type")) {
      ASSIGN_OR_RETURN(filter.is_normal, IsNormalType(value));
    } else if (IsWord(request[i], "skipme") && (IsWord(value, "yes") || IsWord(value, "no"))) {
      filter.skips_caller = IsWord(value, "yes");
    } else {
      return SyntaxError();
    }
  }
  return filter;
}

std::string Describe(const Client& client) {
  const Instant now = Now();
  std::string flags = std::string(client.multi ? "x" : "") + (client.read_only ? "r" : "");
  return fmt::format(
      "id={} addr={} name={} age={} idle={} flags={} db=0 multi={} watch={} cmd={} user={} "
      "resp={}\n",
      client.id, client.address, client.name, Elapsed(client.connected_at, now) / 1s,
      Elapsed(client.last_input, now) / 1s, flags.empty() ? "N" : flags,
      client.multi ? std::ssize(client.multi->steps) : -1, client.watches.since.size(),
      client.last_command, client.user().name, static_cast<int>(client.reply.protocol()));
}

Task<Status> ListClients(Call call) {
  CO_ASSIGN_OR_RETURN(const ClientFilter filter, ParseList(call.request));
  const Service& service = call.client.service;
  const auto describe = [filter](const Client& client) {
    return std::pair(client.id, filter.Matches(client) ? Describe(client) : "");
  };
  const size_t expected = filter.ids.empty() ? service.connections.load() : 1;
  CO_ASSIGN_OR_RETURN(
      const std::string text,
      co_await service.clients.Gather(describe, expected, call.client.session.reservation()));
  call.reply.Text(text);
  co_return kOk;
}

Task<Status> KillClients(Call call) {
  CO_ASSIGN_OR_RETURN(const ClientFilter filter, ParseKill(call.request));
  const auto killed = std::make_shared<int64_t>();
  co_await call.client.service.clients.ForEach(
      [filter, killed, caller = call.client.id](const Client& client) {
        const bool kills = client.id != caller && filter.Matches(client);
        *killed += kills ? 1 : 0;
        return kills;
      });
  // The caller gets its reply first.
  call.client.quitting = !filter.skips_caller && filter.Matches(call.client);
  *killed += call.client.quitting ? 1 : 0;
  if (call.request.size() > 3) {
    call.reply.Integer(*killed);
  } else if (*killed > 0) {
    call.reply.Ok();
  } else {
    co_return Invalid("No such client");
  }
  co_return kOk;
}

Status RunTime(Call call) {
  const Duration now = call.client.service.node.view()->EstimateTime(Now()).ts - Timestamp{};
  call.reply.Array(2);
  call.reply.Bulk(std::to_string(now / 1s));
  call.reply.Bulk(std::to_string((now % 1s).count()));
  return kOk;
}

Status RunDbSize(Call call) {
  call.reply.Integer(DataSize::Of(*call.client.service.node.view()).keys);
  return kOk;
}

// Valkey's tools ask for this before they count keys.
Status GetDatabases(Call call) {
  call.reply.Map(1);
  call.reply.Bulk("databases");
  call.reply.Bulk("1");
  return kOk;
}

constexpr CommandSpec kGetDatabases{"config", -2, UserRole::kRead, GetDatabases, kKeyless};
constexpr CommandSpec kListClients{"client", -2, UserRole::kAdmin, ListClients};
constexpr CommandSpec kKillClients{"client", -2, UserRole::kAdmin, KillClients};
constexpr CommandSpec kGetThreshold{"config", -2, UserRole::kRead, GetThreshold, kKeyless};
constexpr CommandSpec kSetThreshold{"config", -2, UserRole::kAdmin, SetThreshold};

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"dbsize", 1, UserRole::kRead, RunDbSize, kReadsRows},
    {"slowlog", -2, UserRole::kAdmin, RunSlowLog},
    {"time", 1, UserRole::kRead, RunTime, kQueues | kKeyless},
});

}  // namespace

const CommandSpec* RefineClient(const Request& request) {
  if (IsWord(request[1], "list")) return &kListClients;
  return IsWord(request[1], "kill") ? &kKillClients : nullptr;
}

const CommandSpec* RefineNodeConfig(const Request& request) {
  if (request.size() == 3 && IsWord(request[1], "get") && IsWord(request[2], "databases")) {
    return &kGetDatabases;
  }
  if (request.size() < 3 || !IsWord(request[2], kThresholdName)) return nullptr;
  if (request.size() == 3 && IsWord(request[1], "get")) return &kGetThreshold;
  const bool alone =
      request.size() == 4 ||
      (request.size() == 6 && (IsWord(request[4], "notafter") || IsWord(request[4], "maxts")));
  return alone && IsWord(request[1], "set") ? &kSetThreshold : nullptr;
}

std::span<const CommandSpec> InspectionCommands() { return kCommands; }

}  // namespace varve::resp
