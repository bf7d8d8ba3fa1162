#pragma once

#include <set>
#include <vector>

#include "base/async.h"
#include "cluster/context/context.h"
#include "log/seat_entry.h"

namespace varve {

// This process's part in durable panels, as their leader or as a deputy.
class OwnSeat {
 public:
  explicit OwnSeat(NodeShared& node) : node_(node) {}

  // Enters this process in its --log-dir, if it has one, and again after each failure of the disk.
  // Gives up waiting for the first entry at `deadline`.
  Task<Done> Enter(Instant deadline);
  // Whether a record may give this process a durable seat: it is entered, and its disk answers.
  bool is_fit() const;

  // True once the entries and all before them are synced, if the panel has not been dismissed here
  // by then (H2). Start the tasks in the order of their entries.
  Task<bool> Hold(PanelId panel, Slot confirmed, std::vector<SeatEntry> entries);

 private:
  Task<> StayEntered(Promise<Done> tried);

  NodeShared& node_;
  bool entered_ = false;
  std::multiset<Instant> syncing_since_;
  TaskScope tasks_;
};

}  // namespace varve
