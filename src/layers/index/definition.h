#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/optional_fields.h"
#include "base/result.h"
#include "base/types.h"

namespace varve {

inline constexpr size_t kMaxIndexes = 16;
inline constexpr size_t kMaxIndexFields = 8;

// The timestamp of the index's creation, so none is used twice. A restore numbers them from 1.
using IndexId = uint64_t;

struct IndexDefinition {
  IndexId id = 0;
  std::string name;
  std::string prefix;
  std::vector<std::string> fields;  // As WHERE spells them.
  OptionalFields optional_fields;
};

// Fails with kInvalid if it breaks a limit, or has a malformed or repeated field.
Status CheckDefinition(const IndexDefinition& index);

// Which rows of a tree have their entries in one index.
struct IndexProgress {
  bool ready() const { return ready_ts != Timestamp{}; }
  // For a key with the index's prefix.
  bool Covers(std::string_view key) const { return ready() || key <= last_key; }

  IndexId id = 0;
  // While it is being built, those up to this key.
  std::string last_key;
  // Then all, for reads from this timestamp on.
  Timestamp ready_ts;
  OptionalFields optional_fields;
};

// Null if none of the definitions, or of the records of progress, is that index's.
template <typename T>
const T* FindIndex(const std::vector<T>& indexes, IndexId id) {
  for (const T& index : indexes) {
    if (index.id == id) return &index;
  }
  return nullptr;
}

}  // namespace varve
