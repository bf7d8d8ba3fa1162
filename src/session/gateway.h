#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/async.h"
#include "base/watchdog.h"
#include "cluster/node.h"
#include "session/search_batch.h"

namespace varve {

// One serving thread's door to the node. Create, use and destroy it on that thread. It outlives its
// sessions.
class Gateway {
 public:
  using Test = std::function<bool(const View& view, Instant now)>;

  // What WaitForView gives, to be awaited at once. Most LATEST reads wait, so it allocates nothing.
  class [[nodiscard]] Waiter : public boost::intrusive::list_base_hook<
                                   boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    Waiter(Gateway& gateway, Test test, Instant deadline)
        : gateway_(gateway), test_(std::move(test)), deadline_(deadline) {}

    bool await_ready() const;
    void await_suspend(std::coroutine_handle<> task);
    void await_resume() const {}

   private:
    friend class Gateway;

    Gateway& gateway_;
    Test test_;
    Instant deadline_;
    std::coroutine_handle<> task_;
  };

  explicit Gateway(Node& node);
  ~Gateway();

  Node& node() const { return node_; }

  // The rest is for sessions.

  NodeShared& shared() const { return *node_.shared_; }
  uint64_t NextSessionId() { return next_session_id_++; }

  // The node's newest View. The thread's reads share one reference to it for the current turn of
  // the event loop, so they touch no shared lock or counter, and an idle thread holds no View (V3).
  ViewPtr TakeView();

  // Waits until a View passes `test`, or until about `deadline`. Each new View is tested, and the
  // same one again as time passes.
  Waiter WaitForView(Test test, Instant deadline) { return {*this, std::move(test), deadline}; }

  // Asks, at the end of the turn, for a probe sent after `arrived`. So one probe serves all the
  // turn's reads.
  void RequestProbe(Instant arrived);

  // Advances the search at the end of the turn, in step with the turn's others.
  SearchBatch::Member AdvanceWithOthers(Search& search) {
    EndTurnSoon();
    return searches_.Join(search);
  }

  Watchdog& watchdog() { return watchdog_; }

  // Hands the turn's submissions to the protocol thread together, in order.
  void Submit(Submission submission);

 private:
  using Waiters = boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>>;

  void EndTurnSoon();
  Task<> EndTurn();
  void TestWaiters();
  Task<> WatchViews();
  Task<> WatchTime();

  Node& node_;
  uint64_t next_session_id_;
  ViewPtr turn_view_;
  uint64_t turn_version_ = 0;
  std::vector<Submission> outbox_;
  Instant probe_after_ = kLongAgo;
  bool turn_ending_ = false;
  SearchBatch searches_;
  Watchdog watchdog_;
  Waiters waiters_;
  Signal waiter_added_;
  TaskScope tasks_;
};

}  // namespace varve
