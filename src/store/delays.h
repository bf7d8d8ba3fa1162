#pragma once

#include <functional>
#include <mutex>
#include <random>

#include "flow/hedge_timer.h"

namespace varve {

// How long a request takes if copies leave as the S3 client would send them, each draws its own
// delay, and the first to arrive counts.
Duration HedgedDelay(HedgeTimer& timer, const std::function<Duration()>& draw);

// The delays that stand for a distant store, as in StoreOptions. Any thread may call.
class Delays {
 public:
  Delays(Duration median, Duration tail, HedgeTuning hedge)
      : median_(median), tail_(tail), timer_(hedge) {}

  // The S3 client would hedge a slow request, but these delays lie outside it.
  Duration Next(bool hedged);

 private:
  Duration Draw();

  const Duration median_;
  const Duration tail_;
  std::mutex mutex_;
  std::mt19937_64 random_{std::random_device{}()};
  HedgeTimer timer_;
};

}  // namespace varve
