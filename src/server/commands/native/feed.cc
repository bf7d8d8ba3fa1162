// The change feed, and its cursors.
#include <algorithm>
#include <array>

#include <absl/cleanup/cleanup.h>

#include "base/async.h"
#include "base/turn_meter.h"
#include "server/commands/arguments.h"
#include "server/commands/command.h"
#include "server/commands/deadline.h"

namespace varve::resp {
namespace {

constexpr Duration kLongestBlock = 24h * 365;

struct FeedRequest {
  When since;
  ChangeQuery query;
  Duration block{};
};

// As in Redis, zero sets no limit.
Result<Duration> TakeBlock(Arguments& arguments) {
  ASSIGN_OR_RETURN(const int64_t milliseconds, arguments.Number());
  if (milliseconds < 0) return Invalid("BLOCK takes milliseconds, or 0 for no limit");
  if (milliseconds == 0 || milliseconds > kLongestBlock / 1ms) return kLongestBlock;
  return milliseconds * 1ms;
}

Result<FeedRequest> ParseChanges(const Request& request) {
  FeedRequest feed;
  ASSIGN_OR_RETURN(feed.since, ParseWhen(request[1]));
  for (Arguments arguments(request, 2); !arguments.done();) {
    if (arguments.Take("limit")) {
      ASSIGN_OR_RETURN(feed.query.limit, arguments.Limit());
    } else if (arguments.Take("keysonly")) {
      feed.query.keys_only = true;
    } else if (arguments.Take("withold")) {
      feed.query.with_old = true;
    } else if (arguments.Take("withexpires")) {
      feed.query.with_expiries = true;
    } else if (arguments.Take("block")) {
      ASSIGN_OR_RETURN(feed.block, TakeBlock(arguments));
    } else {
      RETURN_IF_ERROR(TakeRangeBound(arguments, feed.query.range));
    }
  }
  return feed;
}

Task<Result<ChangePage>> AwaitPage(Client& client, const FeedRequest& feed) {
  const size_t blocks = feed.block > 0s ? 1 : 0;
  client.service.blocked += blocks;
  const absl::Cleanup leave = [&] { client.service.blocked -= blocks; };
  const auto is_closing = [&client] { return client.closing; };
  co_return co_await client.session.Changes(feed.since, feed.query, feed.block, is_closing);
}

Task<Status> RunChanges(Call call) {
  CO_ASSIGN_OR_RETURN(const FeedRequest feed, ParseChanges(call.request));
  Client& client = call.client;
  CO_RETURN_IF_ERROR(client.user().CheckRange(feed.query.range));
  CO_ASSIGN_OR_RETURN(const ChangePage page, co_await AwaitPage(client, feed));
  client.login.Refresh();  // The user may have lost its rights meanwhile.
  CO_RETURN_IF_ERROR(client.user().CheckRole(UserRole::kRead, "changes"));
  CO_RETURN_IF_ERROR(client.user().CheckRange(feed.query.range));
  Reply& reply = call.reply;
  reply.Array(2);
  reply.Integer(page.ts);
  reply.Array(page.changes.size());
  const size_t values = feed.query.with_old ? 2 : 1;
  for (TurnMeter turn; const KeyChange& change : page.changes) {
    const size_t size_before = reply.size();
    reply.Array(2 + values + (feed.query.with_expiries ? values : 0));
    reply.Bulk(change.key);
    reply.BulkOrNil(change.value);
    reply.Integer(change.version);
    if (feed.query.with_old) reply.BulkOrNil(change.old);
    if (feed.query.with_expiries) {
      reply.Integer(change.expires_ts);
      if (feed.query.with_old) reply.Integer(change.old_expires_ts);
    }
    if (!turn.Spend(reply.size() - size_before)) continue;
    client.on_progress();
    co_await Yield();
  }
  co_return kOk;
}

// Its time is the client's choice, so it is no slow request.
constexpr CommandSpec kBlockingChanges{"changes", -2, UserRole::kRead, RunChanges,
                                       kReadsRows | kChecksPrefixes | kBlocks};

const CommandSpec* RefineChanges(const Request& request) {
  const Result<FeedRequest> feed = ParseChanges(request);
  return feed.ok() && feed->block > 0s ? &kBlockingChanges : nullptr;
}

// A user with prefixes has only the cursors whose names start with one.
Status CheckName(const Call& call) {
  RETURN_IF_ERROR(CheckCursorName(call.request[2]));
  return call.client.user().CheckKey(call.request[2]);
}

// A consumer whose cursor is moved misses changes, so a reader may move none but its own.
Status CheckMayMove(const Call& call) {
  RETURN_IF_ERROR(CheckName(call));
  const User& user = call.client.user();
  if (user.role >= UserRole::kWrite || call.request[2].ends_with(":" + user.name)) return kOk;
  return MakeError(ErrorCode::kNoPerm,
                   "user {} has the role read, so the names of its cursors must end in {}",
                   Quoted(user.name), Quoted(":" + user.name));
}

Task<Status> RunCursorSet(Call call) {
  if (call.request.size() < 4) co_return WrongArity("cursor|set");
  CO_ASSIGN_OR_RETURN(const Ending ending, ParseEnding(call.request, 4, 4));
  CO_RETURN_IF_ERROR(CheckMayMove(call));
  CO_ASSIGN_OR_RETURN(const When when, ParseWhen(call.request[3]));
  Session& session = call.client.session;
  const Instant deadline = Now() + kAnswerTimeout;
  CO_RETURN_IF_ERROR(co_await session.RequireFormat4("a cursor"));
  CO_ASSIGN_OR_RETURN(const Timestamp ts, co_await session.Resolve(when));
  const MoveCursor move =
      WithDeadline(MoveCursor{std::string(call.request[2]), ts}, ending.deadline);
  CO_RETURN_IF_ERROR(co_await SubmitBy(deadline, session, move));
  call.reply.Ok();
  co_return kOk;
}

Task<Status> RunCursorDel(Call call) {
  if (call.request.size() < 3) co_return WrongArity("cursor|del");
  CO_ASSIGN_OR_RETURN(const Ending ending, ParseEnding(call.request, 3, 3));
  CO_RETURN_IF_ERROR(CheckMayMove(call));
  const MoveCursor removal =
      WithDeadline(MoveCursor{std::string(call.request[2])}, ending.deadline);
  Session& session = call.client.session;
  const Instant deadline = Now() + kAnswerTimeout;
  CO_RETURN_IF_ERROR(co_await session.RequireFormat4("a cursor"));
  CO_RETURN_IF_ERROR(co_await SubmitBy(deadline, session, removal));
  call.reply.Ok();
  co_return kOk;
}

Task<Status> RunCursorGet(Call call) {
  if (call.request.size() != 3) co_return WrongArity("cursor|get");
  CO_RETURN_IF_ERROR(CheckName(call));
  CO_ASSIGN_OR_RETURN(const auto cursors, co_await call.client.session.Cursors());
  const auto cursor = std::ranges::find(cursors, call.request[2], &FeedCursor::name);
  cursor == cursors.end() ? call.reply.Nil() : call.reply.Integer(cursor->ts);
  co_return kOk;
}

Task<Status> RunCursorList(Call call) {
  if (call.request.size() != 2) co_return WrongArity("cursor|list");
  CO_ASSIGN_OR_RETURN(auto cursors, co_await call.client.session.Cursors());
  const User& user = call.client.user();
  std::erase_if(cursors, [&](const FeedCursor& cursor) { return !user.Reaches(cursor.name); });
  call.reply.Array(cursors.size());
  for (const FeedCursor& cursor : cursors) {
    call.reply.Array(2);
    call.reply.Bulk(cursor.name);
    call.reply.Integer(cursor.ts);
  }
  co_return kOk;
}

Task<Status> RunCursor(Call call) {
  if (IsWord(call.request[1], "get")) co_return co_await RunCursorGet(call);
  if (IsWord(call.request[1], "list")) co_return co_await RunCursorList(call);
  co_return Invalid("unknown subcommand {}: CURSOR has SET, GET, DEL and LIST",
                    Quoted(call.request[1]));
}

constexpr CommandSpec kCursorSet{"cursor", -2, UserRole::kRead, RunCursorSet,
                                 kChanges | kChecksPrefixes};
constexpr CommandSpec kCursorDel{"cursor", -2, UserRole::kRead, RunCursorDel,
                                 kChanges | kChecksPrefixes};

const CommandSpec* RefineCursor(const Request& request) {
  if (IsWord(request[1], "set")) return &kCursorSet;
  return IsWord(request[1], "del") ? &kCursorDel : nullptr;
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"changes", -2, UserRole::kRead, RunChanges, kReadsRows | kChecksPrefixes, {}, RefineChanges},
    {"cursor", -2, UserRole::kRead, RunCursor, kChecksPrefixes, {}, RefineCursor},
});

}  // namespace

std::span<const CommandSpec> FeedCommands() { return kCommands; }

}  // namespace varve::resp
