#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "cache/copies/copier.h"
#include "cache/copies/live_tables.h"
#include "cache/copies/store_races.h"

namespace varve {

// Reads stored bytes through the disks of the whole cluster: this node's, then that of the unit's
// home, then the store. A node also keeps copies of units that have their home elsewhere, as far as
// its disk has room for them. Any executor may call. Cache has the methods' contracts.
class UnitTier {
 public:
  UnitTier(Store& store, std::unique_ptr<UnitStore> units, uint64_t table_unit_bytes, Peers& peers,
           const CopyTuning& tuning);

  // Fills the disks, and counts as a use of them.
  Task<Result<Bytes>> Read(Piece piece);
  // For a piece that lies within a table.
  bool ReadResident(const Piece& piece, char* out);
  // Uses what the disks hold, and leaves them as they were.
  Task<Result<Bytes>> Peek(Piece piece, Lane lane);
  // Drops the piece's units here, and at the peer that they may have come from.
  void Discard(const Piece& piece);
  // Answers a peer. The piece is untrusted, and is checked here.
  Task<Result<Bytes>> Serve(Want want, Piece piece);

  void Keep(const Piece& table, const Bytes& bytes);
  // For a table that a peer has announced.
  void PrefetchNew(ObjectId table, uint64_t size);
  Task<> Prefetch(std::vector<Piece> tables);
  void ExpectTables(const std::vector<Piece>& tables);
  // Once, when the node knows its peers: brings its share of the tables, with no time limit, and
  // drops those that were replaced while it was away.
  Task<> Stock();
  bool stocked() const { return stocked_; }
  bool LeavesToOthers(const Piece& table) const;

  void YieldToReplay() { pace_.YieldToReplay(); }

  uint64_t bytes() const { return units_->bytes(); }
  uint64_t budget() const { return units_->budget(); }

 private:
  // Whether this node has filled the units whose home it is. Most other homes then have too, so
  // the store is no longer busy with fills, and a reader may ask it for a single block.
  bool settled() const { return stocking_began_ && !home_.cold() && !home_.backlogged(); }

  Task<Result<Bytes>> Fetch(UnitPart part);
  // For a large value whose home is elsewhere.
  bool EarnsCopy(const UnitPart& missed, const Placement& placement) const;
  void KeepIfHot(const Piece& unit, const Bytes& bytes);
  Future<PeerAnswer> AskHome(const Placement& home, Question question);
  // The home's answer, unless that is late and the store gives the piece sooner.
  Task<PeerAnswer> RaceHome(Placement home, Future<PeerAnswer> answer, Piece piece, Lane lane);
  Task<> GetAfterHeadStart(Placement home, Piece piece, Lane lane, Promise<PeerAnswer> first);
  // The head start that a node gives before it has settled. It is longer for a home that says that
  // it is waiting for the store.
  Task<> GiveColdHeadStart(Placement home, Piece piece);
  // Waits for its turn among the races.
  Task<Result<Bytes>> GetInTurn(Piece piece, Lane lane);
  Task<PeerAnswer> FindAnywhere(UnitPart part, Lane lane);
  Task<> NoteWhenStocked();
  void CountOwnBytes(const std::vector<Piece>& tables);
  // Brings the ranges that this node has gained, and drops those that it has lost.
  Task<> FollowRanges();
  // False for a unit of another node's range that there is no room for.
  bool HasPlace(const Piece& unit) const;
  // Drops the units among these that by then have no place here, or whose tables are not live.
  Task<> DropLater(std::vector<Piece> units);
  // The units of these tables that this node brings to its disk unasked.
  std::vector<Piece> UnitsToKeep(const std::vector<Piece>& tables) const;

  Store& store_;
  const std::unique_ptr<UnitStore> units_;
  const uint64_t table_unit_bytes_;
  Peers& peers_;
  const CopyTuning& tuning_;
  RecentMisses misses_{units_->budget() / table_unit_bytes_};
  Share share_{peers_, *units_};
  CopyPace pace_{tuning_};
  HeadStarts head_starts_{tuning_};
  StoreRaces races_{tuning_};
  Home home_{store_, *units_, peers_, share_, misses_, pace_, head_starts_, tuning_};
  Copier copier_{*units_, peers_, home_, pace_, tuning_};
  std::atomic<bool> stocking_began_ = false;
  std::atomic<bool> stocked_ = false;
  std::atomic<bool> ranges_moved_ = false;  // And FollowRanges has yet to look.
  LiveTables live_tables_;
  std::vector<Piece> inherited_ = units_->List();  // From before a restart, until Stock.
};

}  // namespace varve
