#pragma once

#include "base/task.h"
#include "log/record.h"
#include "store/store.h"

namespace varve {

// How far one leader's collections have come. A versioned bucket keeps a marker for every deleted
// record, so listing the whole log takes ever longer, and in the end fails. While it is slow, they
// mostly list from here, which misses earlier epochs and late creates.
struct LogMark {
  std::string last_deleted;  // In its own epoch.
  Instant list_all_at = kLongAgo;
  Duration listing_time{};  // Of the last whole listing.
};

// Deletes the records at or below `floor`, up to the caller's own epoch, but no fence that ends an
// epoch (L3). The floor must be in a root, and at most a slot that the caller confirmed or applied.
// Twins go too, but for the first fence's. Its name has no nonce, so a process that was paused
// before the delete could hit that of a cluster which has since replaced its own.
// Bids go only in the caller's own epoch. An earlier epoch's leader may still be frozen, and on
// thawing needs the bid to learn that its record is contested (L12).
Task<Status> CollectLog(Store& store, ClusterId cluster, Epoch own, Slot floor, LogMark& mark);

}  // namespace varve
