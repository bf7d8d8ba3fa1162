#pragma once

#include <memory>
#include <vector>

#include "base/future.h"
#include "base/task.h"
#include "custody/seat_disk.h"
#include "log/seat_entry.h"

namespace varve {

// One node's copy of the log's tail, for the durable panel on which it has a seat. It also speaks
// for the earlier processes that used its disk (H7). Any executor may call, and none waits for the
// disk. A disk that hangs gives no answer.
class SeatLog {
 public:
  SeatLog(std::unique_ptr<SeatDisk> disk, ClusterId cluster);
  ~SeatLog();

  // Call once, before all else. Fails with kInvalid if the disk was used by another cluster.
  Task<Status> Load();

  // Notes durably that this process uses the disk. No record may give it a durable seat until then.
  // Fails for a while after the disk has failed.
  Future<Status> Enter(ProcessId self);

  // Succeeds once these entries and all earlier ones are synced. Calls share syncs, and end in
  // order. Entries that it has already are passed over, and those of slots up to `confirmed` are
  // dropped. The first call for a later panel replaces all that it held, and must begin the slot
  // after `confirmed`.
  //
  // Fails with kExists if the panel is sealed or has been replaced, and with kInvalid if an entry
  // is missing. Once the disk has failed, so does every later call for that panel.
  Future<Status> Append(PanelId panel, Slot confirmed, std::vector<SeatEntry> entries);

  // Gives what this node has for the panel beyond that slot. If this process has a seat on it, it
  // takes no more entries for it or for any earlier one (H6).
  Future<SeatTail> Seal(Panel panel, Slot after);

  // Zeroes all that the disk has of the slots up to `stored`, which a checkpoint holds (C5).
  // `named` is the panel that a later record names, if any. Appends wait meanwhile.
  Future<Status> Scrub(Slot stored, PanelId named);

 private:
  class State;

  const std::unique_ptr<SeatDisk> disk_;
  const std::shared_ptr<State> state_;  // The disk's handlers may outlive this object.
};

}  // namespace varve
