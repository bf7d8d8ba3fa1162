#pragma once

#include <array>
#include <deque>

#include "layers/freshness.h"

namespace varve {

// Holds each proof until all that it names has been applied, and then makes the View that fresh
// (F3).
class Proofs {
 public:
  explicit Proofs(size_t most_waiting) : most_waiting_(most_waiting) {}

  void Add(const Proof& proof);
  // Says whether `freshness` changed.
  bool Credit(Slot applied, Timestamp applied_ts, Freshness& freshness);

 private:
  size_t most_waiting_;
  std::array<std::deque<Proof>, 4> waiting_;  // By source.
};

}  // namespace varve
