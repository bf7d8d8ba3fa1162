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
       CopyPace& pace, HeadStarts& head_starts)
      : store_(store),
        units_(units),
        peers_(peers),
        share_(share),
        misses_(misses),
        pace_(pace),
        head_starts_(head_starts) {}

  // For a reader who missed the disk. It keeps the whole unit if that is worth it now.
  Task<Result<Bytes>> Fetch(UnitPart part);
  // Brings a table's unit to the disk, and gives the part. Fails with kOverloaded if it cannot take
  // it on now.
  Task<Result<Bytes>> Fill(UnitPart part);
  // Runs one of those for a peer, who can go to the store itself. So it fails soon if nothing is
  // arriving here, and from then on at once, until the store answers again.
  Task<Result<Bytes>> ForPeer(Piece piece, Task<Result<Bytes>> fetch);

  // Units come in paced slices, unless a reader waits for one or the home is cold.
  void SetCold(bool cold) { cold_ = cold; }
  bool cold() const { return cold_; }
  // Whether units are waiting for their turn.
  bool backlogged() const { return fills_.size() > FillQueue::kAtOnce; }

 private:
  // How many units may be on their way, for this one to join them.
  size_t QueueLimit(const Piece& unit) const;
  Task<Result<Bytes>> FillAlone(Piece unit);
  // It keeps what is a whole unit.
  Task<Result<Bytes>> GetAlone(UnitPart part);
  // Only a reader may trouble the leader. The peer has one head start for the whole unit, of which
  // earlier slices have `used` some.
  Task<PeerAnswer> AskFormerHome(UnitPart part, bool for_reader, Duration used = {});
  Task<Result<Bytes>> AskStore(UnitPart part);
  Task<> TryStore(Piece piece);

  Store& store_;
  UnitStore& units_;
  Peers& peers_;
  const Share& share_;
  RecentMisses& misses_;
  CopyPace& pace_;
  HeadStarts& head_starts_;
  FillQueue fills_{[this](Piece unit) { return FillAlone(unit); }};
  Flights gets_;
  std::atomic<int> waiting_ = 0;  // Readers who wait for a unit.
  std::atomic<bool> cold_ = false;
  std::atomic<int> passing_ = 0;  // Readers who get their own block, past a backlog.
  std::atomic<Instant> brought_at_ = kLongAgo;
  std::atomic<bool> stalled_ = false;
  std::atomic<bool> trying_store_ = false;
};

}  // namespace varve
