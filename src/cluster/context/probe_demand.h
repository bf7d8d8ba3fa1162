#pragma once

#include <atomic>

#include "base/async.h"

namespace varve {

// How serving threads ask for a probe, or on a leader for a proof that it still leads. Many
// requests cost the protocol thread one wake-up.
class ProbeDemand {
 public:
  explicit ProbeDemand(Executor& protocol) : protocol_(protocol) {}

  // Asks for a probe sent after `arrived`. Any thread may call.
  void Request(Instant arrived) {
    Instant before = newest_.load();
    while (before < arrived && !newest_.compare_exchange_weak(before, arrived)) {
    }
    if (before == kLongAgo) protocol_.Post([this] { signal_.Notify(); });
  }

  // The rest is for the protocol thread.

  // When the newest read arrived that still needs a probe, or kLongAgo if none does.
  Instant newest() const { return newest_.load(); }

  // The same, for a caller that will see to all of those reads.
  Instant Take() { return newest_.exchange(kLongAgo); }

  void OnProbeSent(Instant sent) {
    Instant arrived = newest_.load();
    while (arrived < sent && !newest_.compare_exchange_weak(arrived, kLongAgo)) {
    }
  }

  Signal& signal() { return signal_; }

 private:
  Executor& protocol_;
  std::atomic<Instant> newest_ = kLongAgo;
  Signal signal_;
};

}  // namespace varve
