// The objects of the log. Each has one writer, which only ever sends the same bytes (L2).
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/optional_fields.h"
#include "base/result.h"
#include "layers/manifest.h"
#include "layers/panel.h"
#include "store/latch.h"
#include "store/place.h"

namespace varve {

struct LogPosition {
  Epoch epoch;
  Slot slot;

  friend bool operator==(const LogPosition&, const LogPosition&) = default;
};

// An encoded Batch, or a piece of one that is too large for a record. Pieces take effect together
// with the last, and are discarded if their epoch ends before it.
struct BatchPart {
  Bytes bytes;
  bool last = true;
};

// The first record of an epoch. It seals `previous`, which ends at the slot before this one.
struct EpochStart {
  Leadership leadership;
  Epoch previous;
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

// What an epoch proves its gate and its end by, in a store that needs latches.
struct Latches {
  // A candidate raises it before it seeks the end of the log.
  Latch gate;
  // The first is the next slot's. A start has more, for its leader to go on with.
  std::vector<Latch> marks;
  // Only a start has these. They choose the next start.
  std::vector<Round> rounds;
};

// Names the object in which a start's writer has stored the last records of the epoch before, as it
// rebuilt them from the seats of a durable panel (H8). They take the place of whatever that epoch's
// own directory has from `first` on, and end just before the start.
struct RebuiltTail {
  Slot first;
  uint64_t nonce = 0;
};

// A write that is cut short can destroy a mark, so no record names its own for the next slot.
inline constexpr size_t kLeastMarks = 2;

struct Record {
  LogPosition position;
  // The writer had confirmed this slot and all before it. Unset in a start.
  Slot confirmed;
  // Once this record is confirmed, its writer holds a lease of this length and no other. It runs
  // from when the record at `confirmed`, or else the epoch's first, was sent (F1). Zero unless the
  // writer's clock counts a freeze.
  Duration lease{};
  // Set in a leader's last record. It has already given up its lease.
  std::optional<Successor> handover;
  // Its writer asks no other panel once it has sent this record (D1).
  std::optional<Panel> panel;
  std::variant<BatchPart, EpochStart, CompressedPart> body;
  OptionalFields optional_fields;
  // Set in all of an epoch's records, or in none.
  std::optional<Latches> latches;
  // In a start that names no leader: the panel before it, which its writer has dismissed or
  // outwaited. Without this, a node of 0.4.0 outwaits it again.
  std::optional<PanelId> ended_panel;
  // If the part is several pieces end to end, the size of each but the last. Each of those ends a
  // batch (H1).
  std::vector<uint32_t> piece_bytes;
  // If it names a durable panel and ends a batch: the writer had confirmed this slot when it closed
  // that batch. So no later record holds a write that was acknowledged before that slot landed
  // (H5).
  std::optional<Slot> closed_after;
  // In a start.
  std::optional<RebuiltTail> tail;
  // In a start: writes after the last batch, and before this, may have been acknowledged and lost.
  std::optional<Timestamp> lost_until;
  // In a rebuilt record: the epoch whose start it stands or falls with.
  std::optional<Epoch> rebuilt_for;

  const EpochStart* start() const { return std::get_if<EpochStart>(&body); }
  size_t bytes() const;
  // Whether its part is large enough for `piece_bytes`.
  bool HasSoundPieces() const;
  // Where a reader stands just before this record, and just after it.
  LogPosition from() const {
    return {start() != nullptr ? start()->previous : position.epoch, position.slot};
  }
  LogPosition next() const { return {position.epoch, position.slot + 1}; }
};

// The record that holds these pieces, of which only the last may leave its batch unfinished.
Record RecordOf(LogPosition position, std::span<const BatchPart> pieces);
// The pieces that a record holds. A start has none.
std::vector<BatchPart> PartsOf(const Record& record);

// The only record after the start of an epoch that has no leader. It confirms that start, holds no
// batch, and lets any node take over. Its part, which the next start discards, holds `site` (O5).
Record VacancyRecord(LogPosition position, std::optional<Site> site = {});
// Unset if the writer of this VacancyRecord recorded none, as in 0.4.0 and earlier.
std::optional<Site> SiteInVacancy(const Record& record);

inline constexpr std::string_view kLogPrefix = "log/";
inline constexpr std::string_view kEpochPrefix = "epochs/";

// Of any record but a start. Names sort by epoch, then slot.
std::string RecordName(LogPosition position);
std::optional<LogPosition> ParseRecordName(std::string_view name);

// The three objects by which an epoch's number is won. They are never deleted. The id keeps a
// process of a cluster that the store held before from naming them (O4).
std::string ClaimName(ClusterId cluster, int64_t number);
std::string DoorName(ClusterId cluster, int64_t number);
std::string StartName(ClusterId cluster, int64_t number);

std::string NameOf(ClusterId cluster, const Record& record);

// The record with its part compressed, if that makes it much smaller.
Record Compressed(Record record);
// Unset unless that makes it much smaller.
std::optional<CompressedPart> Compressed(const BatchPart& part);
// Unset unless the part holds a sound frame.
std::optional<BatchPart> Expanded(const CompressedPart& compressed);

Bytes SealRecord(ClusterId cluster, const Record& record);
// These fail with kCorrupt.
Result<Record> UnsealRecord(ClusterId cluster, LogPosition position, const Bytes& object);
Result<Record> UnsealStart(ClusterId cluster, int64_t number, const Bytes& object);

}  // namespace varve
