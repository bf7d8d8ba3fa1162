#include "server/connection/connection.h"

#include <array>

#include "base/async.h"
#include "base/counter.h"
#include "base/limits.h"
#include "net/tcp_state.h"
#include "server/connection/worker.h"

namespace varve::resp {
namespace {

using Outcome = RequestParser::Outcome;

// One connection gives way to the others after this much. A request counts as its size and more.
constexpr size_t kWorkPerTurn = 512 * kKiB;
constexpr size_t kWorkPerRequest = 8 * kKiB;
// Or after one request, if it has this much input while many others wait for their turns.
constexpr size_t kBacklogBytes = 2 * kKiB;

// No request starts while this much is unsent. Many clients send a whole pipeline before they read,
// so input is then read ahead, into this part of the connections' memory.
constexpr size_t kMaxUnsentBytes = 256 * kKiB;
constexpr size_t kMaxUnsentBeforeLogin = 4 * kKiB;
constexpr size_t kReadAheadDivisor = 4;

// TLS's goodbye can be seen only by reading all that comes before it.
constexpr size_t kTlsReadAheadBytes = MemoryBudget::kSmallBytes;

constexpr Duration kSparedTime = 60s;

constexpr int kLoginSeconds = 10;
constexpr int kStallSeconds = 10;
constexpr Duration kLingerQuiet = 100ms;
constexpr Duration kLingerLimit = 5s;

Counter client_cuts("client_cuts", "Times that a client's machine stopped answering packets");
Counter protocol_errors("protocol_errors", "Connections closed for a malformed frame or for HTTP");

std::string_view Front(const WriteQueue& queue) {
  std::array<iovec, 1> part{};
  queue.Peek(part);
  return {static_cast<const char*>(part[0].iov_base), part[0].iov_len};
}

}  // namespace

Connection::Connection(Worker& worker, Descriptor socket)
    : worker_(worker),
      share_(worker.service().memory),
      stream_(*this, std::move(socket), worker.service().options.tls),
      interpreter_(worker.service(), worker.gateway(), worker.read_pool(), [this] { Pump(); }) {
  interpreter_.client().address = stream_.RemoteAddress();
  // The kernel steps in only if the node is paused, and so cannot see the cut for itself.
  stream_.WatchOtherEnd(kLongSilence + 3 * kInspectionInterval);
  if (WasSlowToOpen(stream_.socket_number())) NoteCut();
}

void Connection::OnPause(Duration length, bool is_long) {
  guard_.OnPause(Now(), length, is_long, progress(stream_.UnreadBytes()));
  HeedGuard();
  NoteIfSocketDrained();
}

void Connection::HeedGuard() {
  Client& client = interpreter_.client();
  if ((guard_.holds_writes() || close_in_doubt_) && !client.may_be_gone) tasks_.Spawn(HoldWrites());
  const Instant end = guard_.gives_up_at();
  if (end != Instant::max() && Now() >= end) client.session.Abandon();
}

void Connection::Drain() {
  draining_ = interpreter_.client().closing = true;
  NoteIfSocketDrained();
  Pump();
}

void Connection::EndDrain() {
  interpreter_.client().out_of_time = true;
  Pump();
}

void Connection::NoteIfSocketDrained() {
  const bool awaited =
      guard_.awaits_empty_socket(received_) || (draining_ && serve_before_ == kOpenEnded);
  if (!awaited || stream_.HasUnreadInput()) return;
  guard_.OnSocketEmpty(received_);
  if (draining_) serve_before_ = std::min(serve_before_, received_);
}

bool Connection::IsStale(const CommandSpec& spec) {
  worker_.pauses().Check();
  HeedGuard();
  return guard_.IsStale(command_start_, request_start_, spec.Has(kTakesToken));
}

void Connection::WatchBacklog() {
  const bool busy = !interpreter_.idle() || awaiting_reader_ || !input_.empty();
  const bool backlogged = busy || guard_.has_backlog();
  guard_.OnInspection(Now(), progress(backlogged ? stream_.UnreadBytes() : 0), busy);
  NoteIfSocketDrained();
}

void Connection::NoteCut() {
  if (!std::exchange(silent_, true)) client_cuts.Add();
  guard_.OnCut(Now());
}

// A connection that has been cut off may change nothing more, but it is drained and not reset. A
// reset would be lost in the cut and leave the client waiting. And some clients answer one by
// sending their unanswered writes again, or a transaction without its WATCH.
bool Connection::WatchSilence() {
  // The kernel resends the last replies and the close, and gives up by itself.
  if (spared_until_) return finished_ || Now() < *spared_until_;
  const Duration silence = SilenceOf(stream_.socket_number());
  if (silence < kMissedProbe) {
    silent_ = false;
    // Behind unread replies, the kernel may not have asked.
    if (!delivering_) guard_.OnHeard(Now(), silence);
    return true;
  }
  NoteCut();
  if (silence < kLongSilence) return true;
  OutliveCuts();
  spared_until_ = Now() + kSparedTime;
  interpreter_.client().session.Abandon();
  Drain();
  return true;
}

// From now on WatchSilence decides on a reset, and not the kernel.
void Connection::OutliveCuts() {
  if (std::exchange(outlives_cuts_, true)) return;
  ResetWhenSilent(stream_.socket_number(), kLongSilence + kSparedTime);
}

std::string_view Connection::Inspect() {
  seconds_logged_out_ = interpreter_.client().needs_login() ? seconds_logged_out_ + 1 : 0;
  if (seconds_logged_out_ > kLoginSeconds) return "it did not log in";

  WatchBacklog();
  if (interpreter_.client().session.reservation().held() > 0) Account();

  const size_t undelivered = delivering_ ? stream_.UndeliveredBytes() : 0;
  delivering_ = undelivered > 0;
  if (!WatchSilence()) {
    stream_.ResetOnClose();
    return "its machine has stopped answering";
  }

  const uint64_t activity = received_ + consumed_ - undelivered;
  const bool still = std::exchange(last_activity_, activity) == activity && interpreter_.idle();
  seconds_still_ = still ? seconds_still_ + 1 : 0;
  if (seconds_still_ <= kStallSeconds) return {};
  // Closing it would make many clients send the whole pipeline again, with the part that has run.
  if (awaiting_reader_ && !input_.empty() && !deadlocked_ && stream_.UnreadBytes() > 0) {
    deadlocked_ = true;
    Pump();
    return {};
  }
  if (crowds_others()) return "it holds memory that others need, and has stalled";
  return {};
}

void Connection::OnData(std::string_view bytes) {
  received_ += bytes.size();
  if (finished_) return;
  worker_.pauses().Check();  // While these bytes still count as a backlog.
  guard_.OnInput(worker_.pauses().checked_at(), received_);
  HeedGuard();
  NoteIfSocketDrained();
  interpreter_.client().last_input = worker_.pauses().checked_at();
  interpreter_.client().session.MarkArrival();
  Pump(bytes);
  worker_.gateway().VisitIfMany();
}

void Connection::OnHangUp(Duration quiet) {
  const LateWriteGuard::Close close{.quiet = quiet,
                                    .encrypted = worker_.service().options.tls != nullptr,
                                    .just_resumed = worker_.pauses().JustResumed(),
                                    .requests_unread = input_.empty() && stream_.UnreadBytes() > 0};
  guard_.OnClose(Now(), close);
  interpreter_.client().closing = true;
  if (guard_.may_have_given_up()) {
    Session& session = interpreter_.client().session;
    session.AbandonIfLeaderIsLost();
    session.YieldToNewerWrites();
    close_in_doubt_ = true;
  }
  tasks_.Spawn(WatchPatience());
}

Task<> Connection::WatchPatience() {
  for (HeedGuard(); !interpreter_.client().session.abandoned(); HeedGuard()) {
    co_await SleepUntil(std::min(guard_.gives_up_at(), Now() + kInspectionInterval));
  }
}

void Connection::OnDrained() {
  if (std::exchange(awaiting_reader_, false)) {
    tasks_.Spawn(PumpNextTurn());
  } else if (held_bytes() > 0) {
    Settle();
  }
}

bool Connection::OnEndOfInput() {
  input_ended_ = interpreter_.client().closing = true;
  if (finished_) stream_.Close();
  Pump();
  return true;
}

void Connection::OnClose(const Error& /*reason*/) { worker_.Destroy(*this); }

void Connection::Pump(std::string_view fresh) {
  if (pumping_ || finished_) return;
  pumping_ = true;
  interpreter_.AddReplies();
  deadlocked_ &= replies_backed_up();
  if (!yielding_) RunRequests(fresh);
  if (!fresh.empty()) input_.Append(fresh);
  awaiting_reader_ = replies_backed_up();

  Client& client = interpreter_.client();
  const bool broken = parsed_ == Outcome::kMalformed || parsed_ == Outcome::kHttp;
  const bool over = client.quitting || broken || past_last_request();
  finished_ = over && interpreter_.done() && !interpreter_.owes_refusals();
  if (finished_ && broken) protocol_errors.Add();
  if (finished_ && parsed_ == Outcome::kMalformed) client.reply.Fail("ERR " + parser_.error());
  SendReplies();
  if (finished_) tasks_.Spawn(Finish());
  if (ReadPatience& patience = client.session.patience(); patience.worn() && caught_up()) {
    patience.Reset();
  }
  if (in_transaction()) OutliveCuts();
  Settle();
  pumping_ = false;
}

void Connection::SendReplies() {
  if (Reply& reply = interpreter_.client().reply; reply.size() > 0) {
    worker_.pauses().Check();  // Or the request that follows this reply could be taken for stale.
    stream_.Write(reply.bytes());
    delivering_ = true;
    guard_.OnReply();
  }
  if (!interpreter_.done()) guard_.OnRequestRunning(worker_.pauses().checked_at());
}

void Connection::RunRequests(std::string_view& fresh) {
  const bool must_queue = !std::exchange(has_turn_, false) && worker_.backlog().crowded() &&
                          input_.size() + fresh.size() >= kBacklogBytes;
  const size_t allowance = must_queue ? kWorkPerRequest : kWorkPerTurn;
  while (!replies_backed_up() && interpreter_.AnswerTurnedAway()) {
  }
  for (size_t work = 0; MayTakeInput();) {
    const bool has_input = parsed_ != Outcome::kIncomplete || !input_.empty() || !fresh.empty();
    if (has_input && work < allowance && TakeInput(fresh, work)) continue;
    if (has_input && work >= allowance) tasks_.Spawn(PumpNextTurn());
    return;
  }
}

bool Connection::MayTakeInput() const {
  // A login must run, since nothing is read ahead before it, and the hold would pass with the stale
  // input still unsent.
  if (guard_.holds_requests() && !interpreter_.client().needs_login()) return false;
  if (deadlocked_) return interpreter_.idle() && !interpreter_.client().quitting;
  return interpreter_.ready() && !replies_backed_up() && !interpreter_.owes_refusals();
}

bool Connection::TakeInput(std::string_view& fresh, size_t& work) {
  if (parsed_ == Outcome::kIncomplete) {
    if (past_last_request()) return false;
    work += ParseSome(fresh);
    return true;
  }
  if (parsed_ == Outcome::kMalformed || parsed_ == Outcome::kHttp) return false;
  if (parsed_ == Outcome::kNamed) {
    interpreter_.OnRefusedName(parser_.request());
  } else if (deadlocked_) {
    interpreter_.TurnAway(parser_.request());
  } else if (!interpreter_.TryRun(parser_.request(), std::bind_front(&Connection::IsStale, this))) {
    return false;
  }
  parsed_ = Outcome::kIncomplete;
  work += kWorkPerRequest;
  return true;
}

size_t Connection::ParseSome(std::string_view& fresh) {
  FrameLimits limits = interpreter_.client().needs_login() ? kLimitsBeforeLogin : FrameLimits{};
  limits.room_bytes = worker_.service().memory.room() + std::min(parser_.bytes(), held_bytes());
  if (parser_.between_requests()) request_start_ = consumed_;
  if (!interpreter_.client().multi) command_start_ = request_start_;

  const bool buffered = !input_.empty();
  std::string_view rest = buffered ? Front(input_) : fresh;
  const size_t offered = rest.size();
  parsed_ = parser_.Parse(rest, limits);
  const size_t used = offered - rest.size();
  buffered ? input_.Consume(used) : fresh.remove_prefix(used);
  consumed_ += used;
  return used;
}

bool Connection::replies_backed_up() const {
  const Client& client = interpreter_.client();
  return stream_.queued_bytes() + client.reply.size() >=
         (client.needs_login() ? kMaxUnsentBeforeLogin : kMaxUnsentBytes);
}

bool Connection::caught_up() const {
  return parsed_ == Outcome::kIncomplete && input_.empty() && interpreter_.done() &&
         !stream_.HasUnreadInput();
}

// One begins with its WATCH, which some clients do not send again when they reconnect.
bool Connection::in_transaction() const {
  const Client& client = interpreter_.client();
  return client.multi || !client.watches.since.empty();
}

LateWriteGuard::Input Connection::progress(size_t unread) const {
  const bool whole = parsed_ != Outcome::kIncomplete;
  return {.started = whole || !parser_.between_requests() ? request_start_ : consumed_,
          .parsed = whole ? request_start_ : consumed_,
          .received = received_,
          .unread = unread,
          .ended = input_ended_};
}

// A drain lets a request or a transaction that has begun come to its end.
bool Connection::past_last_request() const {
  if (parsed_ != Outcome::kIncomplete) return false;
  if (input_ended_ && consumed_ == received_) return true;
  if (in_transaction() && !interpreter_.client().out_of_time) return false;
  return consumed_ >= serve_before_ && parser_.between_requests();
}

bool Connection::crowds_others() const {
  return held_bytes() > MemoryBudget::kSmallBytes && worker_.service().memory.tight();
}

// Decides whether to read on, and accounts for what is held.
void Connection::Settle() {
  const MemoryBudget& memory = worker_.service().memory;
  size_t least_ahead = worker_.service().options.tls ? kTlsReadAheadBytes : 0;
  // Every connection may do this at once. If they made memory tight, their requests would run one
  // at a time, and take long to free it.
  if (interpreter_.client().may_be_gone && memory.used() < memory.limit() / kReadAheadDivisor) {
    least_ahead = LateWriteGuard::kMostHeldBytes;
  }
  const size_t most_ahead = awaiting_reader_ ? memory.limit() / kReadAheadDivisor : least_ahead;
  const bool reads_ahead =
      input_.size() < most_ahead && !interpreter_.client().needs_login() && !memory.tight();
  input_.empty() || reads_ahead ? stream_.ResumeReading() : stream_.PauseReading();
  const size_t reads = memory.tight() ? 1 : ReadPipeline::kMostOpen;
  interpreter_.client().session.reads().Allow(awaiting_reader_ ? 0 : reads);
  Account();
}

// While memory is tight, a reply keeps its read's room until it is sent. So reads go no faster than
// their replies are taken.
void Connection::Account() {
  const size_t before = held_bytes();
  share_.Set(input_.size() + parser_.bytes() + interpreter_.bytes() + stream_.held_bytes());
  if (held_bytes() > before && worker_.service().memory.exceeded())
    worker_.service().overflow.Ring();
  if (interpreter_.holds_room()) return;
  interpreter_.client().session.reservation().Release(crowds_others() ? stream_.held_bytes() : 0);
}

Task<> Connection::PumpNextTurn() {
  if (std::exchange(yielding_, true)) co_return;
  co_await worker_.backlog().Wait();
  yielding_ = false;
  has_turn_ = true;
  Pump();
}

// Reads on, and holds back writes, for as long as the guard says.
// A reply resets a connection that was closed whole, and is acknowledged if only half was. So after
// a close that may be a timeout, further writes wait until the replies before them have arrived.
Task<> Connection::HoldWrites() {
  Client& client = interpreter_.client();
  client.may_be_gone = true;
  int looks = 0;
  stream_.ResumeReading();
  for (Backoff backoff(1ms, 20ms); guard_.holds_writes() || close_in_doubt_;) {
    if (guard_.holds_writes()) {
      co_await Sleep(LateWriteGuard::kLateCloseTime);
      // A thread that was not running can meet that timer before it polls, and so before a close.
      co_await Sleep(1ms);
      ++looks;
      const bool held_requests = guard_.holds_requests();
      guard_.OnHoldLook(Now(), progress(stream_.UnreadBytes()));
      if (held_requests && guard_.holds_writes() && !guard_.holds_requests()) Pump();
    } else {
      co_await backoff.Wait();
      close_in_doubt_ = !interpreter_.done() || stream_.UndeliveredBytes() > 0;
    }
  }
  client.session.OnClientWaits();
  // The promised 4 s have room for one look. A hold has four, unless a new pause prolongs it.
  client.session.CountWait(std::clamp(looks - 1, 0, 3) * LateWriteGuard::kLateCloseTime);
  client.may_be_gone = false;
  NoteIfSocketDrained();
  Pump();
}

// Input that meets a closed socket resets it, and the client may lose the last replies. So input is
// thrown away until those have arrived and it stops. The client is told at once, or it might go on.
Task<> Connection::Finish() {
  input_ = {};
  stream_.EndOutput();
  const Instant deadline = Now() + kLingerLimit;
  bool talking = consumed_ < received_ || !parser_.between_requests() || stream_.HasUnreadInput();
  while (!input_ended_ && ((talking && Now() < deadline) || stream_.UndeliveredBytes() > 0)) {
    const uint64_t before = received_;
    co_await Sleep(kLingerQuiet);
    talking = received_ > before;
  }
  stream_.Close();
}

}  // namespace varve::resp
