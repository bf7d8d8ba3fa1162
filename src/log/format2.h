// The log's objects as formats 1 and 2 stored them, and their conversion to today's. Released
// stores hold these bytes, so no struct here may ever change.
#pragma once

#include "layers/format2.h"
#include "log/batch.h"
#include "log/identity.h"
#include "log/record.h"

namespace varve::format2 {

struct Identity {
  ClusterId id;
  std::string secret;
};

struct Origin {
  ClusterId backup_store;
  Timestamp ts;
};

struct Record {
  LogPosition position;
  Slot confirmed;
  Duration lease{};
  std::optional<std::string> handover;
  std::variant<BatchPart, Fence, CompressedPart> body;
};

struct Batch {
  ClusterTime closed;
  std::vector<Verdict> verdicts;
  std::optional<ClusterState> state;
  std::optional<CheckpointRef> checkpoint;
  bool cut = false;
};

inline varve::Identity Upgrade(const Identity& old) { return {.id = old.id, .secret = old.secret}; }

inline varve::Origin Upgrade(const Origin& old) {
  return {.backup_store = old.backup_store, .ts = old.ts};
}

inline varve::Record Upgrade(const Record& old) {
  return {.position = old.position,
          .confirmed = old.confirmed,
          .lease = old.lease,
          .handover = old.handover,
          .body = old.body,
          .old_batch = true};
}

inline varve::Batch Upgrade(const Batch& old) {
  return {.closed = Upgrade(old.closed),
          .verdicts = old.verdicts,
          .state = old.state ? std::optional(Upgrade(*old.state)) : std::nullopt,
          .checkpoint = old.checkpoint,
          .cut = old.cut};
}

}  // namespace varve::format2
