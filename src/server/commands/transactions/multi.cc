// MULTI and its companions. The interpreter does the queueing.
#include <array>

#include "server/commands/arguments.h"
#include "server/commands/command.h"
#include "server/commands/transactions/transact.h"

namespace varve::resp {
namespace {

Status RunMulti(Call call) {
  if (call.client.multi) return Invalid("MULTI calls can not be nested");
  call.client.multi.emplace();
  call.reply.Ok();
  return kOk;
}

Status RunUnwatch(Call call) {
  call.client.watches = {};
  call.reply.Ok();
  return kOk;
}

Status RunDiscard(Call call) {
  if (!call.client.multi) return Invalid("DISCARD without MULTI");
  call.client.multi.reset();
  return RunUnwatch(call);
}

Task<Status> RunWatch(Call call) {
  constexpr size_t kWatchOverheadBytes = 96;
  Watches& watches = call.client.watches;
  if (call.client.multi) co_return Invalid("WATCH inside MULTI is not allowed");
  CO_RETURN_IF_ERROR(call.client.CheckRoomToKeep(call.request));
  std::vector<std::string> keys = Strings(call.request, 1);
  std::erase_if(keys, [&](const std::string& key) { return watches.since.contains(key); });
  if (watches.since.size() + keys.size() > kMaxCommitOps) {
    co_return Invalid("a connection may watch at most {} keys", kMaxCommitOps);
  }
  CO_ASSIGN_OR_RETURN(const Timestamp now, co_await call.client.session.Resolve(When::Latest()));
  for (std::string& key : keys) {
    watches.bytes += key.size() + kWatchOverheadBytes;
    watches.since.emplace(std::move(key), now);
  }
  ++watches.commands;
  call.reply.Ok();
  co_return kOk;
}

Task<Status> Execute(Call call, Multi& multi, Watches watches) {
  if (multi.failed) {
    call.reply.Fail("EXECABORT Transaction discarded because of previous errors.");
    co_return kOk;
  }
  if (HasLostWatch(call.client, watches)) co_return LostPartOfTransaction("WATCH");
  const std::vector<Step> steps(std::move_iterator(multi.steps.begin()),
                                std::move_iterator(multi.steps.end()));
  multi.steps.clear();
  std::optional<Reply> replies;
  if (!watches.failed) {
    CO_ASSIGN_OR_RETURN(replies, co_await Transact(call.client, steps, watches));
  }
  if (replies) {
    call.reply.Array(steps.size());
    call.reply.Splice(*replies);
  } else {
    call.reply.NilArray();
  }
  co_return kOk;
}

Task<Status> RunExec(Call call) {
  Client& client = call.client;
  if (!client.multi && (RequiresMulti(client) || HasLostWatch(client, client.watches))) {
    co_return LostPartOfTransaction("MULTI");
  }
  if (!client.multi) co_return Invalid("EXEC without MULTI");
  // The watches are still held, and their keys are copied into the commit.
  client.multi->bytes += 2 * client.watches.bytes;
  Status status = co_await Execute(call, *client.multi, std::exchange(client.watches, {}));
  client.multi.reset();
  co_return status;
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"multi", 1, UserRole::kRead, RunMulti, kSkipsQueue | kKeyless},
    {"exec", 1, UserRole::kRead, RunExec, kSkipsQueue | kChanges | kKeyless},
    {"discard", 1, UserRole::kRead, RunDiscard, kSkipsQueue | kKeyless},
    {"watch", -2, UserRole::kRead, RunWatch, kSkipsQueue, kAllKeys},
    {"unwatch", 1, UserRole::kRead, RunUnwatch, kQueues | kKeyless},
});

}  // namespace

std::span<const CommandSpec> MultiCommands() { return kCommands; }

}  // namespace varve::resp
