#include "bench/traffic.h"

#include <algorithm>
#include <limits>

#include "base/async.h"
#include "base/prefetch.h"

namespace varve::bench {
namespace {

// Waking more often would cost more than the requests. The delay counts in their waits.
constexpr Duration kTick = 200us;
// Several for each connection, so that a thread which is behind catches up with fewer system calls.
constexpr int kSendsPerTurn = 1024;
constexpr size_t kMaxUnansweredPerConnection = 1024;

// Fails the request at once if the node has fallen so far behind that it would only fill memory.
void Send(client::Connection& connection, std::span<const std::string_view> words,
          client::Connection::ReplyHandler handler) {
  if (connection.unanswered() < kMaxUnansweredPerConnection) {
    connection.Send(words, std::move(handler));
  } else {
    handler(MakeError(ErrorCode::kOverloaded, "not sent: {} requests wait on one connection to {}",
                      connection.unanswered(), connection.address()));
  }
}

}  // namespace

Instant Traffic::Lane::due() const {
  return start + std::chrono::duration_cast<Instant::duration>(interval * sent);
}

Traffic::Traffic(Ledger& ledger, const Target& target, const Options& options, TallyBox& box)
    : ledger_(ledger),
      box_(box),
      nodes_(options.nodes),
      serving_(target.Serving()),
      keeps_longest_reads_(options.keeps_longest_reads),
      mix_(ledger, options.mix, Executor::Current().Random()),
      avoided_(target.addresses.size()) {
  const uint64_t past_connections = (options.read_connections + 3) / 4;
  Open(Kind::kLatestRead, options.reads_per_s * 0.75, options.read_connections - past_connections,
       target);
  Open(Kind::kPastRead, options.reads_per_s * 0.25, past_connections, target);
  Open(Kind::kWrite, options.writes_per_s, options.write_connections, target);
}

void Traffic::Open(Kind kind, double per_s, uint64_t connections, const Target& target) {
  if (per_s <= 0) return;
  Lane& lane = lanes_.emplace_back();
  lane.kind = kind;
  lane.interval = std::chrono::duration<double>(1 / per_s);
  // Each node gets as many, so that each gets the same load.
  while (lane.connections.size() < std::max<uint64_t>(connections, 1)) {
    for (const size_t node : nodes_) {
      auto& connection = lane.connections.emplace_back(target.addresses[node], target.credentials);
      std::ignore = connection.Call({"PING"});
    }
  }
  while (lane.spares.size() < lane.connections.size()) {
    for (const size_t node : serving_) {
      lane.spares.emplace_back(target.addresses[node], target.credentials);
    }
  }
  lane.turn = Executor::Current().Random() % lane.connections.size();
}

Instant Traffic::NextDue() const {
  Instant due = schedule_.end;
  for (const Lane& lane : lanes_) due = std::min(due, lane.due());
  return due;
}

Task<> Traffic::Run(Schedule schedule) {
  schedule_ = schedule;
  // Otherwise all threads' requests would fall due together.
  const double phase = SplitMix(Executor::Current().Random()).Fraction();
  for (Lane& lane : lanes_) {
    lane.start = schedule.start + std::chrono::duration_cast<Duration>(lane.interval * phase);
  }
  Instant hand_over = schedule.start;
  for (Instant due = schedule.start; due < schedule.end; due = NextDue()) {
    const Instant now = Now();
    co_await SleepUntil(due <= now ? now : std::max(std::min(due, hand_over), now + kTick));
    if (Now() >= hand_over) {
      box_.Put(std::exchange(tallies_, {}));
      hand_over = schedule.measured_from + ((schedule.SecondOf(Now()) + 1) * 1s);
    }
    mix_.MoveTo(Executor::Current().WallTime());
    for (Lane& lane : lanes_) SendDue(lane);
    if (Now() > schedule.end + 1s) break;  // The send delays will make the run void.
  }
  while (unanswered_ > 0) co_await Sleep(1ms);
  box_.Put(std::move(tallies_));
}

void Traffic::SendDue(Lane& lane) {
  const Instant now = Now();
  for (int sends = 0; sends < kSendsPerTurn; ++sends, ++lane.sent) {
    const Instant due = lane.due();
    if (due > now || due >= schedule_.end) return;
    tallies_[schedule_.SecondOf(due)].send_delay.Add(Elapsed(due, now));
    SendNext(lane);
  }
}

void Traffic::SendNext(Lane& lane) {
  ++unanswered_;
  Sent sent{.due = lane.due(), .node = nodes_[++lane.turn % nodes_.size()], .kind = lane.kind};
  client::Connection* connection = &lane.connections[lane.turn % lane.connections.size()];
  // A connection has left the cache by the time that its turn comes again.
  lane.connections[(lane.turn + 1) % lane.connections.size()].Prefetch();
  Prefetch(&lane.connections[(lane.turn + 2) % lane.connections.size()], sizeof(*connection));
  for (size_t tried = 0; tried < serving_.size() && avoided_[sent.node]; ++tried) {
    sent.node = serving_[++lane.spare_turn % serving_.size()];
    connection = &lane.spares[lane.spare_turn % lane.spares.size()];
  }
  if (lane.kind == Kind::kWrite) {
    SendWrite(*connection, sent);
  } else {
    SendRead(*connection, sent);
  }
}

void Traffic::SendRead(client::Connection& connection, Sent sent) {
  const Read read = sent.kind == Kind::kPastRead ? mix_.NextPastRead() : mix_.NextLatestRead();
  if (ledger_.dataset().documents()) sent.kind = Kind::kDocumentRead;
  const fmt::format_int at(read.at.value_or(Timestamp{}).value);
  const std::string key = ledger_.dataset().Key(read.key);
  const std::array<std::string_view, 3> words{
      "GETAT", read.at ? std::string_view(at.data(), at.size()) : "LATEST", key};
  Send(connection, words, [this, sent, read](const Result<std::string_view>& reply) {
    Tally& tally = Record(sent, reply);
    if (!reply.ok()) return;
    if (sent.kind == Kind::kDocumentRead) tally.document_bytes_read += reply->size();
    CheckRead(ledger_, read, *reply);
  });
}

void Traffic::SendWrite(client::Connection& connection, Sent sent) {
  if (ledger_.dataset().documents()) sent.kind = Kind::kDocumentWrite;
  Write write = mix_.NextWrite();
  const client::Request request = BeginWrite(ledger_, write);
  const absl::InlinedVector<std::string_view, 8> words(request.begin(), request.end());
  uint64_t bytes = 0;
  for (const std::string_view word : words) bytes += word.size();
  Send(connection, words,
       [this, sent, bytes, write = std::move(write)](const Result<std::string_view>& reply) {
         Tally& tally = Record(sent, reply);
         CheckWrite(ledger_, write, reply);
         if (reply.Is(ErrorCode::kConflict)) ++tally.conflicts;
         if (!reply.ok()) return;
         ++tally.commits;
         if (sent.kind == Kind::kDocumentWrite) tally.document_bytes_written += bytes;
         mix_.NoteCommitted(write);
       });
}

Tally& Traffic::Record(const Sent& sent, const Result<std::string_view>& reply) {
  --unanswered_;
  Tally& tally = tallies_[schedule_.SecondOf(sent.due)];
  Histogram& waits = tally.WaitsAt(sent.node, sent.kind);
  const Duration wait = Elapsed(sent.due, Now());
  if (keeps_longest_reads_ && std::ranges::count(kReads, sent.kind) > 0) {
    tally.NoteRead(sent.node, schedule_.TenthOf(sent.due),
                   reply.ok() ? wait / 1.0ms : std::numeric_limits<double>::infinity());
  }
  if (reply.ok() || reply.Is(ErrorCode::kConflict)) {
    waits.Add(wait);
    return tally;
  }
  waits.AddFailure();
  tally.NoteFailure(reply.error());
  if ((reply.Is(ErrorCode::kUnknown) || reply.Is(ErrorCode::kUnavailable)) &&
      !avoided_[sent.node]) {
    tasks_.Spawn(Avoid(sent.node));
  }
  return tally;
}

Task<> Traffic::Avoid(size_t node) {
  avoided_[node] = true;
  client::Connection& watcher =
      lanes_.back().spares[std::ranges::find(serving_, node) - serving_.begin()];
  while (!(co_await watcher.Call({"PING"})).ok()) co_await Sleep(200ms);
  avoided_[node] = false;
}

}  // namespace varve::bench
