#pragma once

#include <array>
#include <deque>

#include "layers/freshness.h"

namespace varve {

// Every write that was acknowledged before `moment` is at or below `slot`.
struct Proof {
  enum class Source : uint8_t {
    kLeader,      // It found its gate open, or held a lease.
    kStore,       // The log ended there.
    kReply,       // A leader said so, but may have been deposed without knowing it.
    kGrowingLog,  // The log ended there, and a leader has written since.
  };

  Source source = {};
  Instant moment;
  Slot slot;
  Timestamp store_date;  // As the store gave it after `moment`. A reply has none.
};

// Holds each proof until its slot has been applied, and then makes the View that fresh (F3).
class Proofs {
 public:
  explicit Proofs(size_t most_waiting) : most_waiting_(most_waiting) {}

  void Add(const Proof& proof);
  // Says whether `freshness` changed.
  bool Credit(Slot applied, Freshness& freshness);

 private:
  size_t most_waiting_;
  std::array<std::deque<Proof>, 4> waiting_;  // By source.
};

}  // namespace varve
