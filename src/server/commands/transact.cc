#include "server/commands/transact.h"

#include <algorithm>

#include "base/async.h"
#include "base/counter.h"
#include "server/commands/command.h"
#include "server/commands/deadline.h"
#include "server/commands/transaction.h"

namespace varve::resp {
namespace {

constexpr size_t kStepsPerTurn = 256;
// No attempt starts later than this, so that the last has time to learn its verdict.
constexpr Duration kRetryTimeout = 3s;
// The transfer of large values is allowed for at this rate.
constexpr size_t kSlowBytesPerSecond = 1 * kMiB;

Counter transaction_retries("transaction_retries",
                            "Transactions that started again because a key they read had changed");

Task<Status> RunStep(const CommandSpec& spec, Call call) {
  if (const auto* run = std::get_if<Immediate>(&spec.handler)) co_return (*run)(call);
  if (const auto* run = std::get_if<Waiting>(&spec.handler)) co_return co_await (*run)(call);
  CO_ASSIGN_OR_RETURN(Write write, std::get<Planner>(spec.handler)(call.request));
  const Result<Receipt> verdict = co_await call.transaction->Apply(std::move(write.commit));
  if (!verdict.ok() && !verdict.Is(ErrorCode::kConflict)) co_return verdict.error();
  Tell(write.answer, verdict, call.reply);
  co_return kOk;
}

Task<Result<Reply>> RunSteps(Client& client, std::span<const Step> steps,
                             Transaction& transaction) {
  Reply reply(client.reply.protocol());
  size_t done = 0;
  for (const Step& step : steps) {
    const Status status =
        co_await RunStep(*step.spec, {client, step.request, reply, {}, &transaction});
    if (status.Is(ErrorCode::kInvalid)) {
      reply.Fail(status.error());
    } else {
      CO_RETURN_IF_ERROR(status);
    }
    CO_RETURN_IF_ERROR(client.service.memory.Admit(reply.size()));
    if (++done % kStepsPerTurn == 0) co_await Yield();
  }
  co_return reply;
}

// Whether it committed. A watch that the horizon has passed counts as broken.
Task<Result<bool>> TryCommit(Session& session, Commit commit, Instant deadline) {
  if (commit.ops.empty()) co_return true;
  size_t bytes = 0;
  for (const Op& op : commit.ops) bytes += op.value.size();
  const Duration grace = 1s * static_cast<int64_t>(bytes / kSlowBytesPerSecond);
  const Result<Receipt> verdict = co_await SubmitBy(deadline, session, std::move(commit), grace);
  if (verdict.Is(ErrorCode::kConflict) || verdict.Is(ErrorCode::kTooOld)) co_return false;
  CO_RETURN_IF_ERROR(verdict);
  co_return true;
}

}  // namespace

Task<Result<std::optional<Reply>>> Transact(Client& client, std::span<const Step> steps,
                                            const Watches& watches) {
  const Instant start = Now();
  const Instant deadline = start + kAnswerTimeout;
  const bool changes = std::ranges::any_of(steps, [](auto& step) { return step.spec->changes(); });
  const When when = changes ? When::Latest() : client.plain_when();
  Backoff backoff(1ms, 50ms);
  while (Now() < start + kRetryTimeout) {
    Transaction transaction(client.session, when);
    CO_ASSIGN_OR_RETURN(Reply reply,
                        co_await Within(deadline, RunSteps(client, steps, transaction)));
    Commit commit = transaction.ToCommit(watches);
    const bool checks_reads =
        std::ranges::any_of(commit.ops, [](const Op& op) { return op.if_version.has_value(); });
    CO_ASSIGN_OR_RETURN(const bool committed,
                        co_await TryCommit(client.session, std::move(commit), deadline));
    if (committed) co_return std::move(reply);
    if (!checks_reads) co_return std::nullopt;

    // Either a read or a watch was broken. A commit of the watches alone tells which.
    Commit watches_alone = Transaction(client.session, when).ToCommit(watches);
    const Result<bool> unbroken =
        co_await TryCommit(client.session, std::move(watches_alone), deadline);
    if (!unbroken.ok()) break;
    if (!*unbroken) co_return std::nullopt;
    transaction_retries.Add();
    co_await backoff.Wait();
    client.session.MarkArrival();
  }
  co_return Error{ErrorCode::kOverloaded,
                  "other writes kept changing the keys that this transaction reads; nothing was "
                  "applied, so send it again"};
}

}  // namespace varve::resp
