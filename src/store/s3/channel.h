#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <functional>
#include <optional>

#include "base/future.h"
#include "store/s3/answer.h"
#include "store/s3/hedging.h"
#include "store/s3/window.h"
#include "store/store_clock.h"

namespace varve {

// A thread and connections of their own for one class of S3 requests.
class S3Channel {
 public:
  struct Options {
    size_t concurrency = 0;
    // If set, the concurrency falls as low as this while the store is slow to answer.
    std::optional<size_t> least_concurrency;
    int attempts = 0;
    bool hedged = false;
    bool quick_resends = false;
    // Whether a long queue serves its newest first. In order, each answer would come just as its
    // reader gave up, and the store would work for nobody.
    bool newest_first = false;
    // Whether the concurrency falls while the store throttles.
    bool yields = true;
  };

  S3Channel(S3Settings settings, Endpoint& endpoint, Options options);
  ~S3Channel() { loop_.Stop(); }

  Executor& executor() { return loop_; }
  const S3Settings& settings() const { return settings_; }
  // Whether the last attempt to end had a passing failure. Any thread may call.
  bool failing() const { return failing_; }
  const StoreClock& clock() const { return clock_; }
  // Whether an answer has come from MinIO. Any thread may call.
  bool saw_minio() const { return saw_minio_; }

  // Waits its turn, then sends the request until it gets a lasting answer or runs out of attempts.
  // Call on executor(), and never cancel it. It fails unsent if `abandoned` is true by its turn.
  Task<S3Answer> Call(const S3Request& request, std::function<bool()> abandoned = nullptr);

 private:
  // The copies of one attempt.
  struct Race {
    Promise<S3Answer> winner;
    int running = 0;
    int sent = 0;
  };

  struct Waiter {
    Instant since;
    std::function<bool()> abandoned;
    Promise<bool> turn;  // False if it is not to be sent.
  };

  void LetWaitersIn();
  Task<S3Answer> Retry(const S3Request& request);
  Task<S3Answer> Attempt(const S3Request& request);
  Task<> SendCopy(const S3Request& request, Race& race);
  Task<> SendCopyIfSlow(const S3Request& request, Race& race, Hedging& hedging);
  Task<> SendCopyIfRerouted(const S3Request& request, Race& race);

  const S3Settings settings_;
  Endpoint& endpoint_;
  const Options options_;
  Window window_;
  size_t active_ = 0;
  std::deque<Waiter> waiting_;
  std::array<Hedging, 2> hedging_;  // For gets, and for creates.
  Duration clock_error_{};          // How far the store's clock is ahead of ours.
  StoreClock clock_;
  std::atomic<bool> failing_ = false;
  std::atomic<bool> saw_minio_ = false;
  HttpLoop loop_;
};

}  // namespace varve
