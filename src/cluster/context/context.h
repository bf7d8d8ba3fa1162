// What a node's parts share, by the threads that may touch it.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "cluster/context/open_tickets.h"
#include "cluster/context/proof_demand.h"
#include "cluster/context/scout.h"
#include "cluster/context/scrubber.h"
#include "cluster/context/starvation.h"
#include "cluster/context/turns.h"
#include "cluster/forwarding/forwarder.h"
#include "cluster/messages/member.h"
#include "cluster/replica/environment.h"
#include "cluster/replica/replica.h"
#include "flow/budget.h"
#include "layers/holds.h"
#include "log/deputation.h"
#include "log/store_pace.h"
#include "table/blob.h"

namespace varve {

// The part of a node that any thread may use.
class NodeShared {
 public:
  NodeShared(NodeEnvironment environment, Member self, Tuning tuning);

  std::vector<Member> members() const;
  // The members, and those that have left in the last minutes, who may only be cut off.
  std::vector<Member> recent_members() const;
  void SetMembers(std::vector<Member> members);
  // Counts a node as a recent member, unless the leader has named it as a present one.
  void NoteCaller(Member caller);
  // For background work, while this node leads.
  Allowance allowance() const;
  void SetAllowance(const Allowance& allowance);
  // The names of a panel that keeps this node from taking over. Empty unless lately noted.
  std::string awaited() const;
  void NoteAwaited(std::string names);
  // Whether a write with NOTAFTER has just sent fresh reads to the store, past the deputies.
  bool reads_await_date() const { return Now() < reads_await_date_until_.load(); }
  void NoteReadsAwaitDate() { reads_await_date_until_ = Now() + 1s; }

  const NodeEnvironment environment;
  const Member self;
  const Tuning tuning;
  Instant started_at;  // Set with the first View.
  ViewCell views;
  Freezes freezes{views, environment.host_clock, environment.trusted_clock()};
  ProofDemand proof_demand;
  ProofDemand date_demand;  // For KeepAgesDated.
  Oath oath{Executor::Current().Random()};
  OpenTickets open_tickets;
  const std::unique_ptr<BlobPacker> packer;

 private:
  mutable std::mutex mutex_;
  Allowance allowance_;
  std::vector<Member> members_;
  std::map<std::string, std::pair<Member, Instant>> left_;  // By name, with when each left.
  std::string awaited_;
  Instant awaited_at_ = kLongAgo;
  std::atomic<Instant> reads_await_date_until_ = kLongAgo;
};

// What the node is doing just now: following or leading.
class Role {
 public:
  virtual ~Role() = default;

  // The log has moved to another epoch, or jumped.
  virtual void OnLogMoved() {}
  virtual void OnLayersChanged() = 0;
  virtual void OnRetire() {}
  virtual Stance OnGreeting(const Greeting& /*greeting*/) { return {}; }
};

// The part of a node that only the protocol thread may use. It outlives each role.
struct NodeContext {
  explicit NodeContext(NodeShared& shared);

  Holds holds();
  // The recent members, but for this node and its leader.
  std::vector<Member> OtherFollowers() const;
  Stance Answer(const Greeting& greeting);

  NodeShared& shared;
  Roots roots;
  Forwarder forwarder;
  Replica replica;
  Scrubber scrubber{replica, *shared.environment.flush, shared.environment.seat_log};
  Scout scout{*shared.environment.transport,
              shared.self,
              {.peers = [this] { return OtherFollowers(); },
               .on_greeting = [this](const Greeting& greeting) { return Answer(greeting); }}};
  Turns turns;
  Starvation starvation;
  Role* role = nullptr;
  int64_t last_led = 0;  // The number of an epoch.
  // How quick the store was when this node last stood for election.
  StorePace election_pace;
  // How long the store took over its last complaint. If too long, this node should not lead.
  Duration complaint_time{};
  Instant complaint_timed_at = kLongAgo;
  // It has seen that its store is the one that its cluster's leader writes to (O5).
  bool shares_store = false;
  // The node is shutting down, and must not lead.
  bool retiring = false;
};

}  // namespace varve
