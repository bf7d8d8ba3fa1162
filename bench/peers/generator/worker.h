#pragma once

#include <deque>

#include "generator/caller.h"

namespace varve::peers {

// One thread's connections.
class Worker {
 public:
  struct Outcome {
    Tally tally;
    double seconds = 0;
    double cpu_seconds = 0;
  };

  // If `write_share` is not 0, holds back readers or writers so that writes are that share of all.
  explicit Worker(double write_share) : write_share_(write_share) {}

  void Connect(MakeDriver make_driver, uint16_t port, Crew& crew, Ledger& ledger, uint64_t seed);

  // Begins no batch after `length`, and returns once all are answered.
  Outcome Run(Duration length);

 private:
  void Dispatch();
  bool InTurn(bool writes) const;

  const double write_share_;
  Tally tally_;
  Poller poller_;
  std::deque<Caller> callers_;
  // Each is indexed by whether it is about writers.
  std::array<std::deque<Caller*>, 2> idle_;
  std::array<double, 2> asked_{};
  size_t busy_ = 0;
};

}  // namespace varve::peers
