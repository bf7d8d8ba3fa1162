#pragma once

#include "base/async.h"
#include "cluster/context/context.h"
#include "cluster/following/upstream.h"

namespace varve {

// A look at the end of the log reads the next slot, and then searches for a newer root.
inline constexpr int kRequestsInALook = 3;

// Leaves complaints in the store while the leader writes but does not reply, and withdraws them
// once it replies again (F5).
class Complainer {
 public:
  explicit Complainer(NodeContext& node) : node_(node), tailer_(node.replica.tailer()) {}

  // Call often. `look_time` is how long it last took to find the end of the log, or zero.
  void Watch(const Upstream& upstream, Duration look_time);

 private:
  // Whether the leader has written since its last reply, and lately. A dead one needs no complaint.
  bool LeaderWritesUnheard(const Upstream& upstream) const;
  void ComplainIfUnheard(const Upstream& upstream);
  // How long the store takes over a create of this node's.
  Task<Duration> RequestTime() const;
  Task<> SendComplaint();
  void WithdrawIfHeard(const Upstream& upstream);

  NodeContext& node_;
  const Tailer& tailer_;
  Duration look_time_{};
  Instant complained_at_ = kLongAgo;
  // True at first, since this node may have complained before it restarted.
  bool may_have_complaints_ = true;
  TaskScope tasks_;
};

}  // namespace varve
