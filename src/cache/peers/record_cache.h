#pragma once

#include <atomic>
#include <string>

#include "cache/memory/memory_cache.h"
#include "cache/peers/peers.h"
#include "cache/pieces/flights.h"

namespace varve {

// When a whole cluster starts at once, every node replays the same thousands of records. Each
// record has a home, like a unit, which gets it once and keeps it in memory. Any executor may call.
class RecordCache {
 public:
  RecordCache(Store& store, MemoryCache& memory, Peers& peers, const CopyTuning& tuning)
      : store_(store), memory_(memory), peers_(peers), tuning_(tuning) {}

  // As Cache::FindRecord.
  Task<PeerAnswer> Find(std::string name);
  // What the record's home does: gives it from memory or the store. The name is untrusted.
  Task<Result<Bytes>> Fetch(std::string name);

 private:
  Task<Result<Bytes>> FetchAlone(std::string name);

  Store& store_;
  MemoryCache& memory_;
  Peers& peers_;
  const CopyTuning& tuning_;
  Flights flights_;
  std::atomic<Instant> resting_until_ = kLongAgo;
};

}  // namespace varve
