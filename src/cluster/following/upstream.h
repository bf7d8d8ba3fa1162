#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/async.h"
#include "cluster/context/context.h"
#include "cluster/following/feed.h"
#include "cluster/following/prober.h"
#include "cluster/following/proof_link.h"
#include "cluster/messages/messages.h"

namespace varve {

// A follower's link to one epoch's leader, dialled again whenever it breaks. Probes and
// forwarded commands go up it. Records come down it, or by way of a relay. Proofs have a link of
// their own.
class Upstream {
 public:
  // `on_trouble` runs when the link breaks, or brings a record that the store must be read to use.
  Upstream(NodeContext& node, std::function<void()> on_trouble);
  ~Upstream();

  // Whether the leader has replied on the current link.
  bool established() const { return established_; }
  // Whether the node at that address has been found to lead on another store.
  bool elsewhere() const { return elsewhere_; }
  // Whether pushes are withheld or queued: the leader has named records that had not come.
  bool withheld() const { return withheld_ || (behind() && probes_are_late()); }
  // When the leader last replied or helped to open the first link, or else when this was made.
  Instant replied_at() const { return replied_at_; }

  // Whether pushes have kept coming for kComplaintInterval, with no gap as long as that.
  bool pushed_steadily() const;

 private:
  bool behind() const { return proof_link_ && proof_link_->behind(); }
  bool probes_are_late() const { return prober_.Waited() > tuning_.probes.late_after; }
  void OnBehind();
  Task<> DialLoop(std::string address);
  Task<> SendUntilBroken();
  Instant NextProbeTime() const;
  Instant NextSendTime() const;
  void SendForwards();
  void Hold(Forward forward);
  void Send(const ToLeader& message);
  void Break();
  // Breaks a link that has been silent for too long, has lived through a freeze, or whose first
  // reply a pause has held up.
  bool BreakIfStale();
  void OnOpening(bool first_link);
  void OnMessage(const Bytes& message);
  Status Handle(const ToFollower& decoded, const Bytes& message);
  void OnPush();
  void OnReply(const ProbeReply& reply);

  NodeContext& node_;
  const Tuning& tuning_;
  std::function<void()> on_trouble_;
  Prober prober_;
  std::optional<ProofLink> proof_link_;  // Once the leader is known to use this store.
  std::unique_ptr<Link> link_;
  std::unique_ptr<Feed> feed_;  // While there is a link.
  bool established_ = false;
  bool elsewhere_ = false;
  bool withheld_ = false;
  Instant heard_at_;
  Instant awake_at_;  // When SendUntilBroken last ran, as it does for each probe.
  Duration lost_before_link_{};
  Instant replied_at_;
  Instant pushed_at_ = kLongAgo;
  Instant pushed_since_ = kLongAgo;

  Instant forwarded_at_ = kLongAgo;
  // Until their packet is due, and SendUntilBroken has checked the link.
  std::vector<Bytes> held_forwards_;
  Signal wake_;
  TaskScope tasks_;
};

}  // namespace varve
