#pragma once

#include <memory>
#include <vector>

#include <boost/intrusive/list.hpp>

#include "base/async.h"
#include "cluster/node.h"

namespace varve {

class SearchGroup;

// One serving thread's door to the node. What the thread's connections ask of the node in one turn
// of the event loop is done together at its end: their reads share a View, a pass through memory
// and a proof, and their writes one message. Create, use and destroy it on that thread. It outlives
// its sessions.
class Gateway {
 public:
  // Has reads to make.
  class Customer : public boost::intrusive::list_base_hook<
                       boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    virtual ~Customer() = default;

   private:
    friend class Gateway;

    // The first part of a visit, which must add no read anywhere: the View, and after it `now`,
    // were taken for the reads that had already arrived.
    virtual void OnTurn(SearchGroup& group, const ViewPtr& view, Instant now) = 0;
    // The second, once the group has run. It may destroy the customer.
    virtual void OnSearched() = 0;

    uint64_t seen_ = 0;     // The version of the View of its last visit.
    bool due_ = false;      // It is to be visited.
    bool in_turn_ = false;  // It is between the two parts.
  };

  // Pages of long scans are read on `scans`, which must stop before their ReadBudget goes.
  Gateway(Node& node, Executor& scans);
  ~Gateway();

  Node& node() const { return node_; }

  // The rest is for sessions.

  NodeShared& shared() const { return *node_.shared_; }
  Executor& scans() const { return scans_; }
  uint64_t NextSessionId() { return next_session_id_++; }

  // The node's newest View. The thread's reads share one reference to it for the current turn of
  // the event loop, so they touch no shared lock or counter, and an idle thread holds no View (V3).
  ViewPtr TakeView();

  // Visits the customer at the end of the turn, or at once.
  void Visit(Customer& customer);
  void VisitNow(Customer& customer);
  // A read has been added. A caller that is inside no customer may then call VisitIfMany, which
  // does not wait for the turn's end once there are enough to fill a group. So the same few reads'
  // memory is used again and again, and stays in the processor's cache.
  void CountRead() { ++due_reads_; }
  void VisitIfMany();
  // Whether the first part of a visit is under way.
  bool visiting() const { return visiting_; }
  // Visits it again within 50 ms, and at the next View if it wants that.
  void Watch(Customer& customer, bool wants_view);

  // Asks, at the end of the turn, for a proof from after `arrived`.
  void RequestProof(Instant arrived);
  // Hands the turn's submissions to the protocol thread together, in order.
  void Submit(Submission submission);

 private:
  using Customers = boost::intrusive::list<Customer, boost::intrusive::constant_time_size<false>>;

  void EndTurnSoon();
  void EndTurn();
  void VisitDue();
  void VisitAll(Customers& customers);
  void MakeDue(Customers& customers);
  Task<> WatchView(uint64_t seen);
  Task<> WatchTime();

  Node& node_;
  Executor& scans_;
  uint64_t next_session_id_;
  std::shared_ptr<ViewPtr> turn_view_;  // Reads share this count, and not the View's.
  uint64_t turn_version_ = 0;
  std::vector<Submission> outbox_;
  Instant proof_after_ = kLongAgo;
  bool turn_ending_ = false;
  bool visiting_ = false;
  bool watching_view_ = false;
  bool watching_time_ = false;
  size_t due_reads_ = 0;
  Customers due_;
  Customers awaiting_view_;
  Customers awaiting_time_;
  std::shared_ptr<Gateway*> self_ = std::make_shared<Gateway*>(this);  // For posted callbacks.
  TaskScope tasks_;
};

}  // namespace varve
