#pragma once

#include <atomic>

#include "cache/copies/copy_pace.h"
#include "cache/copies/fill_queue.h"
#include "cache/copies/head_starts.h"
#include "cache/copies/recent_misses.h"
#include "cache/copies/share.h"
#include "cache/pieces/flights.h"
#include "cache/pieces/unit_part.h"

namespace varve {

// Fetches the units that have their home at this node, for its own readers and its peers' alike.
// Identical fetches join here, so the store serves each unit about once. It asks other nodes only
// for what they hold, so no request goes round in a circle. Any executor may call.
class Home {
 public:
  Home(Store& store, UnitStore& units, Peers& peers, const Share& share, RecentMisses& misses,
       CopyPace& pace, HeadStarts& head_starts, const CopyTuning& tuning)
      : store_(store),
        units_(units),
        peers_(peers),
        share_(share),
        misses_(misses),
        pace_(pace),
        head_starts_(head_starts),
        tuning_(tuning) {}

  // For a reader who missed the disk. It keeps the whole unit if that is worth it now.
  Task<Result<Bytes>> Fetch(UnitPart part);
  // Brings a table's unit to the disk, and gives the part. Fails with kOverloaded if it cannot take
  // it on now.
  Task<Result<Bytes>> Fill(UnitPart part);
  // Runs a Fetch or a Fill for a peer. The peer can go to the store itself, so this fails as soon
  // as no bytes have reached this node for a while. Later calls then fail at once, until the store
  // answers again.
  Task<Result<Bytes>> ForPeer(Piece piece, Task<Result<Bytes>> fetch);

  // A home is cold while it has many units left to fill. It then takes them whole and unpaced, as
  // any home does while a reader waits.
  void SetCold(bool cold) { cold_ = cold; }
  bool cold() const { return cold_; }
  // Whether units are waiting for their turn.
  bool backlogged() const { return fills_.size() > tuning_.fills_at_once; }

 private:
  // How many units may be on their way, for this one to join them.
  size_t QueueLimit(const Piece& unit) const;
  // The fill itself, which `fills_` runs once for all who wait.
  Task<Result<Bytes>> FillAlone(Piece unit);
  // Gets only the part, and keeps it on disk if it happens to be the whole unit.
  Task<Result<Bytes>> GetAlone(UnitPart part);
  // Asks the node that was the unit's home before this one, which may still hold it. That may be
  // the leader only `for_reader`. The peer has one head start for the whole unit, of which earlier
  // slices have `used` some.
  Task<PeerAnswer> AskFormerHome(UnitPart part, bool for_reader, Duration used = {});
  Task<Result<Bytes>> AskStore(UnitPart part);
  // Finds out whether a store that had stalled answers again.
  Task<> TryStore(Piece piece);

  Store& store_;
  UnitStore& units_;
  Peers& peers_;
  const Share& share_;
  RecentMisses& misses_;
  CopyPace& pace_;
  HeadStarts& head_starts_;
  const CopyTuning& tuning_;
  FillQueue fills_{tuning_.fills_at_once, [this](Piece unit) { return FillAlone(unit); }};
  Flights gets_;
  std::atomic<int> waiting_ = 0;  // Readers who wait for a unit.
  std::atomic<bool> cold_ = false;
  std::atomic<size_t> passing_ = 0;  // Readers who get their own block rather than queue.
  std::atomic<Instant> brought_at_ = kLongAgo;
  std::atomic<bool> stalled_ = false;
  std::atomic<bool> trying_store_ = false;
};

}  // namespace varve
