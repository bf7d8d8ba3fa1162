#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "base/async.h"
#include "cluster/context.h"
#include "cluster/feed.h"
#include "cluster/messages.h"

namespace varve {

// A follower's link to one epoch's leader, dialled again whenever it breaks. Probes and
// forwarded commands go up it. Records come down it, or by way of a relay.
class Upstream {
 public:
  // `on_trouble` runs when the link breaks, or brings a record that the store must be read to use.
  Upstream(NodeContext& node, std::function<void()> on_trouble);
  ~Upstream();

  // Whether a leaseholder has replied on the current link.
  bool established() const { return established_; }
  // When it last did, or when this object was made.
  Instant replied_at() const { return replied_at_; }

  // Whether records have been pushed, with no long gap, for as long as a complaint takes.
  bool pushed_steadily() const;

  // Gives the View the freshness of each reply whose records have been applied (F3, F4).
  void CreditReplies();

 private:
  struct SentProbe {
    uint64_t id = 0;
    Instant at;
  };
  struct Answer {
    Instant sent_at;
    Slot confirmed;
  };

  Task<> DialLoop(std::string address);
  Task<> SendUntilBroken();
  Instant NextProbeTime() const;
  Instant NextForwardTime() const;
  void SendProbe();
  void SendForwards();
  void Hold(Forward forward);
  void Send(const ToLeader& message);
  void Break();
  void OnMessage(const Bytes& message);
  Status Handle(const ToFollower& decoded, const Bytes& message);
  void OnPush();
  void OnReply(const ProbeReply& reply);

  NodeContext& node_;
  std::function<void()> on_trouble_;
  std::unique_ptr<Link> link_;
  std::unique_ptr<Feed> feed_;  // While there is a link.
  bool established_ = false;
  Instant heard_at_;
  Instant replied_at_;
  Instant pushed_at_ = kLongAgo;
  Instant pushed_since_ = kLongAgo;

  uint64_t last_probe_id_ = 0;
  Instant probed_at_ = kLongAgo;
  Duration probe_spacing_{};
  std::deque<SentProbe> unanswered_;
  std::deque<Answer> uncredited_;

  Instant sent_at_ = kLongAgo;
  Instant forwarded_at_ = kLongAgo;
  std::vector<Bytes> held_forwards_;
  size_t held_bytes_ = 0;
  TaskScope tasks_;
};

}  // namespace varve
