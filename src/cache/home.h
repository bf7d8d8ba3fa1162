#pragma once

#include <atomic>

#include "cache/flights.h"
#include "cache/recent_misses.h"
#include "cache/shared/peers.h"
#include "cache/unit_part.h"

namespace varve {

// Fetches the units that have their home at this node, for its own readers and its peers' alike.
// Identical fetches join here, so the store serves each unit about once. It asks other nodes only
// for what they hold, so no request goes round in a circle. Any executor may call.
class Home {
 public:
  Home(Store& store, UnitStore& units, Peers& peers, RecentMisses& misses)
      : store_(store), units_(units), peers_(peers), misses_(misses) {}

  // For a reader who missed the disk. It keeps the whole unit if that is worth it now.
  Task<Result<Bytes>> Fetch(UnitPart part);

  // Brings a table's unit to the disk. Fails with kOverloaded if too many are on their way.
  Future<Result<Bytes>> Fill(const Piece& unit) { return StartFill(unit, /*on_probation=*/false); }

 private:
  Future<Result<Bytes>> StartFill(const Piece& unit, bool on_probation);
  Task<Result<Bytes>> FillAlone(Piece unit, bool on_probation);
  // From the unit's former home, or else the store. It keeps what is a whole unit.
  Task<Result<Bytes>> Bring(UnitPart part);

  Store& store_;
  UnitStore& units_;
  Peers& peers_;
  RecentMisses& misses_;
  Flights fills_;
  Flights gets_;
  std::atomic<int> filling_ = 0;
};

}  // namespace varve
