#pragma once

#include <array>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "custody/seat_disk.h"
#include "sim/world/random.h"
#include "sim/world/world.h"

namespace varve::sim {

// The drive under a machine's --log-dir. It outlives the machine's processes.
class SeatDrive {
 public:
  // What the files hold.
  using Image = std::array<std::string, 3>;

  struct Conditions {
    Duration most_latency = 500us;
    // Syncs fail. What they should have covered can still be read, until the power is cut.
    bool failing = false;
    // No file can grow.
    bool full = false;
  };

  SeatDrive(World& world, const std::string& name) : world_(world), random_(world.Stream(name)) {}

  // For one process at a time. What it has begun to write stays in the page cache once it ends.
  std::unique_ptr<SeatDisk> Open();

  Conditions& conditions() { return conditions_; }
  // Each sector that was not synced keeps its old bytes, or has the new ones, or garbage.
  void CutPower();
  // What a power cut would leave at the least.
  const Image& synced() const { return synced_; }
  // As after a rollback, or with an empty image a new disk.
  void Replace(Image image);
  // Takes back up to so many of the last writes to the tail, though they were synced.
  void RollBack(size_t writes);
  // Spoils one byte of the tail, if there is any. It leaves no gap that the other seats may be
  // unable to fill, since that needs an operator (H7).
  void Damage();
  // Spoils about this share of the groups, but not the last.
  void LeaveGaps(double share);

 private:
  class Handle;

  struct Extent {
    SeatFile file;
    uint64_t offset = 0;
    uint64_t size = 0;
  };

  World& world_;
  Random random_;
  Conditions conditions_;
  Image cached_;
  Image synced_;
  std::vector<Extent> unsynced_;
  std::deque<std::pair<Extent, std::string>> overwritten_;  // By the last synced writes.
};

}  // namespace varve::sim
