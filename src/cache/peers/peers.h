#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cache/peers/peer_client.h"
#include "cache/pieces/options.h"

namespace varve {

// The other nodes' caches. Any executor may call. Until it is told of members, this node is the
// home of every unit.
class Peers {
 public:
  Peers(PeerAccess access, const CopyTuning& tuning)
      : access_(std::move(access)), tuning_(tuning), ring_(access_.address) {}

  void SetMembers(std::vector<std::string> addresses, std::string_view leader);
  // Learns of peers from the node at `address`, until SetMembers is called or it has been a while.
  void MeetAt(std::string address);
  bool meeting() const { return meeting_; }
  // The answer to Want::kMeet. On the cache's executor.
  Bytes Welcome(const std::string& address);

  // While congested, peers get longer to answer pings. Full links lose packets, and that is no
  // reason to move units to other homes.
  void SetCongested(bool congested) { congested_ = congested; }

  // For a while, questions with large answers get nothing at once.
  void SpareLinks();

  const Ring& ring() const { return ring_; }
  Ring& ring() { return ring_; }
  Placement Place(const Piece& unit) const { return ring_.Place(unit); }
  // Asks the placement's peer, if it has one. The answer comes within its patience.
  Future<PeerAnswer> Ask(const Placement& placement, Question question);
  // Asks every peer, and waits for none.
  void TellAll(Question question);

  // Runs the task soon, on the cache's executor, or on the caller's if there is none.
  void Spawn(Task<> task) const;

 private:
  struct Known {
    std::unique_ptr<PeerClient> client;
    std::optional<Instant> forget_at;
  };

  // These run on the cache's executor.
  Task<> Meet(std::string address);
  // Those who are not `members` are forgotten after a while, unless they are admitted again.
  void Admit(const std::vector<std::string>& addresses, bool members);
  void ForgetDeparted();
  std::vector<std::string> KnownAddresses() const;

  const PeerAccess access_;
  const CopyTuning& tuning_;
  std::atomic<bool> meeting_ = false;
  std::atomic<bool> congested_ = false;
  std::atomic<Instant> spared_until_ = kLongAgo;
  Ring ring_;
  std::map<std::string, Known> known_;
};

}  // namespace varve
