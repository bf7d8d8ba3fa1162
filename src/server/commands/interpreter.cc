#include "server/commands/interpreter.h"

#include "base/counter.h"
#include "server/commands/arguments.h"
#include "server/commands/transact.h"

namespace varve::resp {
namespace {

constexpr size_t kMaxWritesInFlight = 4'096;
constexpr size_t kMaxWriteBytesInFlight = 16 * kMiB;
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
                   kLongPause / 1s, kTransferTimeout / 1s);
}

Error Unplaced(const Error& cause) {
  return MakeError(ErrorCode::kLagging,
                   "this node cannot read between the writes before and after this read ({}); send "
                   "it again",
                   ErrorWord(cause.code));
}

}  // namespace

bool Interpreter::ready() const {
  if (running_ || client_.quitting) return false;
  return writes_.empty() || placed_reads_due_ ||
         (writes_.size() < kMaxWritesInFlight && write_bytes_ < kMaxWriteBytesInFlight &&
          !client_.service.memory.tight());
}

size_t Interpreter::bytes() const {
  return write_bytes_ + reads_.bytes() + ahead_.bytes() + client_.watches.bytes +
         (client_.multi ? client_.multi->bytes : 0);
}

bool Interpreter::TryRun(Request& request, absl::FunctionRef<bool()> is_stale) {
  if (placed_reads_due_) return false;
  const Result<const CommandSpec*> admitted = Admit(request, is_stale);
  const CommandSpec* spec = admitted.ok() ? *admitted : nullptr;
  const bool overlaps = spec != nullptr && std::holds_alternative<Planner>(spec->handler);
  const std::optional<PointRead> read = AsPointRead(spec, request);
  if (read) {
    if (!TryGather(*read)) return false;
  } else if (writes_.empty() ? !reads_.empty() : !overlaps) {
    return false;
  }

  commands.Add();
  reservation().Release();
  if (read) {
    // RunReads answers it.
  } else if (client_.needs_login() && (spec == nullptr || !spec->Has(kBeforeLogin))) {
    client_.reply.Fail("NOAUTH Authentication required.");
    FailSafe(request);
  } else if (spec == nullptr) {
    Refuse(request, admitted.error());
  } else if (Queues(*spec)) {
    Enqueue(*spec, request);
  } else if (overlaps) {
    Submit(std::get<Planner>(spec->handler), request);
  } else if (const auto* run = std::get_if<Immediate>(&spec->handler)) {
    const Status status = (*run)(MakeCall(request));
    if (!status.ok()) client_.reply.Fail(status.error());
  } else {
    tasks_.Spawn(Run(*spec, request));
    return true;
  }
  request.Clear();
  return true;
}

