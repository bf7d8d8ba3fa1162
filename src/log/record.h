// The objects of the log.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "base/bytes.h"
#include "base/optional_fields.h"
#include "base/result.h"
#include "layers/manifest.h"

namespace varve {

struct LogPosition {
  Epoch epoch;
  Slot slot;

  friend bool operator==(const LogPosition&, const LogPosition&) = default;
};

// An encoded Batch, or a piece of one that is too large for a record. Pieces take effect together
// with the last, and a fence before the last discards them.
struct BatchPart {
  Bytes bytes;
  bool last = true;
};

// Ends an epoch. The log goes on at the next slot, in the successor's directory.
struct Fence {
  Leadership successor;
};

// A BatchPart whose bytes are a zstd frame. It is only stored: UnsealRecord gives the part itself.
struct CompressedPart {
  BatchPart part;
};

// Whom a leader names in its last record.
struct Successor {
  std::string name;  // Empty means any node.
  // Known only for one that has said how far it is from the store.
  Duration time_needed{};
};

struct Record {
  LogPosition position;
  // The writer knew that this slot and all before it were durable.
  Slot confirmed;
  // The writer holds no lease once this long has passed since the record appeared (F2). In a
  // handover, which ends the lease at once, it is the least time that others leave the successor.
  Duration lease{};
  // Set in a leader's last record, to the node that should take over. Empty means any.
  std::optional<std::string> handover;
  std::variant<BatchPart, Fence, CompressedPart> body;
  // The batch has the layout of formats 1 and 2.
  bool old_batch = false;
  OptionalFields optional_fields;

  const Fence* fence() const { return std::get_if<Fence>(&body); }
  size_t bytes() const;
  LogPosition next() const;
};

inline constexpr std::string_view kLogPrefix = "log/";

// Names sort by epoch, then slot.
std::string RecordName(LogPosition position);
std::optional<LogPosition> ParseRecordName(std::string_view name);

// The record with its part compressed, if that makes it much smaller.
Record Compressed(Record record);

Bytes SealRecord(ClusterId cluster, const Record& record);
Result<Record> UnsealRecord(ClusterId cluster, LogPosition position, const Bytes& object);

}  // namespace varve
