#pragma once

#include <string>
#include <vector>

#include "base/task.h"
#include "cluster/gateway.h"
#include "layers/query.h"
#include "leader/command.h"
#include "log/receipt.h"

namespace varve {

// The timestamp that a read asks for.
struct When {
  enum class Kind : uint8_t { kLatest, kRecent, kAt, kAgo };

  static When Latest() { return {Kind::kLatest}; }
  static When Recent() { return {Kind::kRecent}; }
  static When At(Timestamp ts) { return {Kind::kAt, ts}; }
  static When Ago(Duration ago) { return {Kind::kAgo, {}, ago}; }

  Kind kind = Kind::kLatest;
  Timestamp ts;
  Duration ago{};
};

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
// overlap: Submit returns at once. Any other call waits for the writes before it, and must finish
// before the next call. Each is answered within kRequestTimeout of its turn, except Hash,
// Checkpoint, StepDown and the transfer of large values. Errors are those that clients see.
//
// Use it on its gateway's thread. Cancel its tasks before destroying it. Writes already submitted
// may still commit.
class Session {
 public:
  explicit Session(Gateway& gateway);
  ~Session();

  // Says that every request that will be made before the next such call has now reached this
  // process. Pipelined LATEST reads then share one round trip to the leader. Without this call, a
  // request counts as arriving when it is made.
  void MarkArrival();

  // The timestamp that a read at `when` would use.
  Task<Result<Timestamp>> Resolve(When when);
  Task<Result<Entries>> Get(When when, std::vector<std::string> keys, ValueRange part = {});
  Task<Result<Page>> Range(When when, RangeQuery query);
  Task<Result<std::vector<HistoryEntry>>> History(std::string key, size_t limit);
  // Hashes the keys, values and versions in the range.
  Task<Result<Digest>> Hash(When when, KeyRange range);
  Task<Result<std::vector<PinStatus>>> Pins();
  Task<Result<Settings>> GetSettings();

  // Validates the command, and has the leader judge it.
  Future<Result<Receipt>> Submit(Command command);
  // The id of a published checkpoint that covers every write acknowledged before the call.
  Task<Result<CheckpointId>> Checkpoint();
  // Succeeds once another node leads: `successor`, unless that is empty.
  Task<Status> StepDown(std::string successor);
};

}  // namespace varve
