#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cache/copies/copy_pace.h"
#include "cache/copies/copy_window.h"
#include "cache/copies/home.h"

namespace varve {

// Brings whole units to this node's disk in the background: it has Home fill those whose home is
// this node, and copies the rest from their homes. It skips those that it cannot get. Any executor
// may call.
//
// A copy asks for one slice at a time, and all share one pace, so that no home sends a burst.
class Copier {
 public:
  // Why a unit is wanted, the most urgent first.
  enum class Need : uint8_t { kPickup, kMissed, kAnnounced, kStock };

  Copier(UnitStore& units, Peers& peers, Home& home, CopyPace& pace, const CopyTuning& tuning)
      : units_(units), peers_(peers), home_(home), pace_(pace), tuning_(tuning) {}

  void Add(const std::vector<Piece>& units, Need need);
  // Ends once each unit has arrived or been skipped. The copies go on if the caller gives up.
  Task<> BringAll(std::vector<Piece> units);
  // Takes the unit off the queue.
  void Forget(const Piece& unit);

  uint64_t backlog_bytes() const;

 private:
  // A unit's place in the queue. Those whose home is this node come first, since other nodes wait
  // to copy them. `affinity` differs from node to node, so they do not all ask one peer at once.
  struct Rank {
    bool elsewhere = false;  // Its home is another node.
    Need need = Need::kStock;
    uint64_t batch = 0;
    bool only_data = false;  // A table ends with its indexes and filters, which most reads need.
    double affinity = 0;

    friend auto operator<=>(const Rank&, const Rank&) = default;
  };
  using Queue = std::multimap<Rank, Piece>;
  using Homes = std::multiset<std::string>;
  struct Job {
    std::optional<Queue::iterator> queued;  // Empty once it has begun.
    std::vector<Promise<Done>> waiters;
  };

  // These need the lock.
  void Dequeue(Job& job);
  void Finish(const Piece& unit);
  void StartJobs();
  bool MayStart(const Rank& rank) const;
  size_t MostCopies() const;
  size_t MostFromOneHome() const;

  // `home` is its entry in `copying_from_`, if it is a copy.
  Task<> Run(Piece unit, std::optional<Homes::iterator> home);
  Task<> Copy(Piece unit);
  Task<bool> DiskAccepts(Piece unit);

  UnitStore& units_;
  Peers& peers_;
  Home& home_;
  CopyPace& pace_;
  const CopyTuning& tuning_;

  mutable std::mutex mutex_;
  absl::flat_hash_map<PieceKey, Job, PieceKey::Hash> jobs_;
  Queue queue_;
  uint64_t batches_ = 0;
  uint64_t queued_bytes_ = 0;
  uint64_t queued_home_bytes_ = 0;
  size_t filling_ = 0;
  Homes copying_from_;
  CopyWindow window_{tuning_};
};

}  // namespace varve
