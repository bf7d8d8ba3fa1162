#pragma once

#include <atomic>
#include <vector>

#include "cache/copy_pace.h"
#include "cache/home.h"

namespace varve {

// Brings whole units of tables to this node's disk, where no reader waits for them. Any executor
// may call.
class Copier {
 public:
  Copier(UnitStore& units, Peers& peers, Home& home) : units_(units), peers_(peers), home_(home) {}

  // Starts to copy a unit from its home, unless there is enough to do.
  void CopySoon(const Piece& unit);
  // Brings these units, a few at a time. It skips those that it cannot get.
  Task<> BringAll(std::vector<Piece> units);

  CopyPace& pace() { return pace_; }

 private:
  Task<Unit> BringFrom(std::vector<Piece>& units);
  Task<> Copy(Piece unit);
  Task<Result<Bytes>> CopyAlone(Piece unit);

  UnitStore& units_;
  Peers& peers_;
  Home& home_;
  CopyPace pace_;
  Flights copies_;
  std::atomic<int> copying_ = 0;
};

}  // namespace varve
