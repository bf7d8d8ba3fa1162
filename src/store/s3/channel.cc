#include "store/s3/channel.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/async.h"
#include "base/counter.h"
#include "store/backend.h"
#include "store/s3/server_check.h"

namespace varve {
namespace {

Counter retries("store_retries", "S3 requests that were sent again after a failure.");
Counter hedges("store_hedges", "Further copies of slow S3 requests.");
Counter dropped("store_gets_dropped", "Gets that were never sent, since their readers had gone.");

constexpr Duration kLockedAfter = 3s;
constexpr Duration kWarningInterval = 10s;
// Uploads wait for the check, and a server that is away can hold it up.
constexpr Duration kRoomCheckPatience = 500ms;
// An upload that is denied this often was not denied by chance.
constexpr int kMostDenials = 4;

}  // namespace

S3Channel::S3Channel(S3Settings settings, Endpoint& endpoint, ExpirySighting& expiry,
                     OutageWatch& outages, const StoreTuning& tuning, Options options)
    : settings_(std::move(settings)),
      endpoint_(endpoint),
      expiry_(expiry),
      outages_(outages),
      tuning_(tuning),
      options_(options),
      window_(options.bounds.least_concurrency.value_or(options.bounds.concurrency),
              options.bounds.concurrency, tuning),
      loop_(endpoint, 2 * options.bounds.concurrency, settings_.ca_file, options.urgent) {}

Task<S3Answer> S3Channel::Call(const S3Request& request, std::function<bool()> abandoned) {
  const Future<bool> turn = waiting_.emplace_back(Now(), std::move(abandoned)).turn.future();
  LetWaitersIn();
  if (waiting_.size() > kMaxWaitingRequests) {
    waiting_.pop_back();
    co_return S3Answer{.message =
                           fmt::format("{} requests are already waiting", kMaxWaitingRequests)};
  }
  if (!co_await turn) co_return S3Answer{.message = "nobody waits for it any more"};
  const Instant began = Now();
  S3Answer answer = co_await Retry(request);
  if (answer.ok()) window_.Record(Now(), answer.http.to_first_byte, !waiting_.empty());
  line_.OnAnswer(Now(), Elapsed(began, Now()), window_.size());
  --active_;
  LetWaitersIn();
  co_return answer;
}

void S3Channel::LetWaitersIn() {
  const auto abandoned = [](const Waiter& waiter) {
    return waiter.abandoned && waiter.abandoned();
  };
  // A store that is slow to take new connections must not be sent one for each that is overtaken.
  const size_t places = window_.SizeWithout(loop_.unanswered_connections());
  while (!waiting_.empty() && (active_ < places || abandoned(waiting_.front()))) {
    const Waiter& oldest = waiting_.front();
    const Duration waited = Elapsed(oldest.since, Now());
    const bool jammed = options_.newest_first && !abandoned(oldest) &&
                        waited > tuning_.jammed_after && waited < tuning_.outlasts_readers;
    const auto next = jammed ? std::prev(waiting_.end()) : waiting_.begin();
    const bool send = !abandoned(*next);
    active_ += send ? 1 : 0;
    dropped.Add(send ? 0 : 1);
    next->turn.Set(send);
    waiting_.erase(next);
  }
}

Task<S3Answer> S3Channel::Retry(const S3Request& request) {
  Instant deadline = Now() + tuning_.longest_retrying;
  Backoff backoff(25ms, 1s);
  int failed_uploads = 0;
  int denials = 0;
  for (int attempt = 1;; ++attempt) {
    const Duration asked_at = StoreClock::Uptime();
    S3Answer answer = co_await AttemptWithGoodKey(request);
    answer.resent = answer.resent || attempt > 1;
    NoteDate(asked_at, answer);
    // A single one may only have been cut short.
    if (request.method == "PUT" && answer.may_mean_full() && ++failed_uploads > 1) {
      answer.drives_lack_room = co_await AskWhetherDrivesLackRoom();
    }
    outages_.Note(answer, Now());
    if (answer.server_kind != ServerKind::kOther) server_kind_ = answer.server_kind;
    expiry_.Note(request.key, answer.http.expiration, Now());
    if (answer.throttled() && attempt == 1 && options_.yields) window_.RecordThrottled(Now());
    // A paced upload is slow on purpose, so its first attempt does not count against the deadline.
    if (request.pace && attempt == 1) deadline = Now() + tuning_.longest_retrying;
    const bool last = request.once || attempt == options_.bounds.attempts || Now() > deadline;
    const bool may_be_chance =
        request.method == "PUT" && answer.may_mean_lost_directory() && ++denials < kMostDenials;
    if (last || !(answer.passing() || may_be_chance)) {
      if (answer.passing()) outages_.NoteLapse();
      if (answer.refusal() > refusal_) refusal_ = answer.refusal();
      co_return answer;
    }
    retries.Add();
    co_await backoff.Wait();
  }
}

void S3Channel::NoteDate(Duration asked_at, const S3Answer& answer) {
  if (answer.http.date == Timestamp{}) return;
  if (options_.clock != nullptr) options_.clock->Set(asked_at, answer.http.date);
  // A signature is good for 15 minutes, and a node's clock may be further out than that.
  if (answer.code == "RequestTimeTooSkewed") clock_error_ = answer.http.date - loop_.WallTime();
}

Task<bool> S3Channel::AskWhetherDrivesLackRoom() {
  const S3Request request{.method = "GET", .server_path = "/minio/admin/v3/storageinfo"};
  TaskScope scope;
  // It takes no turn, since the uploads that wait for it may hold them all.
  const Future<S3Answer> list =
      Start(scope, Attempt(request)).OrAt(Now() + kRoomCheckPatience, S3Answer());
  co_return DrivesLackRoom(co_await list);
}

// The store does nothing for a key that it rejects, so even a request that is sent `once` may go
// again with a newer one.
Task<S3Answer> S3Channel::AttemptWithGoodKey(const S3Request& request) {
  KeyKeeper& keys = *settings_.keys;
  if (keys.key() == nullptr) {
    const Status fetched = co_await keys.Replace(nullptr);
    if (!fetched.ok()) co_return S3Answer::WithoutKey(fetched.error());
  }
  const KeyKeeper::KeyPtr key = keys.key();
  S3Answer first = co_await Attempt(request);
  if (!first.rejects_key()) co_return first;
  const Status replaced = co_await keys.Replace(key);
  if (replaced.Is(ErrorCode::kUnavailable)) co_return S3Answer::WithoutKey(replaced.error());
  if (!replaced.ok()) co_return first;
  S3Answer second = co_await Attempt(request);
  second.resent = second.resent || first.resent;
  co_return second;
}

Task<S3Answer> S3Channel::Attempt(const S3Request& request) {
  const Instant start = Now();
  const bool may_copy =
      options_.hedged && !request.once && request.body.size() <= tuning_.hedged_bytes;
  const bool hedged = may_copy && request.method != "POST";
  HedgeTimer& read_timer = request.key.empty() ? list_timer_ : get_timer_;
  HedgeTimer& timer =
      request.method == "GET" || request.method == "HEAD" ? read_timer : create_timer_;
  Race race;
  TaskScope copies;
  copies.Spawn(SendCopy(request, race));
  if (hedged) copies.Spawn(SendCopyIfSlow(request, race, timer));
  if (may_copy) copies.Spawn(SendCopyIfRerouted(request, race));
  if (options_.warns_of_locks && request.method == "GET" && !request.key.empty()) {
    copies.Spawn(WarnIfLocked(request));
  }
  S3Answer answer = co_await race.winner.future();
  if (answer.http.status == 0) endpoint_.LeaveIfSilent(start, Now());
  if (hedged && !answer.passing()) timer.Record(race.took, race.won_by_hedge ? race.hedges : 0);
  answer.resent = race.sent > 1 || answer.http.resent;
  co_return answer;
}

Task<> S3Channel::SendCopy(const S3Request& request, Race& race) {
  const Instant start = Now();
  const bool is_hedge = ++race.sent > 1;
  ++race.running;
  const absl::Cleanup ended = [&race] { --race.running; };
  S3Answer answer =
      S3Answer::Read(settings_, request,
                     co_await loop_.Send(Sign(settings_, *settings_.keys->key(), request,
                                              loop_.WallTime() + clock_error_)));
  if (answer.spoils_connection()) loop_.DropConnections();
  if (race.decided || (race.running > 1 && answer.passing())) co_return;
  race.decided = true;
  race.took = Elapsed(start, Now());
  race.won_by_hedge = is_hedge;
  race.winner.Set(std::move(answer));
}

// A copy can stall or fail too. Each replaces the one before, so at most two large ones share the
// link.
Task<> S3Channel::SendCopyIfSlow(const S3Request& request, Race& race, HedgeTimer& timer) {
  const Instant start = Now();
  const Duration patience = timer.patience();
  TaskScope copy;
  // A pause of this process must not bring several copies at once.
  for (int64_t waits = 1;;
       waits = HedgeTimer::NextDue(std::max(waits, Elapsed(start, Now()) / patience))) {
    co_await SleepUntil(start + waits * patience);
    if (!timer.Spend(waits)) continue;
    ++race.hedges;
    hedges.Add();
    copy.Cancel();
    copy.Spawn(SendCopy(request, race));
  }
}

// Sends a copy each time the endpoint moves on from a silent address. The first copy is left to
// run, since the store may only be slow.
Task<> S3Channel::SendCopyIfRerouted(const S3Request& request, Race& race) {
  uint64_t route = endpoint_.route_number();
  TaskScope copy;
  for (co_await Sleep(tuning_.silence);; co_await Sleep(tuning_.silence / 4)) {
    endpoint_.LeaveIfSilent(Now() - tuning_.silence, Now());
    if (route == endpoint_.route_number()) continue;
    route = endpoint_.route_number();
    hedges.Add();
    copy.Cancel();
    copy.Spawn(SendCopy(request, race));
  }
}

// Its caller sees only a timeout, which looks like an outage.
Task<> S3Channel::WarnIfLocked(const S3Request& request) {
  co_await Sleep(kLockedAfter);
  const bool others_answered = endpoint_.heard_at() > Now() - kLockedAfter / 2;
  if (!others_answered || !MayBeMinio(server_kind()) || Now() < warned_at_ + kWarningInterval) {
    co_return;
  }
  warned_at_ = Now();
  spdlog::warn(
      "the store answers, but not for s3://{}/{}. MinIO locks a name whose upload has stopped half "
      "way, and if it is the log's next record, nobody can lead meanwhile. That lasts up to 30 s "
      "unless MinIO has MINIO_IDLE_TIMEOUT=1s, or two minutes if one of its servers has died",
      settings_.bucket, request.key);
}

}  // namespace varve
