// What a revert knows of each key that was written in its span, and what it does about it.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/node_hash_map.h>

#include "client/changes.h"

namespace varve {

struct TouchedKey {
  // Of the value before the span, and of the newest. Zero for never. If the first has passed, it
  // may be later than the true one.
  Timestamp old_expires_ts;
  Timestamp expires_ts;
  Timestamp version;  // Of the newest write or delete.
};

enum class Remedy : uint8_t {
  kNone,  // It is as it was before the span.
  kPut,
  kDelete,
  kLeave,  // It was written again after the span.
};

class TouchedKeys {
 public:
  using Entry = std::pair<const std::string, TouchedKey>;

  // `until` ends the span.
  explicit TouchedKeys(Timestamp until) : until_(until) {}

  // Takes each key's changes in order from the start of the span, with their old values' presence
  // and their expiries.
  void Add(const client::Change& change);

  // In order of key. They stay where they are, and later changes update them.
  std::vector<const Entry*> Sorted() const;

  // `old` is the key's value before the span, and `value` the one at `now`, up to which all
  // changes have been added.
  Remedy Judge(const TouchedKey& key, std::optional<std::string_view> old,
               std::optional<std::string_view> value, Timestamp now) const;

 private:
  const Timestamp until_;
  absl::node_hash_map<std::string, TouchedKey> keys_;
};

}  // namespace varve
