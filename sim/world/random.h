#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <iterator>

#include "base/types.h"

namespace varve::sim {

// SplitMix64, with draws that are the same in every standard library.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t Next() {
    uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }

  uint64_t Below(uint64_t limit) { return Next() % limit; }
  bool Chance(double probability) { return Fraction() < probability; }

  // Both ends are included.
  uint64_t Between(uint64_t least, uint64_t most) { return least + Below(most - least + 1); }
  Duration Between(Duration least, Duration most) {
    return least + Duration(Below((most - least).count() + 1));
  }

  // Each order of magnitude is as likely as the next. `least` must be positive.
  uint64_t Spread(uint64_t least, uint64_t most) {
    const double ratio = static_cast<double>(most + 1) / static_cast<double>(least);
    return static_cast<uint64_t>(static_cast<double>(least) * std::pow(ratio, Fraction()));
  }
  Duration Spread(Duration least, Duration most) {
    return Duration(Spread(least.count(), most.count()));
  }

  template <typename T>
  T OneOf(std::initializer_list<T> choices) {
    return Pick(choices);
  }
  template <typename Container>
  auto& Pick(Container& choices) {
    return *std::next(std::begin(choices), static_cast<ptrdiff_t>(Below(std::size(choices))));
  }

 private:
  double Fraction() { return static_cast<double>(Next() >> 11) * 0x1p-53; }

  uint64_t state_;
};

}  // namespace varve::sim
