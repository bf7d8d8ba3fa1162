// Varve's own reads.
#include <array>

#include "base/turn_meter.h"
#include "server/commands/arguments.h"
#include "server/commands/command.h"
#include "server/commands/values.h"

namespace varve::resp {
namespace {

Task<Status> RunNow(Call call) {
  CO_ASSIGN_OR_RETURN(const Timestamp ts, co_await call.client.session.Resolve(When::Latest()));
  call.reply.Integer(ts);
  co_return kOk;
}

void TellVersions(Timestamp ts, std::span<const Entry> entries, Reply& reply) {
  reply.Array(2);
  reply.Integer(ts);
  reply.Array(entries.size());
  for (const Entry& entry : entries) {
    reply.Array(2);
    AddValue(entry, reply);
    reply.Integer(entry.version);
  }
}

Task<Status> RunGetAt(Call call) {
  CO_ASSIGN_OR_RETURN(const When when, ParseWhen(call.request[1]));
  CO_ASSIGN_OR_RETURN(const Entries found,
                      co_await call.client.session.Get(when, Strings(call.request, 2)));
  TellVersions(found.ts, found.entries, call.reply);
  co_return kOk;
}

std::optional<PointRead> GetAtAsPointRead(const Call& call) {
  if (call.request.size() != 3) return std::nullopt;
  const Result<When> when = ParseWhen(call.request[1]);
  if (!when.ok()) return std::nullopt;
  return PointRead{*when, call.request[2], TellVersions};
}

Task<Status> RunRange(Call call) {
  CO_ASSIGN_OR_RETURN(const When when, ParseWhen(call.request[1]));
  CO_ASSIGN_OR_RETURN(RangeQuery query, ParseRange(call.request, /*paged=*/true));
  const bool keys_only = query.keys_only;
  CO_ASSIGN_OR_RETURN(const Page page, co_await call.client.session.Range(when, std::move(query)));
  Reply& reply = call.reply;
  reply.Array(3);
  reply.Integer(page.ts);
  reply.BulkOrNil(page.next);
  reply.Array(page.rows.size());
  for (TurnMeter turn; const PageRow& row : page.rows) {
    reply.Array(3);
    reply.Bulk(row.key);
    keys_only ? reply.Nil() : reply.Bulk(row.value);
    reply.Integer(row.version);
    // Values do not count: they are quick to copy, and cheaper to send in one piece.
    if (!turn.Spend(0)) continue;
    // The client takes in this part while the next is encoded.
    call.client.on_progress();
    co_await Yield();
  }
  co_return kOk;
}

Task<Status> RunHistory(Call call) {
  Arguments arguments(call.request, 2);
  size_t limit = kMaxPageRows;
  if (arguments.Take("limit")) {
    CO_ASSIGN_OR_RETURN(limit, arguments.Limit());
  }
  if (!arguments.done()) co_return arguments.Unexpected();
  CO_ASSIGN_OR_RETURN(const auto history,
                      co_await call.client.session.History(std::string(call.request[1]), limit));
  call.reply.Array(history.size());
  for (const HistoryEntry& entry : history) {
    call.reply.Array(2);
    call.reply.Integer(entry.version);
    call.reply.BulkOrNil(entry.value);
  }
  co_return kOk;
}

Task<Status> RunDigest(Call call) {
  CO_ASSIGN_OR_RETURN(const When when, ParseWhen(call.request[1]));
  CO_ASSIGN_OR_RETURN(RangeQuery query, ParseRange(call.request, /*paged=*/false));
  CO_ASSIGN_OR_RETURN(const Digest digest,
                      co_await call.client.session.Hash(when, std::move(query.range)));
  call.reply.Array(3);
  call.reply.Integer(digest.ts);
  call.reply.Integer(static_cast<int64_t>(digest.rows));
  call.reply.Bulk(digest.hex);
  co_return kOk;
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"now", 1, RunNow},
    {"getat", -3, RunGetAt, 0, {2, -1, 1}, nullptr, GetAtAsPointRead},
    {"range", -2, RunRange},
    {"history", -2, RunHistory, 0, kOneKey},
    {"digest", -2, RunDigest},
});

}  // namespace

std::span<const CommandSpec> ReadCommands() { return kCommands; }

}  // namespace varve::resp
