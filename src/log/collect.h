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
  // Epochs below this number are left to the migration, since an earlier release wrote them.
  std::optional<int64_t> old_epochs;
  bool old_epochs_collected = false;
};

// Deletes the records up to slot `last`, in the caller's own epoch and earlier ones, and the
// earlier ones' latches. A settled root must have its cut there or later (L10).
Task<Status> CollectLog(Store& store, Epoch own, Slot last, LogMark& mark);

}  // namespace varve
