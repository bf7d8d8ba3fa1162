// Which keys are asked for.
#pragma once

#include <cstdint>

#include "base/split_mix.h"
#include "base/types.h"

namespace varve::bench {

// Ranks from 0, each as likely as (rank + 1)^-exponent. The exponent is between 0 and 1. It draws
// by rejection-inversion, which is exact and needs no table.
class Zipf {
 public:
  Zipf(uint64_t ranks, double exponent);

  uint64_t Draw(SplitMix& random) const;

 private:
  double Integral(double x) const;

  uint64_t ranks_;
  double exponent_;
  double low_;
  double high_;
};

// The one order of popularity that reads and writes share. It scatters neighbouring ranks over the
// keys. Each second kNewcomers cold keys enter at the top, and push all the others down.
class Ranking {
 public:
  static constexpr uint64_t kNewcomers = 100;

  explicit Ranking(uint64_t keys);

  // Takes wall time, so that drivers on several machines agree.
  void MoveTo(Timestamp now);
  uint64_t Key(uint64_t rank) const { return (rank + top_) * stride_ % keys_; }

 private:
  uint64_t keys_;
  uint64_t stride_;
  uint64_t top_ = 0;
};

}  // namespace varve::bench
