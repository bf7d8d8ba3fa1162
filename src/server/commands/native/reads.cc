// Varve's own reads.
#include <array>

#include "base/async.h"
#include "base/turn_meter.h"
#include "server/commands/arguments.h"
#include "server/commands/command.h"
#include "server/commands/values.h"

namespace varve::resp {
namespace {

Status PlanNow(const Call& /*call*/, Read& read) {
  read.when = When::Latest();
  return kOk;
}

void TellTimestamp(const Read& read, Reply& reply) { reply.Integer(read.found.ts); }

Status PlanGetAt(const Call& call, Read& read) {
  ASSIGN_OR_RETURN(read.when, ParseWhen(call.request[1]));
  return PlanKeys(call.request, 2, read);
}

void TellVersions(const Read& read, Reply& reply) {
  reply.Array(2);
  reply.Integer(read.found.ts);
  reply.Array(read.found.entries.size());
  for (const Entry& entry : read.found.entries) {
    reply.Array(2);
    AddValue(entry, reply);
    reply.Integer(entry.version);
  }
}

char* AfterValue(char* out, Timestamp version) {
  return fmt::format_to(out, FMT_COMPILE("\r\n:{}\r\n"), version.value);
}

// A row is [key, value, version], and perhaps its expiry. Each protocol has its own nil.
template <bool kWithExpiry>
const RowFormat& FormatOfRows(bool keys_only, Protocol protocol) {
  static constexpr auto kWith = [](char* (*before_value)(char*, size_t)) {
    constexpr auto kBeforeKey = [](char* out, size_t size) {
      if constexpr (kWithExpiry) return fmt::format_to(out, FMT_COMPILE("*4\r\n${}\r\n"), size);
      return fmt::format_to(out, FMT_COMPILE("*3\r\n${}\r\n"), size);
    };
    constexpr auto kAfterVersion = [](char* out, Timestamp expires_ts) {
      return fmt::format_to(out, FMT_COMPILE(":{}\r\n"), expires_ts.value);
    };
    return RowFormat{kBeforeKey, before_value, AfterValue, kWithExpiry ? +kAfterVersion : nullptr};
  };
  static constexpr RowFormat kRows = kWith(
      [](char* out, size_t size) { return fmt::format_to(out, FMT_COMPILE("\r\n${}\r\n"), size); });
  static constexpr RowFormat kKeysInResp2 =
      kWith([](char* out, size_t) { return fmt::format_to(out, FMT_COMPILE("\r\n$-1")); });
  static constexpr RowFormat kKeysInResp3 =
      kWith([](char* out, size_t) { return fmt::format_to(out, FMT_COMPILE("\r\n_")); });
  if (!keys_only) return kRows;
  return protocol == Protocol::kResp3 ? kKeysInResp3 : kKeysInResp2;
}

Status PlanRange(const Call& call, Read& read) {
  ASSIGN_OR_RETURN(read.when, ParseWhen(call.request[1]));
  bool with_expiries = false;
  ASSIGN_OR_RETURN(RangeQuery query, ParseRange(call.request, /*paged=*/true, &with_expiries));
  const auto format_of = with_expiries ? FormatOfRows<true> : FormatOfRows<false>;
  query.format = &format_of(query.keys_only, call.reply.protocol());
  read.query = std::move(query);
  return kOk;
}

Task<> TellPage(const Read& read, Call call) {
  const Page& page = std::get<Page>(read.other);
  Reply& reply = call.reply;
  reply.Array(3);
  reply.Integer(page.ts);
  reply.BulkOrNil(page.next);
  reply.Array(page.rows.size());
  for (TurnMeter turn; const Bytes& piece : page.pieces) {
    reply.bytes().Append(piece);
    // Sending a byte takes about half as long as reading it did.
    if (!turn.Spend(piece.size() / 2)) continue;
    call.client.on_progress();
    co_await Yield();
  }
}

Status PlanHistory(const Call& call, Read& read) {
  Arguments arguments(call.request, 2);
  size_t limit = kMaxPageRows + 1;  // One more shows that the reply would not be whole.
  if (arguments.Take("limit")) {
    ASSIGN_OR_RETURN(limit, arguments.Limit());
  }
  if (!arguments.done()) return arguments.Unexpected();
  read.when = When::Latest();
  read.query = Read::OfHistory{limit};
  read.keys.push_back(call.request[1]);
  return kOk;
}

void TellHistory(const Read& read, Reply& reply) {
  const auto& history = std::get<std::vector<HistoryEntry>>(read.other);
  if (history.size() > kMaxPageRows) {
    return reply.Fail(Invalid(
        "the history of {} has over {} versions; ask for the newest with LIMIT, and for earlier "
        "ones with GETAT",
        Quoted(read.keys.front()), kMaxPageRows));
  }
  reply.Array(history.size());
  for (const HistoryEntry& entry : history) {
    reply.Array(2);
    reply.Integer(entry.version);
    reply.BulkOrNil(entry.value);
  }
}

Task<Status> RunDigest(Call call) {
  CO_ASSIGN_OR_RETURN(const When when, ParseWhen(call.request[1]));
  CO_ASSIGN_OR_RETURN(RangeQuery query, ParseRange(call.request, /*paged=*/false));
  CO_RETURN_IF_ERROR(call.client.user().CheckRange(query.range));
  Session& session = call.client.session;
  // It has no time limit, so a client that may have timed out is taken to have.
  const auto given_up = [&session] {
    if (session.may_be_abandoned()) session.Abandon();
    return session.abandoned();
  };
  Result<Digest> hashed =
      co_await Within([&given_up] { return given_up() ? kLongAgo : Now() + kInspectionInterval; },
                      session.Hash(when, std::move(query.range)));
  if (given_up() && !hashed.ok()) co_return GivenUp();
  CO_ASSIGN_OR_RETURN(const Digest digest, std::move(hashed));
  call.reply.Array(3);
  call.reply.Integer(digest.ts);
  call.reply.Integer(static_cast<int64_t>(digest.rows));
  call.reply.Bulk(digest.hex);
  co_return kOk;
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"now", 1, UserRole::kRead, Reader{PlanNow, TellTimestamp}},
    {"getat", -3, UserRole::kRead, Reader{PlanGetAt, TellVersions}, 0, {2, -1, 1}},
    {"range", -2, UserRole::kRead, Reader{PlanRange, TellPage}},
    {"history", -2, UserRole::kRead, Reader{PlanHistory, TellHistory}, 0, kOneKey},
    {"digest", -2, UserRole::kRead, RunDigest, kReadsRows | kChecksPrefixes},
});

}  // namespace

std::span<const CommandSpec> ReadCommands() { return kCommands; }

}  // namespace varve::resp
