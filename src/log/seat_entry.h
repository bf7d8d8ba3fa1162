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
};

// What one node has for one panel, beyond a given slot.
struct SeatTail {
  // The seats whose process is this node's, or has used its disk. If there is none, the rest says
  // nothing.
  std::vector<ProcessId> seats;
  // The entries are from the memory of the seat's own process, so none can have been lost (H6).
  bool live = false;
  // They lead on from that slot with no gap.
  std::vector<SeatEntry> entries;
  // The disk has lost entries that it had synced, since it still shows later ones.
  bool damaged = false;
  // The leader had confirmed this record, and so earlier entries may have been dropped.
  Slot confirmed;
};

}  // namespace varve
