#pragma once

#include "base/optional_fields.h"
#include "log/record.h"

namespace varve {

// A batch that a durable panel has confirmed, ahead of its record (H2).
struct HeldBatch {
  LogPosition end;  // The record that will end it.
  Timestamp after;  // When the batch before it was closed.
  Timestamp closed;
  Bytes encoded;
  OptionalFields optional_fields;
  bool compressed = false;  // Only on its way to followers.
};

// The batch compressed, if that makes it much smaller.
HeldBatch Compressed(HeldBatch batch);
// Fails with kCorrupt.
Result<HeldBatch> Expanded(HeldBatch batch);

}  // namespace varve
