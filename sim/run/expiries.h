#pragma once

#include "sim/run/stage.h"

namespace varve::sim {

// Gives some ops an expiry, and turns some into changes of one. Most runs have none.
class Expiries {
 public:
  explicit Expiries(Stage& stage);

  // Gives a copy of `original` a random stream of its own.
  void Reseed(Expiries& original) { random_ = original.random_.Split(); }
  Commit AddTo(Commit commit);

 private:
  Expiry Draw();

  Stage& stage_;
  Random random_;
  double share_;
};

}  // namespace varve::sim
