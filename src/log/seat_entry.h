// What the seats of a durable panel keep of the log's tail.
#pragma once

#include <vector>

#include "log/record.h"

namespace varve {

// One piece of a record, just as that record will hold it.
struct SeatEntry {
  bool BeginsSlotAfter(Slot before) const { return slot == before + 1 && index == 0; }

  Slot slot;
  uint32_t index = 0;  // From 0 in each slot.
  BatchPart part;
  uint64_t number = 0;  // From 1 in each epoch.
  // Every seat of the panel had synced the entry with this number when it was given this one.
  uint64_t synced = 0;
};

// What one node has for one panel, beyond a given slot.
struct SeatTail {
  // The seats whose process is this node's, or has used its disk. If there is none, the rest says
  // nothing.
  std::vector<ProcessId> seats;
  // The entries are from the memory of the seat's own process, so none can have been lost (H6).
  bool live = false;
  // In order. A damaged disk leaves gaps.
  std::vector<SeatEntry> entries;
  // Some of the disk could not be read at all.
  bool unreadable = false;
  // The leader had confirmed this record, and so earlier entries may have been dropped.
  Slot confirmed;
  // The number of the last entry that it shows for the panel, in any slot.
  uint64_t reach = 0;
};

}  // namespace varve
