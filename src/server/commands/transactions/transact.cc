#include "server/commands/transactions/transact.h"

#include <algorithm>

#include "base/async.h"
#include "base/counter.h"
#include "server/commands/command.h"
#include "server/commands/deadline.h"
#include "server/commands/permission.h"
#include "server/commands/transactions/transaction.h"

namespace varve::resp {
namespace {

// No attempt starts later than this, so that the last has time to learn its verdict.
constexpr Duration kRetryTimeout = 3s;
// The transfer of large values is allowed for at this rate.
constexpr size_t kSlowBytesPerSecond = 1 * kMiB;

Counter transaction_retries("transaction_retries",
                            "Transactions that started again because a key they read had changed");
Counter blind_transactions("blind_transactions",
                           "Transactions that met a conflict, and then wrote before they read");

// Only reads of keys are queued.
Task<Status> RunRead(const Reader& reader, Call call) {
  Read read;
  CO_RETURN_IF_ERROR(PlanAllowed(reader, call, read));
  CO_ASSIGN_OR_RETURN(read.found,
                      co_await call.transaction->Get({read.keys.begin(), read.keys.end()},
                                                     std::get<Read::OfKeys>(read.query).part));
  std::get<Reader::Teller>(reader.tell)(read, call.reply);
  co_return kOk;
}

Task<Status> RunStep(const CommandSpec& spec, Call call) {
  if (const auto* run = std::get_if<Immediate>(&spec.handler)) co_return (*run)(call);
  if (const auto* run = std::get_if<Waiting>(&spec.handler)) co_return co_await (*run)(call);
  if (const auto* reader = std::get_if<Reader>(&spec.handler)) {
    co_return co_await RunRead(*reader, call);
  }
  CO_ASSIGN_OR_RETURN(
      Write write, PlanAllowed(call.client.user(), std::get<Planner>(spec.handler), call.request));
  const Result<Receipt> verdict = co_await call.transaction->Apply(std::move(write.commit));
  if (!verdict.ok() && !verdict.Is(ErrorCode::kConflict)) co_return verdict.error();
  Tell(write.answer, verdict, call.reply);
  co_return kOk;
}

bool Reads(const Step& step) {
  const auto* plan = std::get_if<Planner>(&step.spec->handler);
  if (plan == nullptr) return step.spec->keys.first != 0;
  const Result<Write> write = (*plan)(step.request);
  return write.ok() && write->commit.ops.front().kind != OpKind::kPut;
}

// One key for each step that reads. A step with more fetches those side by side itself.
std::vector<std::string> FirstKeysRead(std::span<const Step> steps) {
  std::vector<std::string> keys;
  for (const Step& step : steps) {
    if (Reads(step)) keys.emplace_back(step.request[step.spec->keys.first]);
  }
  return keys;
}

// The first few steps, which may run before other connections must have their turn.
std::span<const Step> FirstTurn(std::span<const Step> steps) {
  size_t count = 0;
  for (size_t words = 0; count < std::min(steps.size(), kStepsPerTurn) && words < kWordsPerTurn;) {
    words += steps[count++].request.size();
  }
  return steps.first(count);
}

// What it takes to copy the keys of these steps.
size_t KeyBytes(std::span<const Step> steps) {
  size_t bytes = 0;
  for (const Step& step : steps) {
    step.spec->keys.ForEach(step.request, [&](std::string_view key) { bytes += key.size(); });
  }
  return bytes;
}

size_t ValueBytes(const Commit& commit) {
  size_t bytes = 0;
  for (const Op& op : commit.ops) bytes += op.value.size();
  return bytes;
}

Error Contended() {
  return {ErrorCode::kConflict,
          "other writes kept changing the keys that this transaction reads; nothing was applied, "
          "so send it again"};
}

Error Unsettled() {
  return {ErrorCode::kNoLeader,
          "the outcome of an earlier write on this connection is still unknown; nothing was "
          "applied, so send it again"};
}

// The attempts at one list of steps, under one deadline.
class Attempts {
 public:
  // The replies, or nothing if a watch was broken. Fails with kConflict to ask for another attempt.
  using Outcome = Result<std::optional<Reply>>;

  Attempts(Client& client, std::span<const Step> steps, const Watches& watches)
      : client_(client), steps_(steps), watches_(watches) {}

  // Makes one attempt, once there is room for its reads.
  Task<Outcome> Try(Instant last_start);

 private:
  Task<Outcome> TryNow();
  Task<Result<Reply>> ReadInTime(Task<Result<Reply>> reading);
  Task<Result<Reply>> RunSteps(Transaction& transaction);
  Task<Outcome> ExplainConflict();
  Task<Outcome> CommitBlindly(const Transaction& transaction);
  Task<Result<Reply>> Replay(Timestamp ts);
  Task<Result<Receipt>> Submit(Commit commit, uint64_t copied_bytes = 0);
  ReadBudget::Reservation& reservation() { return client_.session.reservation(); }

