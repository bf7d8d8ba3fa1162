// The log's objects in formats 1 and 2, where a leader and the candidates contended for each slot.
// Released stores hold these bytes, so nothing here may ever change.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "base/task.h"
#include "layers/format2.h"
#include "log/listing.h"
#include "log/record.h"
#include "store/store.h"

namespace varve::format2 {

// Ends an epoch. The log goes on at the next slot, in the successor's directory.
struct Fence {
  Leadership successor;
};

struct Record {
  LogPosition position;
  // The writer knew that this slot and all before it were durable.
  Slot confirmed;
  // The writer holds no lease once this long has passed since the record appeared.
  Duration lease{};
  std::optional<std::string> handover;
  std::variant<BatchPart, Fence, CompressedPart> body;

  const Fence* fence() const { return std::get_if<Fence>(&body); }
  LogPosition next() const;
};

struct StoredRecord {
  Record record;  // Never compressed.
  Bytes object;
};

// A twin is a copy of what its writer found in a slot. It outranks the slot itself, where a failing
// store may have let one create replace another.
std::string TwinName(LogPosition position);
// A bid tells the leader that a fence may be on its way to a slot, so its record needs a twin.
std::string BidName(LogPosition position);

// The epoch that follows the last of an old log. It has no leader and no claim. Its only record is
// the stopper, whose version no old release reads.
Epoch ClosingEpoch(Epoch last);
bool IsClosing(Epoch epoch);
// For a log whose first unwritten slot is `end`. Every node makes the same bytes.
StoredRecord ClosingFence(ClusterId cluster, LogPosition end);
varve::Record Stopper(LogPosition end);

// Fails with kCorrupt.
Result<Record> UnsealOldRecord(ClusterId cluster, LogPosition position, const Bytes& object);

// These give nothing only if Store::Exists says so, and fail with kUnavailable if the store has an
// object but will not give it.
Task<Result<std::optional<StoredRecord>>> ReadTwin(Store& store, ClusterId cluster,
                                                   LogPosition position);
// The slot's twin, or else its record.
Task<Result<std::optional<StoredRecord>>> ReadSlot(Store& store, ClusterId cluster,
                                                   LogPosition position);

// What the last of these slots holds, leaving out any that is damaged, of another cluster or
// format, or gone.
Task<Result<std::optional<Record>>> LastSoundSlot(Store& store, ClusterId cluster,
                                                  EpochRecords slots);

// Whether an old release began this epoch, or made the store if it is epoch 0.
Task<Result<bool>> IsOld(Store& store, ClusterId cluster, Epoch epoch);

}  // namespace varve::format2
