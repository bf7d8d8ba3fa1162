// The bytes of a --log-dir's files, as docs/formats.md describes them. Nothing here does I/O.
#pragma once

#include <span>
#include <vector>

#include "log/seat_entry.h"

namespace varve {

// Each frame begins a block, so a torn write spoils no frame that was synced before it.
inline constexpr size_t kSeatBlockBytes = 4 * kKiB;

// A process that has been ready to take a seat with this disk.
struct SeatHolder {
  ClusterId cluster;
  uint64_t number = 0;  // One more than the holder's before it.
  ProcessId process = 0;
  OptionalFields optional_fields;
};

// The entries of one sync. A frame is written only once the one before it is durable.
struct SeatGroup {
  ProcessId process = 0;
  PanelId panel;
  uint64_t number = 0;  // One more than the last group of that process.
  Slot confirmed;
  std::vector<SeatEntry> entries;
  OptionalFields optional_fields;
};

// Both give whole blocks.
Bytes FrameOf(const SeatHolder& holder);
Bytes FrameOf(const SeatGroup& group);

// Every sound frame in a file, in no order. Whatever else it holds is passed over.
std::vector<SeatHolder> HoldersIn(const Bytes& file);
std::vector<SeatGroup> GroupsIn(const Bytes& file);

// Some bytes of a half.
struct SeatExtent {
  size_t half = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
};

// What must be zeroed so that the halves keep nothing of the slots up to `stored`, and no remains
// of older frames. It spares the last group of the `named` panel, which shows that the disk is no
// old copy (H7). No extent begins at the very start of a half.
std::vector<SeatExtent> SpentExtents(std::span<const Bytes> halves, Slot stored, PanelId named);

// What the groups of both halves hold for `panel` beyond that slot.
SeatTail TailOnDisk(const Panel& panel, Slot after, std::span<const SeatHolder> holders,
                    std::vector<SeatGroup> groups);

}  // namespace varve
