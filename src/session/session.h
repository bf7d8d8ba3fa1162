#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/task.h"
#include "layers/snapshot.h"
#include "log/receipt.h"
#include "proposal/command.h"
#include "session/gateway.h"
#include "session/read_patience.h"
#include "session/read_point.h"
#include "session/write_pipeline.h"

namespace varve {

struct Entries {
  Timestamp ts;
  std::vector<Entry> entries;
};

struct Digest {
  Timestamp ts;
  uint64_t rows = 0;
  std::string hex;
};

struct PinStatus {
  int64_t id = 0;
  Timestamp ts;
  Duration left{};
};

// One client connection's requests, which take effect in the order of the calls. Writes may
// overlap: Submit returns at once. Any other call must finish before the next, and waits for the
// writes before it unless it reads at a given timestamp. Each is answered within kRequestTimeout of
// its turn, except Hash, Checkpoint, StepDown and the transfer of large values. Errors are those
// that clients see.
//
// Use it on its gateway's thread. Cancel its tasks before destroying it. Writes already submitted
// may still commit.
class Session {
 public:
  Session(Gateway& gateway, ReadBudget& budget)
      : gateway_(gateway),
        reservation_(budget),
        warming_(budget),
        writes_(gateway, budget),
        patience_(gateway.node().tuning().patience) {}

  // Reads are charged to this, and fail with kOverloaded if it has no room. Make them within its
  // Run to have them wait instead, and release it once their results are gone.
  ReadBudget::Reservation& reservation() { return reservation_; }
  const ReadBudget::Reservation& reservation() const { return reservation_; }

  // Says that every request that will be made before the next such call has now reached this
  // process. Pipelined LATEST reads then share one round trip to the leader. Without this call, a
  // request counts as arriving when it is made.
  void MarkArrival() {
    gateway_.node().freezes().CheckHostClock();
    arrived_ = Now();
    writes_.MarkArrival(*arrived_);
    first_since_arrival_ = true;
  }

  // The caller resets this whenever it has answered every request that has reached this machine.
  ReadPatience& patience() { return patience_; }

  // The timestamp that a read at `when` would use.
  Task<Result<Timestamp>> Resolve(When when);
  Task<Result<Entries>> Get(When when, std::vector<std::string> keys, ValueRange part = {});
  // Reads the first key, and as many of the next as fit within 1 MiB. Only the first key can make
  // it fail. The keys must outlive the task.
  Task<Result<Entries>> GetSome(When when, std::span<const std::string> keys);
  // Brings the key's row at `ts` into the cache, if it can. This may overlap any other call.
  Task<> Warm(Timestamp ts, std::string key);
  Task<Result<Page>> Range(When when, RangeQuery query);
  Task<Result<std::vector<HistoryEntry>>> History(std::string key, size_t limit);
  // Hashes the keys, values and versions in the range. Each page waits for room by itself.
  Task<Result<Digest>> Hash(When when, KeyRange range);
  Task<Result<std::vector<PinStatus>>> Pins();
  Task<Result<Settings>> GetSettings();

  // Validates the command, and has the leader judge it. A caller that may answer its client
  // without the verdict says when.
  Future<Result<Receipt>> Submit(Command command, Instant awaited_until = Instant::max()) {
    return writes_.Submit(std::move(command), awaited_until);
  }
  // The id of a published checkpoint that covers every write acknowledged before the call.
  Task<Result<CheckpointId>> Checkpoint();
  // Succeeds once another node leads: `successor`, unless that is empty.
  Task<Status> StepDown(std::string successor);

 private:
  // Waits for a View that may answer a read at `when`, whose turn came at `began`.
  Task<Result<Snapshot>> Open(When when, Instant began, Duration patience);
  // Runs `read` on a snapshot at `when`. If an object has gone, tries again on a newer checkpoint.
  // `read` is also given its patience, and must start no fetch if that is zero. Its time limit
  // allows for `overhead_bytes` as it does for values.
  template <typename T, typename Function>
  Task<Result<T>> Read(When when, Function read, size_t overhead_bytes = 0);

  Gateway& gateway_;
  ReadBudget::Reservation reservation_;
  ReadBudget::Reservation warming_;  // For all calls of Warm.
  WritePipeline writes_;
  ReadPatience patience_;
  std::optional<Instant> arrived_;
  bool first_since_arrival_ = false;
};

}  // namespace varve