  Client& client_;
  std::span<const Step> steps_;
  const Watches& watches_;
  const bool changes_ =
      std::ranges::any_of(steps_, [](auto& step) { return step.spec->changes(); });
  // It moves on by the time that large values have taken, within their allowance.
  Instant deadline_ = Now() + kAnswerTimeout;
  bool tried_ = false;
};

// Reads wait as long as they must, and their time runs from their turn. But a write must not commit
// after its client has given up, so it keeps its deadline.
Task<Attempts::Outcome> Attempts::Try(Instant last_start) {
  // A false condition sends the leader nothing, so it could pass a write that is still on its way.
  if (changes_ && client_.session.has_write_in_doubt()) {
    const Result<Receipt> settled = co_await SubmitBy(deadline_, client_.session, Commit{});
    if (settled.Is(ErrorCode::kUnknown)) co_return Unsettled();
    CO_RETURN_IF_ERROR(settled);
    client_.session.MarkArrival();
  }
  co_return co_await reservation().Run([this] { return TryNow(); },
                                       changes_ ? last_start : Instant::max());
}

Task<Attempts::Outcome> Attempts::TryNow() {
  const bool again = std::exchange(tried_, true);
  if (!changes_) deadline_ = Now() + kAnswerTimeout;
  Transaction transaction(client_.session, changes_ ? When::Latest() : client_.plain_when());
  Result<Reply> read = co_await ReadInTime(RunSteps(transaction));
  // The store is not to blame if earlier attempts, or the wait for room, used up the time.
  if (again && changes_ && Now() >= deadline_) co_return OutOfTime();
  CO_ASSIGN_OR_RETURN(Reply reply, std::move(read));
  // A large copy waits for room among the reads, and so must hold none itself.
  if (ReadBudget::kCopies * transaction.bytes_to_copy() > ReadBudget::kFreeBytes) {
    reply.bytes() = {};
    reservation().Release();
    co_return co_await CommitBlindly(transaction);
  }
  Commit commit = transaction.CheckedCommit(watches_);
  const bool checks_reads =
      std::ranges::any_of(commit.ops, [](const Op& op) { return op.if_version.has_value(); });
  const bool may_go_blindly = checks_reads && transaction.reads_more_than_it_relies_on();
  // Large values are not risked on a commit that may have to be sent again.
  if (!may_go_blindly || TransferTime(ValueBytes(commit)) == 0s) {
    const Result<Receipt> verdict = co_await Submit(std::move(commit));
    if (verdict.ok()) co_return std::move(reply);
    if (!IsBroken(verdict)) co_return verdict.error();
    if (!checks_reads) co_return std::nullopt;
  }
  commit = {};
  reply.bytes() = {};
  if (may_go_blindly) co_return co_await CommitBlindly(transaction);
  co_return co_await ExplainConflict();
}

// Either a read or a watch was broken. A commit of the watches alone tells which.
Task<Attempts::Outcome> Attempts::ExplainConflict() {
  Commit watches_alone = Transaction(client_.session, When::Latest()).CheckedCommit(watches_);
  if (IsBroken(co_await Submit(std::move(watches_alone)))) co_return std::nullopt;
  co_return Contended();
}

// A hot counter would starve some of its clients if they could only try again. So the writes go
// first, and the replies come from running the steps on the state just before the commit.
Task<Attempts::Outcome> Attempts::CommitBlindly(const Transaction& transaction) {
  blind_transactions.Add();
  Commit commit = transaction.BlindCommit(watches_);
  CO_RETURN_IF_ERROR(Validate(commit));
  const bool adds = std::ranges::count(commit.ops, OpKind::kIncrement, &Op::kind) > 0;
  const Result<Receipt> verdict = co_await Submit(std::move(commit), transaction.bytes_to_copy());
  if (IsBroken(verdict)) co_return co_await ExplainConflict();
  // An increment no longer works.
  if (adds && verdict.Is(ErrorCode::kInvalid)) co_return Contended();
  CO_RETURN_IF_ERROR(verdict);
  const auto replay = [&] { return Replay(verdict->ts); };
  Result<Reply> reply = co_await ReadInTime(reservation().Run(replay));
  if (reply.ok()) co_return *std::move(reply);
  co_return MakeError(ErrorCode::kUnknown,
                      "the transaction committed at {}, but its replies could not be read: {}",
                      verdict->ts, reply.error());
}

Task<Result<Reply>> Attempts::Replay(Timestamp ts) {
  Transaction transaction(client_.session, ts);
  co_return co_await RunSteps(transaction);
}

// A read is charged for a value before it fetches it.
Task<Result<Reply>> Attempts::ReadInTime(Task<Result<Reply>> reading) {
  const Instant began = Now();
  const auto allowance = [this] {
    return TransferTime(reservation().used() / ReadBudget::kCopies);
  };
  // A pause can pass the session's limit and this one at once. The session knows what the read was
  // waiting for, so it gets its margin after the pause.
  Instant margin_end = kLongAgo;
  const auto limit = [&] {
    const Instant due = deadline_ + allowance();
    const Instant now = Now();
    if (now > due && margin_end == kLongAgo) {
      margin_end = now + std::min(Elapsed(due, now), kAnswerMargin);
    }
    return std::max(due, margin_end);
  };
  Result<Reply> reply = co_await Within(limit, std::move(reading));
  deadline_ += std::min(allowance(), Elapsed(began, Now()));
  co_return reply;
}

Task<Result<Reply>> Attempts::RunSteps(Transaction& transaction) {
  Reply reply(client_.reply.protocol());
  for (size_t done = 0, turn_end = 0; done < steps_.size(); ++done) {
    if (done == turn_end) {
      if (done > 0) co_await Yield();
      const auto turn = FirstTurn(steps_.subspan(done));
      turn_end += turn.size();
      // Planning copies keys before any is charged for, so their room is set aside first.
      const size_t room = ReadBudget::kCopies * KeyBytes(turn);
      CO_RETURN_IF_ERROR(reservation().Charge(room));
      reservation().Refund(room);
      if (std::vector<std::string> keys = FirstKeysRead(turn); keys.size() > 1) {
        CO_RETURN_IF_ERROR(co_await transaction.Prefetch(std::move(keys)));
      }
    }
    const Step& step = steps_[done];
    const Status status =
        co_await RunStep(*step.spec, {client_, step.request, reply, {}, &transaction});
    if (status.Is(ErrorCode::kInvalid) && !transaction.failed()) {
      reply.Fail(status.error());
    } else {
      CO_RETURN_IF_ERROR(status);
    }
    // Some steps have a reply that no read was charged for.
    const size_t bytes = ReadBudget::kCopies * reply.size();
    CO_RETURN_IF_ERROR(reservation().Charge(bytes - std::min(bytes, reservation().used())));
  }
  co_return reply;
}

Task<Result<Receipt>> Attempts::Submit(Commit commit, uint64_t copied_bytes) {
  if (commit.ops.empty()) co_return Receipt{};
  if (client_.session.abandoned()) co_return GivenUp();
  if (!steps_.empty()) AddDeadline(commit, steps_.front().request.deadline());
  const Instant began = Now();
  const size_t bytes = ValueBytes(commit) + copied_bytes;
  const Duration grace = 1s * static_cast<int64_t>(bytes / kSlowBytesPerSecond);
  Result<Receipt> verdict = co_await SubmitBy(deadline_, client_.session, std::move(commit), grace);
  deadline_ += std::min(TransferTime(bytes), Elapsed(began, Now()));
  co_return verdict;
}

constexpr std::string_view kWatchesLabel = "watches=";

// A name that ends in one guard, or in the number of watches, may have others before, in any order.
bool HasGuard(std::string_view name, std::string_view guard) {
  return (name.ends_with("require-watch") || name.ends_with("require-multi") ||
          name.substr(name.rfind(':') + 1).starts_with(kWatchesLabel)) &&
         name.find(guard) != std::string_view::npos;
}

// None without `require-watch`. Then one, or N if `watches=N:` is in the name.
int64_t RequiredWatches(std::string_view name) {
  if (!HasGuard(name, "require-watch")) return 0;
  const size_t place = name.rfind(kWatchesLabel);
  if (place == std::string_view::npos) return 1;
  name.remove_prefix(place + kWatchesLabel.size());
  // A mistyped number must not switch the check off.
  return std::max<int64_t>(ParseInteger(name.substr(0, name.find(':'))).value_or(INT64_MAX), 1);
}

}  // namespace

// Some libraries reconnect by themselves, and send a transaction without its WATCH. They do send
// the connection's name again, so a program can say there that it always watches. A name that
// was refused counts too, since ioredis does not report that.
bool HasLostWatch(const Client& client, const Watches& watches) {
  return !watches.failed && watches.commands < std::max(RequiredWatches(client.name),
                                                        RequiredWatches(client.refused_name));
}

bool RequiresMulti(const Client& client) {
  return HasGuard(client.name, "require-multi") || HasGuard(client.refused_name, "require-multi");
}

Error LostPartOfTransaction(std::string_view command) {
  return MakeError(ErrorCode::kUnknown,
                   "this connection's name requires a {}, and it has none, so this copy of the "
                   "transaction was not applied. If the client has reconnected, an earlier copy "
                   "may have been: read the keys before you try again",
                   command);
}

// A watch that the horizon has passed counts as broken.
bool IsBroken(const Result<Receipt>& verdict) {
  return verdict.Is(ErrorCode::kConflict) || verdict.Is(ErrorCode::kTooOld);
}

Task<Result<std::optional<Reply>>> Transact(Client& client, std::span<const Step> steps,
                                            const Watches& watches) {
  const Instant last_start = Now() + kRetryTimeout;
  Attempts attempts(client, steps, watches);
  for (Backoff backoff(1ms, 50ms);; transaction_retries.Add()) {
    Attempts::Outcome outcome = co_await attempts.Try(last_start);
    if (!outcome.Is(ErrorCode::kConflict)) co_return outcome;
    co_await backoff.Wait();
    if (Now() >= last_start) co_return Error{ErrorCode::kOverloaded, outcome.error().message};
    client.session.MarkArrival();
  }
}

}  // namespace varve::resp
