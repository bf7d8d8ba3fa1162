#pragma once

#include <atomic>
#include <deque>
#include <functional>

#include "base/future.h"
#include "flow/store_tuning.h"
#include "store/line_gauge.h"
#include "store/s3/answer.h"
#include "store/s3/expiry.h"
#include "store/s3/outage_watch.h"
#include "store/s3/window.h"
#include "store/store_clock.h"

namespace varve {

// A thread and connections of their own for one class of S3 requests.
class S3Channel {
 public:
  struct Options {
    ChannelTuning bounds;
    // Whether a slow request is sent a second time.
    bool hedged = false;
    // As for HttpLoop.
    bool urgent = false;
    // Whether a long queue serves its newest request first. If it kept to their order, each would
    // wait until its reader was about to give up, and no answer would come in time.
    bool newest_first = false;
    // Whether the concurrency falls while the store throttles.
    bool yields = true;
    // Whether to warn of a get that seems to wait for a lock in MinIO.
    bool warns_of_locks = false;
    StoreClock* clock = nullptr;  // Each answer sets it.
  };

  S3Channel(S3Settings settings, Endpoint& endpoint, ExpirySighting& expiry, OutageWatch& outages,
            const StoreTuning& tuning, Options options);
  ~S3Channel() { loop_.Stop(); }

  Executor& executor() { return loop_; }
  const S3Settings& settings() const { return settings_; }
  // All of a store's channels share it.
  const ExpirySighting& expiry() const { return expiry_; }
  // As Store's. Any thread may call.
  Refusal TakeRefusal() { return refusal_.exchange(Refusal::kNone); }
  // Of the last answer that came from a known kind. Any thread may call.
  ServerKind server_kind() const { return server_kind_; }

  // Whoever wants it measured tells it of each request's start and end. Any thread may call.
  LineGauge& line() { return line_; }
  const LineGauge& line() const { return line_; }

  // Waits its turn, then sends the request until it gets a lasting answer or runs out of attempts.
  // Call on executor(), and never cancel it. It fails unsent if `abandoned` is true by its turn.
  Task<S3Answer> Call(const S3Request& request, std::function<bool()> abandoned = nullptr);

 private:
  // One attempt may send several copies of its request. The first lasting answer wins.
  struct Race {
    Promise<S3Answer> winner;
    int running = 0;
    int sent = 0;
    int hedges = 0;  // The copies that a HedgeTimer has paid for.
    bool decided = false;
    bool won_by_hedge = false;
    Duration took{};  // The winner's own time.
  };

  struct Waiter {
    Instant since;
    std::function<bool()> abandoned;
    Promise<bool> turn;  // False if it is not to be sent.
  };

  void LetWaitersIn();
  Task<S3Answer> Retry(const S3Request& request);
  void NoteDate(Duration asked_at, const S3Answer& answer);
  Task<bool> AskWhetherDrivesLackRoom();
  Task<S3Answer> AttemptWithGoodKey(const S3Request& request);
  Task<S3Answer> Attempt(const S3Request& request);
  Task<> SendCopy(const S3Request& request, Race& race);
  Task<> SendCopyIfSlow(const S3Request& request, Race& race, HedgeTimer& timer);
  Task<> SendCopyIfRerouted(const S3Request& request, Race& race);
  Task<> WarnIfLocked(const S3Request& request);

  const S3Settings settings_;
  Endpoint& endpoint_;
  ExpirySighting& expiry_;
  OutageWatch& outages_;
  const StoreTuning& tuning_;
  const Options options_;
  Window window_;
  LineGauge line_{window_.size()};
  size_t active_ = 0;
  std::deque<Waiter> waiting_;
  HedgeTimer get_timer_{tuning_.hedge};
  HedgeTimer list_timer_{tuning_.hedge};
  HedgeTimer create_timer_{tuning_.hedge};
  Duration clock_error_{};  // How far the store's clock is ahead of ours.
  Instant warned_at_ = kLongAgo;
  std::atomic<Refusal> refusal_ = Refusal::kNone;
  std::atomic<ServerKind> server_kind_ = ServerKind::kOther;
  HttpLoop loop_;
};

}  // namespace varve
