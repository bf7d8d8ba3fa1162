// The oracle for one key: what its writes made true, and whether each answer agrees.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "base/result.h"
#include "base/types.h"
#include "bench/workload/dataset.h"

namespace varve::bench {

// What one committed write made of the key.
struct KeyState {
  Timestamp ts;
  WriteId write = 0;
  bool present = true;

  Timestamp version() const { return present ? ts : Timestamp{}; }
};

struct Condition {
  std::optional<bool> present;
  std::optional<Timestamp> version;
  std::optional<Timestamp> read_at;

  bool HoldsIn(const KeyState& state) const;
};

// A read at `ts` gave `write`'s value as `version`, or found the key absent if that is zero.
struct ReadClaim {
  Timestamp ts;
  Timestamp version;
  WriteId write = 0;
};
// A write with this condition committed at `ts`.
struct CommitClaim {
  Timestamp ts;
  Condition condition;
};
// A write with this condition, sent when `acknowledged` was the newest commit, was refused.
struct ConflictClaim {
  Timestamp acknowledged;
  Condition condition;
};
using Claim = std::variant<ReadClaim, CommitClaim, ConflictClaim>;

// Each says how an answer was wrong.
using Objections = std::vector<std::string>;

// An answer may rest on a write whose own reply has not yet come. So a claim waits until the writes
// that were in flight when it was made are settled, and is then judged exactly. A write whose
// outcome is unknown stays in doubt until a read shows it, and excuses only what it could cause.
class KeyHistory {
 public:
  explicit KeyHistory(const KeyState& first)
      : commits_{{.state = first}}, last_begun_(first.write) {}
  explicit KeyHistory(Timestamp loaded) : KeyHistory(KeyState{.ts = loaded}) {}

  const KeyState& newest() const { return commits_.back().state; }

  // Call before sending a write, which can only commit above `closed`.
  WriteId Begin(bool deletes, Timestamp closed);
  // Call once for each write. kUnknown leaves it in doubt, and other errors mean it did nothing.
  void Settle(WriteId write, const Result<Timestamp>& outcome, Objections& objections);
  // Call after the answer arrived. Its timestamp must not be before the load.
  void Judge(const Claim& claim, Objections& objections);

 private:
  struct Commit {
    KeyState state;
    Timestamp read_until;  // The newest timestamp at which a read gave this value.
  };
  struct Attempt {
    WriteId write;
    bool deletes;
    Timestamp closed;
  };
  struct Waiting {
    Claim claim;
    WriteId last_begun;
  };
  // Apart, because most keys have none of these most of the time.
  struct Unsettled {
    std::vector<Attempt> in_flight;
    std::vector<Attempt> in_doubt;
    std::vector<Waiting> waiting;
  };

  Commit* At(Timestamp ts);
  void Insert(const KeyState& state, Objections& objections);
  bool InDoubtAt(Timestamp ts, bool deletes_only) const;
  void ResolveDoubt(const ReadClaim& read, Objections& objections);
  void Decide(const Waiting& waiting, Objections& objections);
  void Decide(const ReadClaim& read, Objections& objections);
  void Decide(const CommitClaim& commit, Objections& objections);
  void Decide(const ConflictClaim& conflict, WriteId last_begun, Objections& objections);

  absl::InlinedVector<Commit, 2> commits_;  // Oldest first.
  WriteId last_begun_;
  std::unique_ptr<Unsettled> unsettled_;
};

}  // namespace varve::bench
