#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <iterator>

#include "base/split_mix.h"
#include "base/types.h"

namespace varve::sim {

// The kinds of draw that the simulator makes.
class Random : public SplitMix {
 public:
  using SplitMix::SplitMix;

  // A stream of its own. However much is drawn from it, this one moves on by one draw.
  Random Split() { return Random(Next()); }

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
};

}  // namespace varve::sim
