// Identities and roots as formats 1 and 2 stored them, and their conversion to today's. Released
// stores hold these bytes, so no struct here may ever change.
#pragma once

#include "catalog/identity.h"
#include "catalog/roots.h"
#include "layers/format2.h"

namespace varve::format2 {

struct Identity {
  ClusterId id;
  std::string secret;
};

struct Origin {
  ClusterId backup_store;
  Timestamp ts;
};

struct AddedToRoot {
  friend bool operator==(const AddedToRoot&, const AddedToRoot&) = default;

  Epoch cut_epoch;
};

struct Root {
  Added<AddedToRoot> added;
  int64_t number = 0;
  CheckpointRef checkpoint;
  Slot cut_slot;
  Slot confirmed;
  Slot last_collected;
};

inline varve::Identity Upgrade(const Identity& old) { return {.id = old.id, .secret = old.secret}; }

inline varve::Origin Upgrade(const Origin& old) {
  return {.backup_store = old.backup_store, .ts = old.ts};
}

// It is not settled, so a root that old nodes refuse comes before any delete.
inline varve::Root Upgrade(const Root& old) {
  return {.number = old.number,
          .checkpoint = old.checkpoint,
          .cut_epoch = old.added->cut_epoch,
          .cut_slot = old.cut_slot,
          .confirmed = old.confirmed};
}

}  // namespace varve::format2
