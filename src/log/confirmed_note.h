#pragma once

#include <memory>
#include <string>

#include "base/task.h"
#include "log/record.h"
#include "store/store.h"
#include "store/workers.h"

namespace varve {

// A note on a node's own disk of how far the log was confirmed, which shows a store that has lost
// its last records (L9). Nothing else relies on it, so a note that is old, damaged, missing or
// another cluster's is harmless, and so is a disk that fails or hangs.
class ConfirmedNote {
 public:
  ConfirmedNote(std::string directory, ClusterId cluster);

  // Whether a node has run with this directory before.
  static bool HasNote(const std::string& directory);

  // Call first. Fails with kCorrupt if the store is behind the note.
  Task<Status> Check(Store& store);
  // Takes a confirmed record that is not a fence.
  Task<> Note(LogPosition position);

 private:
  const std::string directory_;
  const ClusterId cluster_;
  Slot noted_;
  std::shared_ptr<Workers> disk_;
};

}  // namespace varve
