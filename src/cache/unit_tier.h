#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "cache/home.h"

namespace varve {

// Reads stored bytes through the disks of the whole cluster: this node's, then that of the unit's
// home, then the store. A node also keeps copies of units that have their home elsewhere, as far as
// its disk has room for them. Any executor may call. Cache has the methods' contracts.
class UnitTier {
 public:
  UnitTier(Store& store, std::unique_ptr<UnitStore> units, uint64_t table_unit_bytes, Peers& peers);

  // Fills the disks, and counts as a use of them.
  Task<Result<Bytes>> Read(Piece piece);
  // Uses what the disks hold, and leaves them as they were.
  Task<Result<Bytes>> Peek(Piece piece, Lane lane);
  // Drops the piece's units here, and at the peer that they may have come from.
  void Discard(const Piece& piece);
  // Answers a peer, whose piece may make no sense.
  Task<Result<Bytes>> Serve(Want want, Piece piece);

  void Keep(const Piece& table, const Bytes& bytes);
  Task<> Prefetch(std::vector<Piece> tables);
  void ExpectTables(uint64_t bytes) { table_bytes_ = bytes; }

  uint64_t bytes() const { return units_->bytes(); }

 private:
  Task<Result<Bytes>> Fetch(UnitPart part);
  Task<PeerAnswer> FindAnywhere(UnitPart part);

  // Whether a table's unit with this placement belongs on this node's disk.
  bool Belongs(const Placement& placement) const;
  Task<> Copy(Piece unit);
  Task<Result<Bytes>> CopyAlone(Piece unit);
  Task<Unit> PrefetchFrom(std::vector<Piece>& units);

  Store& store_;
  const std::unique_ptr<UnitStore> units_;
  const uint64_t table_unit_bytes_;
  std::atomic<uint64_t> table_bytes_ = 0;
  RecentMisses misses_;
  Peers& peers_;
  Home home_;
  Flights copies_;
  std::atomic<int> copying_ = 0;
};

}  // namespace varve
