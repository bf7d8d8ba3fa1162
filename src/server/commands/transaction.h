#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "server/commands/client.h"

namespace varve::resp {

// Whether an op of that kind may apply to a key that is present, or absent.
inline bool Allows(OpKind kind, bool present) {
  if (kind == OpKind::kInsert) return !present;
  return present || (kind != OpKind::kUpdate && kind != OpKind::kDelete);
}

// One attempt at some commands: reads at one timestamp, under the writes that they have made so
// far. Nothing leaves the node until the caller submits ToCommit.
class Transaction {
 public:
  Transaction(Session& session, When when) : session_(session), when_(when) {}

  Task<Result<Entries>> Get(std::vector<std::string> keys, ValueRange part);
  // Without a value, deletes the key.
  void Set(std::string_view key, std::optional<Bytes> value);
  // Judges a plain command's ops as the leader would, and keeps their effect.
  Task<Result<Receipt>> Apply(Commit commit);

  // The writes, on condition that no key that was read or is watched has changed. Reads with no
  // write need no check, since they all saw one timestamp.
  Commit ToCommit(const Watches& watches) const;

 private:
  struct Touch {
    std::optional<Timestamp> read_version;
    bool written = false;
    std::optional<Bytes> value;
  };

  Session& session_;
  When when_;
  std::map<std::string, Touch, std::less<>> touched_;
  bool wrote_ = false;
};

}  // namespace varve::resp
