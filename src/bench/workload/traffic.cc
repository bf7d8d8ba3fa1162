#include "bench/workload/traffic.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/async.h"
#include "base/prefetch.h"
#include "bench/checks/late_writes.h"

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

std::chrono::duration<double> InBursts(std::chrono::duration<double> even, double burst) {
  constexpr double kLength = 0.1;
  const auto second = std::chrono::floor<std::chrono::seconds>(even);
  const double done = (even - second).count();  // Of this second's requests.
  const double in_burst = burst * kLength;
  if (done < in_burst) return second + (1s * done / burst);
  return second + (1s * std::lerp(kLength, 1.0, (done - in_burst) / (1 - in_burst)));
}

Traffic::Traffic(const Scenario& scenario, const Target& target, std::vector<size_t> nodes,
                 std::span<const Load> loads, TallyBox& box)
    : scenario_(scenario),
      box_(box),
      nodes_(std::move(nodes)),
      serving_(target.Serving()),
      addresses_(target.addresses),
      avoided_(target.addresses.size()) {
  for (const size_t node : nodes_) {
    if (!scenario.route || scenario.floor) break;
    guides_.try_emplace(node, target.addresses[node], target.credentials);
  }
  if (scenario.shared_connections) OpenPool(loads.front().read_connections, target);
  for (const Load& load : loads) {
    Mix& mix = mixes_.emplace_back(*load.ledger, load.mix, Executor::Current().Random());
    const auto add_lane = [&](Kind kind, double per_s, uint64_t connections) {
      if (per_s <= 0) return;
      if (!scenario.shared_connections) OpenPool(connections, target);
      lanes_.push_back({.mix = &mix, .pool = &pools_.back(), .kind = kind, .interval = 1s / per_s});
    };
    const uint64_t past_connections = (load.read_connections + 3) / 4;
    add_lane(Kind::kLatestRead, load.reads_per_s * 0.75, load.read_connections - past_connections);
    add_lane(Kind::kPastRead, load.reads_per_s * 0.25, past_connections);
    add_lane(Kind::kWrite, load.writes_per_s, load.write_connections);
  }
}

void Traffic::OpenPool(uint64_t connections, const Target& target) {
  Pool& pool = pools_.emplace_back();
  // Each node gets as many, so that each gets the same load.
  while (pool.connections.size() < std::max<uint64_t>(connections, 1)) {
    for (const size_t node : nodes_) {
      auto& connection = pool.connections.emplace_back(target.addresses[node], target.credentials);
      std::ignore = connection.Call({"PING"});
    }
  }
  while (pool.spares.size() < pool.connections.size()) {
    for (const size_t node : serving_) {
      pool.spares.emplace_back(target.addresses[node], target.credentials);
    }
  }
  pool.turn = Executor::Current().Random() % pool.connections.size();
}

Instant Traffic::Due(const Lane& lane) const {
  const auto even = (lane.start - schedule_.start) + (lane.interval * lane.sent);
  return schedule_.start +
         std::chrono::duration_cast<Instant::duration>(InBursts(even, scenario_.burst));
}

Instant Traffic::NextDue() const {
  Instant due = schedule_.end;
  for (const Lane& lane : lanes_) due = std::min(due, Due(lane));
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
    for (Mix& mix : mixes_) mix.MoveTo(Executor::Current().WallTime());
    for (Lane& lane : lanes_) SendDue(lane);
    if (Now() > schedule.end + 1s) break;  // The send delays will make the run void.
  }
  while (unanswered_ > 0) co_await Sleep(1ms);
  box_.Put(std::move(tallies_));
}

void Traffic::SendDue(Lane& lane) {
  const Instant now = Now();
  for (int sends = 0; sends < kSendsPerTurn; ++sends, ++lane.sent) {
    const Instant due = Due(lane);
    if (due > now || due >= schedule_.end) return;
    tallies_[schedule_.SecondOf(due)].send_delay.Add(Elapsed(due, now));
    SendNext(lane, due);
  }
}

void Traffic::SendNext(Lane& lane, Instant due) {
  Pool& pool = *lane.pool;
  ++unanswered_;
  Sent sent{.due = due, .node = nodes_[++pool.turn % nodes_.size()], .kind = lane.kind};
  client::Connection* connection = &pool.connections[pool.turn % pool.connections.size()];
  // A connection has left the cache by the time that its turn comes again.
  pool.connections[(pool.turn + 1) % pool.connections.size()].Prefetch();
  Prefetch(&pool.connections[(pool.turn + 2) % pool.connections.size()], sizeof(*connection));
  for (size_t tried = 0; tried < serving_.size() && avoided_[sent.node]; ++tried) {
    sent.node = serving_[++pool.spare_turn % serving_.size()];
    connection = &pool.spares[pool.spare_turn % pool.spares.size()];
  }
  if (lane.kind == Kind::kWrite) {
    SendWrite(*lane.mix, *connection, sent);
  } else {
    SendRead(lane, connection, sent);
  }
}

