#include "store/s3/channel.h"

#include <absl/cleanup/cleanup.h>

#include "base/async.h"
#include "base/counter.h"
#include "store/backend.h"

namespace varve {
namespace {

Counter retries("store_retries", "S3 requests that were sent again after a failure.");
Counter hedges("store_hedges", "Second copies of slow S3 requests.");
Counter dropped("store_gets_dropped", "Gets that were never sent, since their readers had gone.");

constexpr Duration kJammedAfter = 500ms;
// Readers have given up by now, so a request that is still wanted will be for ever. It goes first.
constexpr Duration kOutlastsReaders = 4s;
constexpr Duration kLongestRetrying = 20s;
// A larger transfer's time is bandwidth, which a second copy would only take from it.
constexpr size_t kMaxHedgedBytes = 2 * kMiB;
// An address that answers no request for this long is left for the next.
constexpr Duration kSilence = 1s;

}  // namespace

S3Channel::S3Channel(S3Settings settings, Endpoint& endpoint, Options options)
    : settings_(std::move(settings)),
      endpoint_(endpoint),
      options_(options),
      window_(options.least_concurrency.value_or(options.concurrency), options.concurrency),
      loop_(endpoint, 2 * options.concurrency, settings_.ca_file, options.quick_resends) {}

Task<S3Answer> S3Channel::Call(const S3Request& request, std::function<bool()> abandoned) {
  const Future<bool> turn = waiting_.emplace_back(Now(), std::move(abandoned)).turn.future();
  LetWaitersIn();
  if (waiting_.size() > kMaxWaitingRequests) {
    waiting_.pop_back();
    co_return S3Answer{.message =
                           fmt::format("{} requests are already waiting", kMaxWaitingRequests)};
  }
  if (!co_await turn) co_return S3Answer{.message = "nobody waits for it any more"};
  S3Answer answer = co_await Retry(request);
  if (answer.ok()) window_.Record(Now(), answer.http.to_first_byte, !waiting_.empty());
  --active_;
  LetWaitersIn();
  co_return answer;
}

void S3Channel::LetWaitersIn() {
  const auto abandoned = [](const Waiter& waiter) {
    return waiter.abandoned && waiter.abandoned();
  };
  while (!waiting_.empty() && (active_ < window_.size() || abandoned(waiting_.front()))) {
    const Waiter& oldest = waiting_.front();
    const Duration waited = Elapsed(oldest.since, Now());
    const bool jammed = options_.newest_first && !abandoned(oldest) && waited > kJammedAfter &&
                        waited < kOutlastsReaders;
    const auto next = jammed ? std::prev(waiting_.end()) : waiting_.begin();
    const bool send = !abandoned(*next);
    active_ += send ? 1 : 0;
    dropped.Add(send ? 0 : 1);
    next->turn.Set(send);
    waiting_.erase(next);
  }
}

Task<S3Answer> S3Channel::Retry(const S3Request& request) {
  Instant deadline = Now() + kLongestRetrying;
  Backoff backoff(25ms, 1s);
  for (int attempt = 1;; ++attempt) {
    S3Answer answer = co_await Attempt(request);
    answer.resent = answer.resent || attempt > 1;
    failing_ = answer.passing();
    if (answer.http.date != Timestamp{}) clock_.Set(answer.http.date);
    if (answer.http.server.starts_with("MinIO")) saw_minio_ = true;
    if (answer.throttled() && attempt == 1 && options_.yields) window_.RecordThrottled(Now());
    // A paced upload is slow by choice.
    if (request.pace && attempt == 1) deadline = Now() + kLongestRetrying;
    if (!answer.passing() || attempt == options_.attempts || Now() > deadline) co_return answer;
    // A signature is good for 15 minutes, and a node's clock may be further out than that.
    if (answer.code == "RequestTimeTooSkewed" && answer.http.date != Timestamp{}) {
      clock_error_ = answer.http.date - loop_.WallTime();
    }
    retries.Add();
    co_await backoff.Wait();
  }
}

Task<S3Answer> S3Channel::Attempt(const S3Request& request) {
  const Instant start = Now();
  const bool may_copy = options_.hedged && request.body.size() <= kMaxHedgedBytes;
  const bool hedged = may_copy && !request.key.empty();
  Hedging& hedging = hedging_[request.method == "GET" ? 0 : 1];
  Race race;
  TaskScope copies;
  copies.Spawn(SendCopy(request, race));
  if (hedged) copies.Spawn(SendCopyIfSlow(request, race, hedging));
  if (may_copy) copies.Spawn(SendCopyIfRerouted(request, race));
  S3Answer answer = co_await race.winner.future();
  if (answer.http.status == 0) endpoint_.LeaveIfSilent(start, Now());
  if (hedged && !answer.passing()) hedging.Record(Elapsed(start, Now()));
  answer.resent = race.sent > 1;
  co_return answer;
}

Task<> S3Channel::SendCopy(const S3Request& request, Race& race) {
  ++race.sent;
  ++race.running;
  const absl::Cleanup ended = [&race] { --race.running; };
  S3Answer answer = S3Answer::Read(
      request, co_await loop_.Send(Sign(settings_, request, loop_.WallTime() + clock_error_)));
  if (race.running == 1 || !answer.passing()) race.winner.Set(std::move(answer));
}

Task<> S3Channel::SendCopyIfSlow(const S3Request& request, Race& race, Hedging& hedging) {
  co_await Sleep(hedging.patience());
  if (!hedging.Spend()) co_return;
  hedges.Add();
  co_await SendCopy(request, race);
}

// The first copy is left to run, since the store may only be slow.
Task<> S3Channel::SendCopyIfRerouted(const S3Request& request, Race& race) {
  uint64_t route = endpoint_.route_number();
  TaskScope copy;
  for (co_await Sleep(kSilence);; co_await Sleep(kSilence / 4)) {
    endpoint_.LeaveIfSilent(Now() - kSilence, Now());
    if (route == endpoint_.route_number()) continue;
    route = endpoint_.route_number();
    hedges.Add();
    copy.Cancel();
    copy.Spawn(SendCopy(request, race));
  }
}

}  // namespace varve
