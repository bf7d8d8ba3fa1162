#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/task.h"
#include "custody/rollback.h"
#include "log/record.h"
#include "store/store.h"
#include "store/workers.h"

namespace varve {

// A note on a node's own disk of its cluster, and of how far the log was confirmed. It shows a
// store that holds another cluster, or has lost its last records (L9). Nothing else relies on it,
// so a note that is old, damaged or missing is harmless, and so is a disk that fails or hangs.
class ConfirmedNote {
 public:
  // `cluster` is the one in the store. `restored_from` is its Origin's source, or zero.
  ConfirmedNote(std::string directory, ClusterId cluster, ClusterId restored_from);

  static std::string PathIn(std::string_view directory);
  // Whether a node has run with this directory before.
  static bool IsIn(const std::string& directory);

  // Call first. False if the disk is slow to give the note, so that Check may wait for long.
  Task<bool> Read();
  // Fails with kCorrupt if the note is another cluster's, or the store is behind it. Otherwise the
  // note names this cluster from now on. It may be called again after kUnavailable.
  Task<Status> Check(Store& store, LossCheck has_lost = HasLost);
  // Takes a confirmed record that is not a start. Call it only once Check has succeeded.
  Task<> Note(LogPosition position);

 private:
  // The zero position if the note says nothing of this cluster's log.
  Result<LogPosition> Interpret(const Bytes& note) const;
  Future<Status> Write(LogPosition position);

  const std::string directory_;
  const ClusterId cluster_;
  const ClusterId restored_from_;
  std::optional<Future<Bytes>> reading_;
  Bytes found_;  // Empty if there is no note, or it cannot be read.
  Slot noted_;
  bool synced_ = false;
  std::shared_ptr<Workers> disk_;
};

}  // namespace varve