std::optional<size_t> Traffic::OwnerOf(std::string_view key, size_t node) {
  const auto guide = guides_.find(node);
  // Other clients would leave the leader, but every node is to have its load.
  if (guide == guides_.end() || guide->second.Spares(addresses_[node])) return std::nullopt;
  const std::string_view address = guide->second.ForKey(key);
  if (address.empty()) return std::nullopt;
  const auto owner = std::ranges::find_if(
      serving_, [&](size_t other) { return addresses_[other] == address && !avoided_[other]; });
  return owner == serving_.end() ? std::nullopt : std::optional<size_t>(owner - serving_.begin());
}

void Traffic::SendRead(Lane& lane, client::Connection* connection, Sent sent) {
  Mix& mix = *lane.mix;
  const Read read = sent.kind == Kind::kPastRead ? mix.NextPastRead() : mix.NextLatestRead();
  if (mix.ledger().dataset().documents()) sent.kind = Kind::kDocumentRead;
  const fmt::format_int at(read.at.value_or(Timestamp{}).value);
  const std::string key = mix.ledger().dataset().Key(read.key);
  const std::array<std::string_view, 3> words{
      "GETAT", read.at ? std::string_view(at.data(), at.size()) : "LATEST", key};
  if (const std::optional<size_t> owner = OwnerOf(key, sent.node)) {
    Pool& pool = *lane.pool;
    sent.node = serving_[*owner];
    connection =
        &pool.spares[((++pool.spare_turn * serving_.size()) + *owner) % pool.spares.size()];
    ++tallies_[schedule_.SecondOf(sent.due)].routed_reads;
  }
  Send(*connection, words, [this, &mix, sent, read](const Result<std::string_view>& reply) {
    Tally& tally = Record(sent, reply);
    if (!reply.ok()) return;
    if (sent.kind == Kind::kDocumentRead) tally.document_bytes_read += reply->size();
    CheckRead(mix.ledger(), read, *reply);
  });
}

void Traffic::SendWrite(Mix& mix, client::Connection& connection, Sent sent) {
  if (mix.ledger().dataset().documents()) sent.kind = Kind::kDocumentWrite;
  Write write = mix.NextWrite();
  if (scenario_.deadlines != "none") {
    write.deadline = std::max(clock_, mix.ledger().observations().closed()) + kLatestCommit;
    write.deadline_word = scenario_.deadlines.c_str();
  }
  const client::Request request = BeginWrite(mix.ledger(), write);
  const absl::InlinedVector<std::string_view, 8> words(request.begin(), request.end());
  uint64_t bytes = 0;
  for (const std::string_view word : words) bytes += word.size();
  Send(connection, words,
       [this, &mix, &connection, sent, bytes,
        write = std::move(write)](const Result<std::string_view>& reply) {
         Tally& tally = Record(sent, reply);
         CheckWrite(mix.ledger(), write, reply);
         if (reply.Is(ErrorCode::kConflict)) ++tally.conflicts;
         if (reply.Is(ErrorCode::kLate)) tasks_.Spawn(ReadClock(connection));
         if (!reply.ok()) return;
         ++tally.commits;
         if (sent.kind == Kind::kDocumentWrite) tally.document_bytes_written += bytes;
         mix.NoteCommitted(write);
       });
}

Task<> Traffic::ReadClock(client::Connection& connection) {
  const Result<Bytes> reply = co_await connection.Call({"NOW"});
  const Result<int64_t> now = reply.ok() ? client::ParseInteger(reply->view()) : reply.error();
  if (now.ok()) clock_ = std::max(clock_, Timestamp{*now});
}

Tally& Traffic::Record(const Sent& sent, const Result<std::string_view>& reply) {
  --unanswered_;
  Tally& tally = tallies_[schedule_.SecondOf(sent.due)];
  Histogram& waits = tally.WaitsAt(sent.node, sent.kind);
  const Duration wait = Elapsed(sent.due, Now());
  if (scenario_.fault == Fault::kPauseFollower && std::ranges::count(kReads, sent.kind) > 0) {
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
      pools_.back().spares[std::ranges::find(serving_, node) - serving_.begin()];
  while (!(co_await watcher.Call({"PING"})).ok()) co_await Sleep(200ms);
  avoided_[node] = false;
}

}  // namespace varve::bench
