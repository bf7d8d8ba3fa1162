#pragma once

#include <functional>
#include <vector>

#include "base/executor.h"
#include "base/transport.h"
#include "cluster/replica/freezes.h"
#include "custody/ledger.h"
#include "custody/seat_log.h"
#include "table/storage.h"

namespace varve {

// All that a node touches outside itself. In the simulator the executors may be one and the same.
struct NodeEnvironment {
  TrustedClock trusted_clock() const {
    if (trust_clock) return TrustedClock::kOwn;
    return trust_host_clock ? TrustedClock::kHosts : TrustedClock::kNone;
  }

  Storage storage;
  Transport* transport = nullptr;
  // Runs the log, replication and elections, and owns the transport.
  Executor* protocol = nullptr;
  // Proves, while the node leads, that reads are fresh. Links for that are accepted there.
  Executor* proofs = nullptr;
  // Runs the heavy work that writes wait for: packing blobs, and sealing large records.
  Executor* background = nullptr;
  // Runs pickups and frees what they prune, and the leader's flushes and sweeps.
  Executor* flush = nullptr;
  Executor* compaction = nullptr;
  // Help with flushes and compactions when writes are heavy. There may be none.
  std::vector<Executor*> compressors;
  Ledger* ledger = nullptr;     // A node that has none is never a deputy.
  SeatLog* seat_log = nullptr;  // A node that has none takes no durable seat.
  HostClock host_clock;         // May be null.
  // The operator says that the monotonic clock runs on while the machine is frozen.
  bool trust_clock = false;
  // The same of `host_clock`, which stops if the host is itself a guest that is frozen.
  bool trust_host_clock = false;
  // Called on `protocol`. A follower that is pushed the log would not notice the store's loss.
  std::function<bool()> store_answers = [] { return true; };
  // Called on `protocol`, to say whether all that it has to do is apply records as they are pushed.
  // That is light enough to share a thread with clients. Leading and reading the store's log are
  // not.
  std::function<void(bool)> on_light_work = [](bool /*light*/) {};
  // Called on `protocol` when the node must stop for good.
  std::function<void(const Error&)> on_fatal = [](const Error& error) {
    INVARIANT(false, error.message);
  };
};

}  // namespace varve
