#pragma once

#include <cstdint>

namespace varve {

// A seeded generator that costs nothing to seed, and draws the same in every standard library.
class SplitMix {
 public:
  explicit SplitMix(uint64_t seed) : state_(seed) {}

  uint64_t Next() {
    uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30U)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27U)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31U);
  }

  uint64_t Below(uint64_t limit) { return Next() % limit; }
  // From 0 up to, but not including, 1.
  double Fraction() { return static_cast<double>(Next() >> 11U) * 0x1p-53; }
  bool Chance(double probability) { return Fraction() < probability; }

 private:
  uint64_t state_;
};

}  // namespace varve
