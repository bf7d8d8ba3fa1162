#pragma once

#include <deque>

#include "generator/caller.h"

namespace varve::peers {

// One thread's connections.
class Worker {
 public:
  struct Outcome {
    Tally tally;
    size_t stranded = 0;
    // These leave out the wait for the last answers, unless that is for a scan.
    uint64_t reads = 0;
    uint64_t writes = 0;
    double seconds = 0;
    double cpu_seconds = 0;
  };

  // If `write_share` is not 0, holds back readers or writers so that writes are that share of all.
  // With `may_strand`, connections that fall silent are counted instead of ending the program.
  Worker(double write_share, bool may_strand)
      : write_share_(write_share), may_strand_(may_strand) {}

  void Connect(MakeDriver make_driver, uint16_t port, Crew& crew, Ledger& ledger, uint64_t seed);

  // Begins no batch after `length`, and returns once all are answered.
  Outcome Run(Duration length);

 private:
  // False if all that are busy have been stranded.
  bool Poll(Clock::time_point stop_asking);
  void Dispatch();
  bool InTurn(bool writes) const;

  const double write_share_;
  const bool may_strand_;
  Tally tally_;
  Poller poller_;
  std::deque<Caller> callers_;
  // Each is indexed by whether it is about writers.
  std::array<std::deque<Caller*>, 2> idle_;
  std::array<double, 2> asked_{};
  size_t busy_ = 0;
};

}  // namespace varve::peers