Result<const CommandSpec*> Interpreter::Admit(const Request& request,
                                              absl::FunctionRef<bool()> is_stale) const {
  if (request.skipped()) return client_.service.memory.Refusal();
  ASSIGN_OR_RETURN(const CommandSpec* spec, Recognize(request));
  if (Queues(*spec)) {
    RETURN_IF_ERROR(CheckQueueable(*spec, request));
  } else if (spec->changes() && is_stale()) {
    return StaleWrite();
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
  const Multi& multi = client_.multi.value();
  if (multi.steps.size() >= kMaxQueuedCommands || multi.bytes + request.bytes() > kMaxQueuedBytes) {
    return Invalid("a transaction may queue at most {} commands and {} bytes", kMaxQueuedCommands,
                   kMaxQueuedBytes);
  }
  return kOk;
}

Call Interpreter::MakeCall(const Request& request) {
  return {client_, request, client_.reply, client_.plain_when()};
}

std::optional<PointRead> Interpreter::AsPointRead(const CommandSpec* spec, const Request& request) {
  if (spec == nullptr || spec->as_point_read == nullptr) return std::nullopt;
  if (client_.needs_login() || Queues(*spec)) return std::nullopt;
  return spec->as_point_read(MakeCall(request));
}

bool Interpreter::TryGather(const PointRead& read) {
  if (!writes_.empty()) return reads_.TryAddBehindWrites(read);
  return (ahead_.empty() && reads_.TryAdd(read)) || ahead_.TryAdd(read);
}

void Interpreter::RunReads() {
  reservation().Release();
  tasks_.Spawn(placed_reads_due_ ? AnswerPlacedReads() : AnswerReads());
  if (running_) ahead_.Warm(client_.session);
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
  // An open transaction would keep out the AUTH that must come next.
  if (client_.needs_login()) return;
  if (client_.multi && IsWord(name, "exec")) {
    client_.multi.reset();
    client_.watches = {};
  } else if (client_.multi || IsWord(name, "multi")) {
    client_.multi = Multi{.failed = true};
  }
}

void Interpreter::Enqueue(const CommandSpec& spec, Request& request) {
  Multi& multi = client_.multi.value();
  if (!multi.failed) {
    multi.bytes += sizeof(Step) + request.bytes();
    multi.steps.push_back({&spec, std::exchange(request, {})});
  }
  client_.reply.Simple("QUEUED");
}

void Interpreter::Submit(Planner plan, const Request& request) {
  if (!reads_.empty()) PlaceReads();
  Result<Write> write = plan(request);
  const size_t bytes = request.bytes() + kWriteOverheadBytes;
  writes_.push_back({write.ok() ? client_.session.Submit(std::move(write->commit))
                                : Future<Result<Receipt>>::Ready(write.error()),
                     write.ok() ? write->answer : Answer::kTimestamp, bytes});
  write_bytes_ += bytes;
  if (!collecting_) tasks_.Spawn(CollectVerdicts());
}

void Interpreter::PlaceReads() {
  const size_t bytes = reads_.bytes() + kWriteOverheadBytes;
  writes_.push_back({.verdict = client_.session.Submit(Commit{}),
                     .bytes = bytes,
                     .placed_reads = std::make_unique<ReadQueue>(std::exchange(reads_, {}))});
  write_bytes_ += bytes;
}

void Interpreter::PopWrite() {
  write_bytes_ -= writes_.front().bytes;
  writes_.pop_front();
}

// It stops at placed reads, since their replies may have to wait for the client to take others.
Task<> Interpreter::CollectVerdicts() {
  collecting_ = true;
  Result<Receipt> verdict = Receipt{};
  while (!writes_.empty() && !placed_reads_due_) {
    const WriteInFlight& write = writes_.front();
    // A node that is cut off refuses reads at once.
    const bool cut_off = verdict.Is(ErrorCode::kNoLeader) || verdict.Is(ErrorCode::kUnknown);
    if (!write.placed_reads || !cut_off) verdict = co_await write.verdict;
    if (!write.placed_reads) {
      Tell(write.answer, verdict, client_.reply);
      PopWrite();
    } else if (verdict.ok()) {
      write.placed_reads->FixAt(verdict->ts);
      placed_reads_due_ = true;
    } else {
      write.placed_reads->RefuseAll(Unplaced(verdict.error()), client_.reply);
      PopWrite();
    }
    if (!placed_reads_due_ && (writes_.empty() || !writes_.front().verdict.ready()))
      client_.on_progress();
  }
  collecting_ = false;
  if (placed_reads_due_) client_.on_progress();
}

Task<> Interpreter::AnswerPlacedReads() {
  running_ = true;
  ReadQueue& reads = *writes_.front().placed_reads;
  Result<Entries> found = co_await reads.ReadSome(client_.session);
  if (reservation().MustWait(found)) found = co_await reads.ReadFirst(client_.session);
  if (found.Is(ErrorCode::kTooOld)) found = Unplaced(found.error());
  reads.Answer(found, client_.reply);
  running_ = false;
  if (reads.empty()) {
    placed_reads_due_ = false;
    PopWrite();
    tasks_.Spawn(CollectVerdicts());
  }
  client_.on_progress();
}

Task<> Interpreter::AnswerReads() {
  running_ = true;
  Result<Entries> found = co_await reads_.ReadSome(client_.session);
  if (reservation().MustWait(found)) found = co_await reads_.ReadFirst(client_.session);
  reads_.Answer(found, client_.reply);
  ahead_.Feed(reads_);
  running_ = false;
  client_.on_progress();
}

Task<> Interpreter::Run(const CommandSpec& spec, Request& request) {
  running_ = true;
  const auto run = [&] {
    return spec.Has(kTransacts) ? RunInTransaction(spec, request)
                                : std::get<Waiting>(spec.handler)(MakeCall(request));
  };
  // Only a read may be run again from its start. Transact has its own way to wait for room.
  const Status status = co_await (spec.changes() ? run() : reservation().Run(run));
  // As in Redis, a WATCH inside MULTI is only a mistake, and leaves the transaction alone.
  if (!status.ok())
    client_.multi ? client_.reply.Fail(status.error()) : Refuse(request, status.error());
  request.Clear();
  running_ = false;
  client_.on_progress();
}

Task<Status> Interpreter::RunInTransaction(const CommandSpec& spec, const Request& request) {
  const Step step{&spec, request};
  const Watches none;
  CO_ASSIGN_OR_RETURN(auto reply, co_await Transact(client_, {&step, 1}, none));
  client_.reply.bytes().Splice(reply.value().bytes());
  co_return kOk;
}

}  // namespace varve::resp
