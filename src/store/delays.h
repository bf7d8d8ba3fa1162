#pragma once

#include <mutex>
#include <random>

#include "flow/hedge_timer.h"

namespace varve {

// The delays that stand for a distant store, as in StoreOptions. Any thread may call.
class Delays {
 public:
  Delays(Duration median, Duration tail, HedgeTuning hedge)
      : median_(median), tail_(tail), timer_(hedge) {}

  // The S3 client would hedge a slow request, but these delays lie outside it. So if `hedged`,
  // copies leave as they would there, each draws its own delay, and the first to arrive counts.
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
