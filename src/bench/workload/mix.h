#pragma once

#include <functional>
#include <queue>
#include <vector>

#include "bench/workload/popularity.h"
#include "bench/workload/requests.h"

namespace varve::bench {

// Chooses one thread's next request. Conditions come from what the ledger knows, as a client's come
// from what it has just read, so that a write conflicts only when it really races another.
class Mix {
 public:
  struct Options {
    Timestamp loaded;          // No read is older than this,
    Duration oldest_read{};    // or than this.
    double hot_key_share = 0;  // Of reads and writes, that go to one key. Those writes are PUTs.
  };

  Mix(Ledger& ledger, Options options, uint64_t seed);

  Ledger& ledger() const { return ledger_; }
  void MoveTo(Timestamp wall_time) { ranking_.MoveTo(wall_time); }

  // Of any driver's keys.
  Read NextLatestRead();
  Read NextPastRead();
  // 60% UPDATE, 15% PUT, 10% INSERT, 10% DELETE and 5% COMMIT, of this driver's keys.
  Write NextWrite();
  // Lets the keys that this write deleted come back.
  void NoteCommitted(const Write& write);

 private:
  using RankAndKey = std::pair<uint64_t, uint64_t>;

  Op Draw(Op::Verb verb);
  // The verb for a key that is present, or an INSERT if only absent keys turn up.
  Op DrawPresent(Op::Verb verb);
  Op Insert();
  Write Update();
  Write Commit();

  Ledger& ledger_;
  Options options_;
  SplitMix random_;
  Ranking ranking_;
  Zipf read_ranks_;
  Zipf write_ranks_;
  // The hottest come back first. Otherwise they would mostly be absent, and cheap to read.
  std::priority_queue<RankAndKey, std::vector<RankAndKey>, std::greater<>> deleted_;
};

}  // namespace varve::bench
