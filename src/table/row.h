#pragma once

#include <cstdint>
#include <string_view>

#include "base/bytes.h"
#include "base/types.h"
#include "store/object_id.h"

namespace varve {

enum class RowKind : uint8_t {
  kDelete,   // No payload.
  kInline,   // The payload is the value.
  kPointer,  // The payload is an encoded BlobPointer.
  kLast = kPointer,
};

// One version of one key, in memory that something else owns. Rows sort by key, then newest first.
struct RowView {
  std::string_view key;
  Timestamp ts;
  RowKind kind = RowKind::kDelete;
  std::string_view payload;
};

// One version of a key that the caller already knows.
struct Version {
  Timestamp ts;
  RowKind kind = RowKind::kDelete;
  Bytes payload;
};

// Where a large value's bytes are.
struct BlobPointer {
  ObjectId blob;
  uint64_t blob_size = 0;
  uint64_t offset = 0;
  uint64_t value_size = 0;
};

}  // namespace varve
