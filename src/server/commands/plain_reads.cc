// Redis's reads.
#include <algorithm>
#include <array>
#include <charconv>

#include "base/async.h"
#include "server/commands/arguments.h"
#include "server/commands/command.h"
#include "server/commands/deadline.h"
#include "server/commands/glob.h"
#include "server/commands/values.h"

namespace varve::resp {
namespace {

constexpr ValueRange kNoValue{.size = 0};

void TellValue(Timestamp /*ts*/, std::span<const Entry> entries, Reply& reply) {
  AddValue(entries.front(), reply);
}

std::optional<PointRead> GetAsPointRead(const Call& call) {
  return PointRead{call.when, call.request[1], TellValue};
}

Task<Status> RunGet(Call call) {
  CO_ASSIGN_OR_RETURN(const Entries found, co_await call.Get(Strings(call.request, 1)));
  AddValue(found.entries.front(), call.reply);
  co_return kOk;
}

Task<Status> RunMget(Call call) {
  CO_ASSIGN_OR_RETURN(const Entries found, co_await call.Get(Strings(call.request, 1)));
  call.reply.Array(found.entries.size());
  for (const Entry& entry : found.entries) AddValue(entry, call.reply);
  co_return kOk;
}

Task<Status> RunExists(Call call) {
  CO_ASSIGN_OR_RETURN(const Entries found, co_await call.Get(Strings(call.request, 1), kNoValue));
  call.reply.Integer(std::ranges::count_if(found.entries, &Entry::present));
  co_return kOk;
}

Task<Status> RunStrlen(Call call) {
  CO_ASSIGN_OR_RETURN(const Entries found, co_await call.Get(Strings(call.request, 1), kNoValue));
  call.reply.Integer(static_cast<int64_t>(found.entries.front().value_size));
  co_return kOk;
}

Task<Status> RunType(Call call) {
  CO_ASSIGN_OR_RETURN(const Entries found, co_await call.Get(Strings(call.request, 1), kNoValue));
  call.reply.Simple(found.entries.front().present() ? "string" : "none");
  co_return kOk;
}

// Both ends are inclusive, and a negative one counts from the end of the value.
ValueRange ResolveEnds(int64_t start, int64_t end, int64_t value_size) {
  if (start < 0 && end < 0 && start > end) return kNoValue;
  if (start < 0) start = std::max<int64_t>(value_size + start, 0);
  if (end < 0) end = std::max<int64_t>(value_size + end, 0);
  end = std::min(end, value_size - 1);
  if (start > end) return kNoValue;
  return {static_cast<uint64_t>(start), static_cast<uint64_t>(end - start + 1)};
}

// It learns the size first, so that only the part is fetched.
Task<Status> RunGetRange(Call call) {
  CO_ASSIGN_OR_RETURN(const int64_t start, ParseNumber(call.request[2]));
  CO_ASSIGN_OR_RETURN(const int64_t end, ParseNumber(call.request[3]));
  const std::vector<std::string> key = Strings(call.request, 1, 2);
  const Instant deadline = Now() + kAnswerTimeout;
  CO_ASSIGN_OR_RETURN(const Entries sized, co_await call.Get(key, kNoValue));
  call.when = When::At(sized.ts);
  const auto size = static_cast<int64_t>(sized.entries.front().value_size);
  CO_ASSIGN_OR_RETURN(const Entries found,
                      co_await Within(deadline, call.Get(key, ResolveEnds(start, end, size))));
  call.reply.Bulk(found.entries.front().value);
  co_return kOk;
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

// Gives way to other connections if the pattern is a costly one.
Task<std::vector<std::string_view>> MatchingKeys(const Page& page, std::string_view pattern) {
  constexpr size_t kStepsPerTurn = 1'000'000;
  std::vector<std::string_view> keys;
  size_t steps = 0;
  for (const PageRow& row : page.rows) {
    if (MatchesGlob(pattern, row.key)) keys.push_back(row.key);
    steps += pattern.size() * row.key.size();
    if (steps < kStepsPerTurn) continue;
    steps = 0;
    co_await Yield();
  }
  co_return keys;
}

Task<Status> RunScan(Call call) {
  CO_ASSIGN_OR_RETURN(const ScanOptions options, ParseScan(call.request));
  ScanTable& scans = call.client.service.scans;
  RangeQuery query{
      .range = {.prefix = GlobPrefix(options.pattern)}, .limit = options.count, .keys_only = true};
  if (options.cursor != 0) {
    std::optional<ScanPosition> position = scans.Use(options.cursor);
    if (!position) {
      co_return Invalid(
          "invalid cursor: this node did not give it out, or has forgotten it; start again from 0, "
          "or use RANGE, which can go on at any node");
    }
    call.when = When::At(position->ts);
    query.range.lower = {std::move(position->after_key), false};
  }
  Page page;
  if (options.wants_strings) {
    CO_ASSIGN_OR_RETURN(page, co_await call.client.session.Range(call.when, std::move(query)));
  }
  const std::vector<std::string_view> keys = co_await MatchingKeys(page, options.pattern);
  call.reply.Array(2);
  call.reply.Bulk(std::to_string(page.next ? scans.Add({page.ts, *page.next}) : 0));
  call.reply.Array(keys.size());
  for (const std::string_view key : keys) call.reply.Bulk(key);
  co_return kOk;
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"get", 2, RunGet, kQueues, kOneKey, nullptr, GetAsPointRead},
    {"mget", -2, RunMget, kQueues, kAllKeys},
    {"exists", -2, RunExists, kQueues, kAllKeys},
    {"strlen", 2, RunStrlen, kQueues, kOneKey},
    {"type", 2, RunType, kQueues, kOneKey},
    {"getrange", 4, RunGetRange, kQueues, kOneKey},
    {"scan", -2, RunScan},
});

}  // namespace

std::span<const CommandSpec> PlainReadCommands() { return kCommands; }

}  // namespace varve::resp
