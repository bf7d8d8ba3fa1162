// What the change feed asks for, and what it returns.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "layers/query.h"

namespace varve {

struct ChangeQuery {
  KeyRange range;
  // A page ends with the commit that reaches either of these.
  size_t limit = kDefaultPageRows;
  uint64_t most_bytes = UINT64_MAX;
  // Every value that is present is given as empty.
  bool keys_only = false;
  bool with_old = false;
  bool with_expiries = false;
};

// Its bytes do not keep a View alive.
struct KeyChange {
  Timestamp version;
  std::string key;
  std::optional<Bytes> value;  // Unset for a delete.
  std::optional<Bytes> old;    // What the key's change before this one left, if that was asked for.
  // Of those two values, if that was asked for. Zero for never.
  Timestamp expires_ts;
  Timestamp old_expires_ts;
};

// Every change in a range after some timestamp and up to `ts`, by version and then by key.
struct ChangePage {
  enum class End : uint8_t {
    kEarly,    // The View may have later changes.
    kPresent,  // `ts` is all that the View has applied.
    kListing,  // The page has got nowhere, but the list of the next changes has grown.
    kAwaited,  // Another read is making that list.
  };

  Timestamp ts;
  std::vector<KeyChange> changes;
  uint64_t bytes = 0;  // Of keys and values.
  End end = End::kEarly;
};

}  // namespace varve
