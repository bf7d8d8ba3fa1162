// Redis's reads.
#include <algorithm>
#include <array>
#include <charconv>

#include "base/async.h"
#include "server/commands/arguments.h"
#include "server/commands/command.h"
#include "server/commands/redis/glob.h"
#include "server/commands/values.h"

namespace varve::resp {
namespace {

Status PlanValues(const Call& call, Read& read) { return PlanKeys(call.request, 1, read); }

Status PlanSizes(const Call& call, Read& read) {
  read.query = Read::OfKeys{{.size = 0}};
  return PlanValues(call, read);
}

Status PlanGetRange(const Call& call, Read& read) {
  ASSIGN_OR_RETURN(const int64_t first, ParseNumber(call.request[2]));
  ASSIGN_OR_RETURN(const int64_t last, ParseNumber(call.request[3]));
  read.query = Read::OfKeys{{.ends = {{first, last}}}};
  read.keys.push_back(call.request[1]);
  return kOk;
}

const Entry& Only(const Read& read) { return read.found.entries.front(); }

void TellValue(const Read& read, Reply& reply) { AddValue(Only(read), reply); }
void TellPart(const Read& read, Reply& reply) { reply.Bulk(Only(read).value); }

void TellValues(const Read& read, Reply& reply) {
  reply.Array(read.found.entries.size());
  for (const Entry& entry : read.found.entries) AddValue(entry, reply);
}

void TellCount(const Read& read, Reply& reply) {
  reply.Integer(std::ranges::count_if(read.found.entries, &Entry::present));
}

void TellSize(const Read& read, Reply& reply) {
  reply.Integer(static_cast<int64_t>(Only(read).value_size));
}

void TellType(const Read& read, Reply& reply) {
  reply.Simple(Only(read).present() ? "string" : "none");
}

struct ScanOptions {
  uint64_t cursor = 0;
  std::string_view pattern = "*";
  size_t count = 10;
  bool wants_strings = true;
};

Result<ScanOptions> ParseScan(const Request& request) {
  ScanOptions options;
  const std::string_view cursor = request[1];
  const auto [rest, error] = std::from_chars(cursor.begin(), cursor.end(), options.cursor);
  if (error != std::errc() || rest != cursor.end()) return Invalid("invalid cursor");
  for (Arguments arguments(request, 2); !arguments.done();) {
    if (arguments.left() < 2) return SyntaxError();
    if (arguments.Take("match")) {
      options.pattern = *arguments.Text();
      RETURN_IF_ERROR(CheckPattern(options.pattern));
    } else if (arguments.Take("count")) {
      ASSIGN_OR_RETURN(const int64_t count, arguments.Number());
      if (count < 1) return SyntaxError();
      options.count = std::min<size_t>(count, kMaxPageRows);
    } else if (arguments.Take("type")) {
      options.wants_strings = IsWord(*arguments.Text(), "string");
    } else {
      return SyntaxError();
    }
  }
  return options;
}

struct Matches {
  std::vector<std::string_view> keys;
  std::optional<std::string> next;  // The last key looked at, unless the scan is over.
};

// If the pattern is a costly one, gives way to other connections, and ends the page early.
Task<Matches> MatchingKeys(const Page& page, std::string_view pattern) {
  constexpr size_t kStepsPerTurn = 1'000'000;
  constexpr size_t kStepsPerPage = 100'000'000;
  Matches matches{.next = page.next};
  size_t steps = 0;
  size_t turn_end = kStepsPerTurn;
  for (const PageRow& row : page.rows) {
    if (MatchesGlob(pattern, row.key)) matches.keys.push_back(row.key);
    steps += pattern.size() * row.key.size();
    if (steps >= kStepsPerPage) {
      matches.next = row.key;
      break;
    }
    if (steps < turn_end) continue;
    turn_end = steps + kStepsPerTurn;
    co_await Yield();
  }
  co_return matches;
}

Error UnknownCursor() {
  return Invalid(
      "invalid cursor: no live node gave it out, or that node has forgotten it; start again from "
      "0, or use RANGE, which keeps nothing on a node");
}

RangeQuery QueryOf(const ScanOptions& options, const std::optional<ScanPosition>& position) {
  RangeQuery query{
      .range = {.prefix = GlobPrefix(options.pattern)}, .limit = options.count, .keys_only = true};
  if (position) query.range.lower = {position->after_key, false};
  return query;
}

Status PlanScan(const Call& call, Read& read) {
  ASSIGN_OR_RETURN(const ScanOptions options, ParseScan(call.request));
  std::optional<ScanPosition> position;
  if (options.cursor != 0) {
    position = call.client.service.scans.Use(options.cursor);
    if (!position) return UnknownCursor();
    read.when = When::At(position->ts);
  }
  // No key has any other type, so there is then nothing to read.
  if (options.wants_strings) read.query = QueryOf(options, position);
  return kOk;
}

Task<> TellPage(const Page& page, Call call) {
  const auto [keys, next] = co_await MatchingKeys(page, ParseScan(call.request)->pattern);
  ScanTable& scans = call.client.service.scans;
  call.reply.Array(2);
  call.reply.Bulk(std::to_string(next ? scans.Add({page.ts, *next}) : 0));
  call.reply.Array(keys.size());
  for (const std::string_view key : keys) call.reply.Bulk(key);
}

Task<> TellScan(const Read& read, Call call) {
  const Page none;
  co_await TellPage(std::holds_alternative<Page>(read.other) ? std::get<Page>(read.other) : none,
                    call);
}

// Behind a balancer, the page before may have come from another node.
Task<Result<ScanPosition>> AskOtherNodes(const Service& service, uint64_t cursor) {
  std::vector<Future<Result<std::optional<ScanPosition>>>> answers;
  for (const Member& member : service.node.members()) {
    if (member.name == service.node.self().name) continue;
    if (!ScanTable::MayBeFrom(cursor, member.name)) continue;
    answers.push_back(service.options.ask_about_cursor(member.client_address, cursor));
  }
  Error failure = UnknownCursor();
  for (auto& answer : answers) {
    const Result<std::optional<ScanPosition>> position = co_await answer;
    if (!position.ok()) {
      failure = MakeError(ErrorCode::kUnavailable, "the node that gave this cursor was asked: {}",
                          position.error().message);
    } else if (const std::optional<ScanPosition>& known = *position) {
      co_return *known;
    }
  }
  co_return failure;
}

Task<Status> RunScanOfOtherNode(Call call) {
  CO_ASSIGN_OR_RETURN(const ScanOptions options, ParseScan(call.request));
  CO_RETURN_IF_ERROR(call.client.user().CheckRange(QueryOf(options, std::nullopt).range));
  CO_ASSIGN_OR_RETURN(const ScanPosition position,
                      co_await AskOtherNodes(call.client.service, options.cursor));
  Page page;
  if (options.wants_strings) {
    CO_ASSIGN_OR_RETURN(page, co_await call.client.session.Range(When::At(position.ts),
                                                                 QueryOf(options, position)));
  }
  co_await TellPage(page, call);
  co_return kOk;
}

constexpr CommandSpec kScanOfOtherNode{"scan", -2, UserRole::kRead, RunScanOfOtherNode,
                                       kReadsRows | kChecksPrefixes};

const CommandSpec* DivertScan(const Client& client, const Request& request) {
  const Result<ScanOptions> options = ParseScan(request);
  const bool is_unknown =
      options.ok() && options->cursor != 0 && !client.service.scans.Use(options->cursor);
  return is_unknown ? &kScanOfOtherNode : nullptr;
}

Status RunScanPosition(Call call) {
  ASSIGN_OR_RETURN(const int64_t cursor, ParseNumber(call.request[1]));
  const std::optional<ScanPosition> position = call.client.service.scans.Use(cursor);
  call.reply.Array(position ? 2 : 0);
  if (position) {
    call.reply.Integer(position->ts);
    call.reply.Bulk(position->after_key);
  }
  return kOk;
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"get", 2, UserRole::kRead, Reader{PlanValues, TellValue}, kQueues, kOneKey},
    {"mget", -2, UserRole::kRead, Reader{PlanValues, TellValues}, kQueues, kAllKeys},
    {"exists", -2, UserRole::kRead, Reader{PlanSizes, TellCount}, kQueues, kAllKeys},
    {"strlen", 2, UserRole::kRead, Reader{PlanSizes, TellSize}, kQueues, kOneKey},
    {"type", 2, UserRole::kRead, Reader{PlanSizes, TellType}, kQueues, kOneKey},
    {"getrange", 4, UserRole::kRead, Reader{PlanGetRange, TellPart}, kQueues, kOneKey},
    {"scan", -2, UserRole::kRead, Reader{PlanScan, TellScan, DivertScan}},
    {"scanposition", 2, UserRole::kAdmin, RunScanPosition},
});

}  // namespace

std::span<const CommandSpec> PlainReadCommands() { return kCommands; }

}  // namespace varve::resp
