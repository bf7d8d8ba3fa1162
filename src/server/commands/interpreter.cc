#include "server/commands/interpreter.h"

#include "base/counter.h"
#include "server/commands/arguments.h"
#include "server/commands/permission.h"
#include "server/commands/transactions/transact.h"
#include "server/resp/request_parser.h"

namespace varve::resp {
namespace {

constexpr size_t kMaxWritesInFlight = 4'096;
constexpr size_t kMaxBytesInFlight = 16 * kMiB;
constexpr size_t kWriteOverheadBytes = 512;
constexpr size_t kMaxQueuedCommands = 100'000;
constexpr size_t kMaxQueuedBytes = 2 * kMaxValueBytes;

Counter commands("commands", "Requests taken from clients");
Counter stale_writes("stale_writes", "Writes refused because they waited too long in a buffer");

Error StaleWrite() {
  stale_writes.Add();
  return MakeError(ErrorCode::kLagging,
                   "the write may have waited over {} s while this node was paused, or {} s behind "
                   "an earlier request; nothing was applied, so send it again",
                   kLongPause / 1s, kBacklogTime / 1s);
}

Error Oversized() {
  constexpr FrameLimits kLimits;
  return Invalid(
      "the request is too large: the limit is {} bytes for an argument, and {} arguments and {} "
      "bytes in all",
      kLimits.argument_bytes, kLimits.arguments, kLimits.request_bytes);
}

RequestKind KindOf(const Read& read) {
  if (std::holds_alternative<RangeQuery>(read.query)) return RequestKind::kScan;
  if (read.when == When::Latest()) return RequestKind::kLatestRead;
  return read.when == When::Recent() ? RequestKind::kRecentRead : RequestKind::kPastRead;
}

}  // namespace

Interpreter::~Interpreter() {
  tasks_.Cancel();
  while (!reads().empty()) PopRead();
}

// Reads that wait between writes leave the others as many places.
bool Interpreter::ready() const {
  if (running_ || client_.quitting) return false;
  return done() || (writes_.size() < kMaxWritesInFlight && !client_.session.writes_backed_up() &&
                    reads().size() < ReadPipeline::kMostOpen + writes_.size() &&
                    bytes_in_flight_ < kMaxBytesInFlight && !client_.service.memory.tight());
}

size_t Interpreter::bytes() const {
  return bytes_in_flight_ + reads().bytes() + client_.transaction_bytes();
}

bool Interpreter::TryRun(Request& request, IsStale is_stale) {
  UnwrapDeadline(request);
  client_.login.Refresh();
  const Result<const CommandSpec*> admitted = Admit(request, is_stale);
  const bool allowed = admitted.ok() && !client_.needs_login();
  if (allowed && TryOverlap(**admitted, request)) return true;
  const bool runs = allowed && !Queues(**admitted);
  const auto* handler = runs ? &(*admitted)->handler : nullptr;
  const auto* reader = std::get_if<Reader>(handler);
  const auto* planner = std::get_if<Planner>(handler);
  if (planner != nullptr ? !reads().LetsWriteGo() : reader == nullptr && !done()) return false;
  if (runs && client_.may_be_gone && (*admitted)->changes()) return false;

  commands.Add();
  if (reader != nullptr) {
    BeginRead(**admitted, request);
  } else if (planner != nullptr) {
    BeginWrite(**admitted, request);
  } else {
    RunAlone(admitted, request);
  }
  return true;
}

void Interpreter::RunAlone(const Result<const CommandSpec*>& admitted, Request& request) {
  const CommandSpec* spec = admitted.ok() ? *admitted : nullptr;
  reservation().Release();
  if (client_.needs_login() && (spec == nullptr || !spec->Has(kBeforeLogin))) {
    client_.reply.Fail("NOAUTH Authentication required.");
    FailSafe(request);
    meter_.CountRejection(spec);
  } else if (spec == nullptr) {
    Refuse(request, admitted.error());
    meter_.CountRejection(FindCommand(request[0]));
  } else if (Queues(*spec)) {
    Enqueue(*spec, request);
    client_.reply.Simple("QUEUED");
    meter_.CountCall({spec, client_.last_input}, nullptr);
  } else if (const auto* run = std::get_if<Immediate>(&spec->handler)) {
    const Status status = (*run)(MakeCall(request));
    if (!status.ok()) client_.reply.Fail(status.error());
    meter_.CountCall({spec, client_.last_input}, &request);
  } else {
    return tasks_.Spawn(Run(*spec, request));
  }
  request.Clear();
}

Result<const CommandSpec*> Interpreter::Admit(const Request& request, IsStale is_stale) const {
  if (request.oversized()) return Oversized();
  if (request.skipped()) return client_.service.memory.Refusal();
  if (IsWord(request[0], "withdeadline")) {
    return Invalid(
        "WITHDEADLINE takes another command, and then MAXTS or NOTAFTER and a timestamp");
  }
  ASSIGN_OR_RETURN(const CommandSpec* spec, Recognize(request));
  if (const auto* reader = std::get_if<Reader>(&spec->handler); reader && reader->divert) {
    if (const CommandSpec* other = reader->divert(client_, request)) spec = other;
  }
  if (!client_.needs_login()) RETURN_IF_ERROR(Permit(client_.user(), *spec, request));
  if (client_.multi && spec->name == "exec") {
    RETURN_IF_ERROR(Permit(client_.user(), *client_.multi, client_.watches));
  }
  if (request.deadline().ts && (client_.multi || spec->Has(kSkipsQueue))) {
    return Invalid("a transaction takes no deadline: use COMMIT");
  }
  if (client_.wants_other_database && spec->uses_data()) {
    return Invalid(
        "this connection asked for a database other than 0, which is the only one; "
        "send SELECT 0 to use that");
  }
  if (Queues(*spec)) {
    RETURN_IF_ERROR(CheckQueueable(*spec, request));
  } else if (spec->changes() && spec->Has(kQueues) && RequiresMulti(client_)) {
    return LostPartOfTransaction("MULTI");
  } else if (spec->changes() && is_stale(*spec)) {
    return StaleWrite();
  } else if (spec->changes() && client_.session.abandoned()) {
    stale_writes.Add();
    return GivenUp();
  } else if (spec->changes() && client_.out_of_time) {
    return MakeError(ErrorCode::kLagging,
                     "this node is stopping; nothing was applied, so send it to another");
  }
  return spec;
}

Status Interpreter::CheckQueueable(const CommandSpec& spec, const Request& request) const {
  if (!spec.Has(kQueues)) {
    return Invalid(
        "'{}' is not allowed inside MULTI, which takes plain Redis commands: pipeline it without "
        "a transaction, or use COMMIT",
        spec.name);
  }
  if (spec.check_supported != nullptr) RETURN_IF_ERROR(spec.check_supported(request));
  const Multi& multi = client_.multi.value();
  if (multi.steps.size() >= kMaxQueuedCommands || multi.bytes + request.bytes() > kMaxQueuedBytes) {
    return Invalid("a transaction may queue at most {} commands and {} bytes", kMaxQueuedCommands,
                   kMaxQueuedBytes);
  }
  return client_.CheckRoomToKeep(request);
}

Call Interpreter::MakeCall(const Request& request) {
  return {client_, request, client_.reply, client_.plain_when()};
}

void Interpreter::Refuse(const Request& request, const Error& error) {
  client_.reply.Fail(error);
  FailSafe(request);
}

// A client that pipelines has sent its next commands before it sees a refusal. They must not run
// with less protection than it asked for.
void Interpreter::FailSafe(const Request& request) {
  const std::string_view name = request[0];
  if (IsWord(name, "watch")) client_.watches.failed = true;
  if (IsWord(name, "readwrite")) client_.read_only = false;
  if (IsWord(name, "select") && !client_.multi && (request.size() != 2 || request[1] != "0")) {
    client_.wants_other_database = true;
  }
  // An open transaction would keep out the AUTH that must come next.
  if (client_.needs_login()) return;
  // Otherwise the client's next commands would get QUEUED, which it may take for their replies.
  const bool ends = IsWord(name, "exec") ||
                    (request.size() == 1 && (IsWord(name, "discard") || IsWord(name, "reset")));
  if (client_.multi && ends) {
    client_.multi.reset();
    client_.watches = {};
  } else if (client_.multi || IsWord(name, "multi")) {
    client_.multi = Multi{.failed = true};
  }
}

void Interpreter::OnRefusedName(Request& request) {
  FailSafe(request);
  request.Clear();
}

void Interpreter::TurnAway(Request& request) {
  FailSafe(request);
  request.Clear();
  ++turned_away_;
}

bool Interpreter::AnswerTurnedAway() {
  if (turned_away_ == 0 || !done()) return false;
  --turned_away_;
  client_.reply.Fail(Error{ErrorCode::kOverloaded,
                           "too much was sent before the replies were read; nothing was applied, "
                           "so send it again in a shorter pipeline"});
  meter_.CountRejection(nullptr);
  return true;
}

void Interpreter::Enqueue(const CommandSpec& spec, Request& request) {
  Multi& multi = client_.multi.value();
  if (!multi.failed) {
    multi.bytes += sizeof(Step) + request.bytes();
    multi.steps.push_back({&spec, request});  // A copy has no spare room in its buffers.
  }
}

Task<> Interpreter::Run(const CommandSpec& spec, Request& request) {
  running_ = true;
  const Begun begun{&spec, client_.last_input,
                    spec.changes() ? RequestKind::kWrite : RequestKind::kOther};
  const auto run = [&] {
    return spec.Has(kTransacts) ? RunInTransaction(spec, request)
                                : std::get<Waiting>(spec.handler)(MakeCall(request));
  };
  // Only a read may be run again from its start. Transact has its own way to wait for room.
  const Status status = co_await (spec.changes() ? run() : reservation().Run(run));
  if (!status.ok()) Refuse(request, status.error());
  meter_.CountCall(begun, &request);
  request.Clear();
  running_ = false;
  client_.on_progress();
}

Task<Status> Interpreter::RunInTransaction(const CommandSpec& spec, const Request& request) {
  const Step step{&spec, request};
  const Watches none;
  CO_ASSIGN_OR_RETURN(auto reply, co_await Transact(client_, {&step, 1}, none));
  client_.reply.Splice(reply.value());
  co_return kOk;
}

void Interpreter::AddReplies() {
  while (!running_ && !awaiting_write_) {
    if (!writes_.empty() && writes_.front().reads_before == reads_answered_) {
      AnswerSteps(std::exchange(writes_.front().unanswered_steps, 0));
      Future<Result<Receipt>>& verdict = writes_.front().verdict;
      verdict.ready() ? AnswerWrite(verdict.Take()) : tasks_.Spawn(AwaitWrite());
    } else if (const Read* read = reads().finished()) {
      AnswerRead(static_cast<const ReadCall&>(*read));
    } else {
      if (writes_.empty() && reads().empty()) AnswerSteps(std::exchange(unanswered_steps_, 0));
      return;
    }
  }
}

void Interpreter::BeginWrite(const CommandSpec& spec, Request& request) {
  Result<Write> write = PlanAllowed(client_.user(), std::get<Planner>(spec.handler), request);
  if (write.ok()) {
    Commit& commit = write->commit;
    AddDeadline(commit, request.deadline());
    AddWrite(spec, request, std::move(commit), write->answer, request.bytes());
  } else {
    AddWrite(spec, request, write.error(), Answer::kTimestamp, request.bytes());
  }
  request.Clear();
}

bool Interpreter::TryOverlap(const CommandSpec& spec, Request& request) {
  if (client_.multi && spec.name == "exec") {
    if (!TryBlindExec(spec, request)) return false;
  } else if (client_.multi ? Queues(spec) && unanswered_steps_ > 0
                           : !done() && spec.name == "multi") {
    if (client_.multi) {
      Enqueue(spec, request);
    } else {
      client_.multi.emplace();
    }
    ++unanswered_steps_;
    meter_.CountCall({&spec, client_.last_input}, nullptr);
  } else {
    return false;
  }
  commands.Add();
  request.Clear();
  return true;
}

bool Interpreter::TryBlindExec(const CommandSpec& spec, const Request& request) {
  if (client_.may_be_gone || !reads().LetsWriteGo()) return false;
  std::optional<BlindExec> exec = PlanBlindExec(client_);
  if (!exec) return false;
  const size_t bytes = client_.transaction_bytes();
  client_.multi.reset();
  client_.watches = {};
  AddWrite(spec, request, std::move(exec->commit), std::move(exec->replies), bytes);
  return true;
}

void Interpreter::AnswerSteps(size_t count) {
  for (size_t i = 0; i < count; ++i) client_.reply.Simple(i == 0 ? "OK" : "QUEUED");
}

Interpreter::WriteInFlight::WriteInFlight(Session& session, Result<Commit> commit,
                                          const Begun& began,
                                          std::shared_ptr<WrittenNumbers> numbers)
    : begun(began),
      verdict(commit.ok() ? session.Submit(*std::move(commit), Instant::max(), &begun.midpoint,
                                           std::move(numbers))
                          : Future<Result<Receipt>>::Ready(commit.error())) {}

void Interpreter::AddWrite(const CommandSpec& spec, const Request& request, Result<Commit> commit,
                           AnyAnswer answer, size_t bytes) {
  const size_t op_bytes = commit.ok() ? commit->ops.size() * sizeof(Op) : 0;
  const auto* replies = std::get_if<BlindReplies>(&answer);
  WriteInFlight& write = writes_.emplace_back(client_.session, std::move(commit),
                                              Begun{&spec, client_.last_input, RequestKind::kWrite},
                                              replies != nullptr ? replies->sums : nullptr);
  write.answer = std::move(answer);
  write.excerpt = Excerpt(request);
  write.bytes = bytes + op_bytes + write.excerpt.bytes() + kWriteOverheadBytes;
  write.unanswered_steps = std::exchange(unanswered_steps_, 0);
  write.reads_before = reads_answered_ + reads().size();
  bytes_in_flight_ += write.bytes;
  AddReplies();
}

Task<> Interpreter::AwaitWrite() {
  awaiting_write_ = true;
  AnswerWrite(co_await writes_.front().verdict);
  awaiting_write_ = false;
  client_.on_progress();
}

void Interpreter::AnswerWrite(const Result<Receipt>& verdict) {
  const auto& answer = writes_.front().answer;
  if (const auto* replies = std::get_if<BlindReplies>(&answer)) {
    TellBlindExec(*replies, verdict, client_.reply);
  } else {
    Tell(std::get<Answer>(answer), verdict, client_.reply);
  }
  meter_.CountCall(writes_.front().begun, &writes_.front().excerpt);
  bytes_in_flight_ -= writes_.front().bytes;
  writes_.pop_front();
  // A node that is cut off refuses reads at once.
  const bool cut_off = verdict.Is(ErrorCode::kNoLeader) || verdict.Is(ErrorCode::kUnknown);
  if (cut_off && (writes_.empty() || writes_.front().reads_before > reads_answered_)) {
    reads().GiveUpPlace(verdict.error());
  }
}

void Interpreter::BeginRead(const CommandSpec& spec, Request& request) {
  const auto& reader = std::get<Reader>(spec.handler);
  ReadCall& read = *pool_.Take().release();  // PopRead gives it back.
  read.reader = &reader;
  std::swap(read.request, request);
  const Call call = MakeCall(read.request);
  read.when = call.when;
  read.status = PlanAllowed(reader, call, read);
  read.begun = {&spec, client_.last_input, KindOf(read)};
  read.opened_at = Instant::max();
  // Behind other reads, the buffers that it has from the pool may lie idle for long.
  read.counted_bytes =
      sizeof(read) + read.request.bytes() + (reads().empty() ? 0 : read.kept_bytes());
  bytes_in_flight_ += read.counted_bytes;
  client_.session.Begin(read);
}

void Interpreter::AnswerRead(const ReadCall& read) {
  if (!read.status.ok()) {
    client_.reply.Fail(read.status.error());
  } else if (const auto* tell = std::get_if<Reader::Teller>(&read.reader->tell)) {
    (*tell)(read, client_.reply);
  } else {
    return tasks_.Spawn(AnswerReadSlowly(read));
  }
  CountRead(read);
  PopRead();
}

Task<> Interpreter::AnswerReadSlowly(const ReadCall& read) {
  running_ = true;
  co_await std::get<Reader::SlowTeller>(read.reader->tell)(read, MakeCall(read.request));
  CountRead(read);
  PopRead();
  running_ = false;
  client_.on_progress();
}

void Interpreter::CountRead(const ReadCall& read) {
  Begun begun = read.begun;
  begun.midpoint = read.opened_at;
  meter_.CountCall(begun, &read.request);
}

void Interpreter::PopRead() {
  std::unique_ptr<ReadCall> read(&static_cast<ReadCall&>(reads().Pop()));
  ++reads_answered_;
  bytes_in_flight_ -= read->counted_bytes;
  pool_.Give(std::move(read));
}

}  // namespace varve::resp
