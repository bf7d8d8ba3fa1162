#include "bench/workload/popularity.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

namespace varve::bench {

Zipf::Zipf(uint64_t ranks, double exponent)
    : ranks_(ranks),
      exponent_(exponent),
      low_(Integral(1.5) - 1),
      high_(Integral(static_cast<double>(ranks) + 0.5)) {}

double Zipf::Integral(double x) const { return std::pow(x, 1 - exponent_) / (1 - exponent_); }

uint64_t Zipf::Draw(SplitMix& random) const {
  while (true) {
    const double area = low_ + (random.Fraction() * (high_ - low_));
    const double x = std::pow(area * (1 - exponent_), 1 / (1 - exponent_));
    const double k = std::clamp(std::round(x), 1.0, static_cast<double>(ranks_));
    // Only the first sliver of each rank's interval can be rejected.
    if (k - x <= 0.45 || area >= Integral(k + 0.5) - std::pow(k, -exponent_)) {
      return static_cast<uint64_t>(k) - 1;
    }
  }
}

Ranking::Ranking(uint64_t keys)
    : keys_(keys), stride_(static_cast<uint64_t>(static_cast<double>(keys) / std::numbers::phi)) {
  while (std::gcd(stride_, keys_) != 1) ++stride_;
}

void Ranking::MoveTo(Timestamp now) {
  top_ = keys_ - ((now - Timestamp{}) / 1s * kNewcomers % keys_);
}

}  // namespace varve::bench
