// INDEX. The lookups themselves are RANGE's.
#include <algorithm>
#include <array>

#include "server/commands/arguments.h"
#include "server/commands/command.h"
#include "server/commands/deadline.h"

namespace varve::resp {
namespace {

constexpr size_t kFirstFieldWord = 6;

Task<Status> Change(Call call, Command command) {
  CO_RETURN_IF_ERROR(Validate(command));
  Session& session = call.client.session;
  const Instant deadline = Now() + kAnswerTimeout;
  CO_RETURN_IF_ERROR(co_await session.RequireFormat4("an index"));
  CO_RETURN_IF_ERROR(co_await SubmitBy(deadline, session, std::move(command)));
  call.reply.Ok();
  co_return kOk;
}

Task<Status> RunCreate(Call call) {
  const Request& request = call.request;
  if (request.size() <= kFirstFieldWord || !IsWord(request[3], "prefix") ||
      !IsWord(request[5], "on")) {
    co_return Invalid("the form is INDEX CREATE name PREFIX prefix ON field [field ...]");
  }
  CO_ASSIGN_OR_RETURN(const Ending ending,
                      ParseEnding(request, kFirstFieldWord + 1, request.size()));
  IndexDefinition index{.name = std::string(request[2]), .prefix = std::string(request[4])};
  for (size_t i = kFirstFieldWord; i < ending.words; ++i) index.fields.emplace_back(request[i]);
  const CreateIndex create = WithDeadline(CreateIndex{std::move(index)}, ending.deadline);
  co_return co_await Change(call, create);
}

Task<Status> RunDrop(Call call) {
  if (call.request.size() < 3) co_return WrongArity("index|drop");
  CO_ASSIGN_OR_RETURN(const Ending ending, ParseEnding(call.request, 3, 3));
  const DropIndex drop = WithDeadline(DropIndex{std::string(call.request[2])}, ending.deadline);
  co_return co_await Change(call, drop);
}

// A user with prefixes is shown the indexes that could serve it, and no prefix but its own.
bool MaySee(const User& user, const IndexDefinition& index) {
  const auto is_within = [&](const std::string& own) { return own.starts_with(index.prefix); };
  return user.Reaches(index.prefix) || std::ranges::any_of(user.prefixes.value(), is_within);
}

Task<Status> RunIndex(Call call) {
  if (!IsWord(call.request[1], "list")) {
    co_return Invalid("unknown subcommand {}: INDEX has CREATE, DROP and LIST",
                      Quoted(call.request[1]));
  }
  if (call.request.size() != 2) co_return WrongArity("index|list");
  CO_ASSIGN_OR_RETURN(auto indexes, co_await call.client.session.Indexes());
  std::erase_if(indexes,
                [&](const IndexStatus& some) { return !MaySee(call.client.user(), some.index); });
  std::ranges::sort(indexes, {}, [](const IndexStatus& some) { return some.index.name; });
  Reply& reply = call.reply;
  reply.Array(indexes.size());
  for (const auto& [index, ready] : indexes) {
    reply.Array(4);
    reply.Bulk(index.name);
    reply.Bulk(index.prefix);
    reply.Array(index.fields.size());
    for (const std::string& field : index.fields) reply.Bulk(field);
    reply.Bulk(std::string_view(ready ? "ready" : "building"));
  }
  co_return kOk;
}

constexpr CommandSpec kCreate{"index", -2, UserRole::kAdmin, RunCreate, kChanges};
constexpr CommandSpec kDrop{"index", -2, UserRole::kAdmin, RunDrop, kChanges};

const CommandSpec* Refine(const Request& request) {
  if (IsWord(request[1], "create")) return &kCreate;
  return IsWord(request[1], "drop") ? &kDrop : nullptr;
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"index", -2, UserRole::kRead, RunIndex, kChecksPrefixes, {}, Refine},
});

}  // namespace

std::span<const CommandSpec> IndexCommands() { return kCommands; }

}  // namespace varve::resp
