#pragma once

#include <set>

#include "base/async.h"
#include "cluster/context/context.h"
#include "cluster/messages/deputies.h"

namespace varve {

// A candidate's side of D3 and D4. It has any one member give a panel up. Failing that, it outwaits
// a panel whose members' disks are all back, so that all have probably died.
class Dismissal {
 public:
  explicit Dismissal(NodeContext& node) : node_(node) {}

  // Both soon give up, so that the caller can read on, but their requests stay under way for the
  // next call. The first says whether a claim would be of use, and the second is Campaign::Dismiss.
  Task<bool> BeforeClaim(Panel panel);
  Task<bool> BehindClosedGate(Panel panel);
  // The last panel that was asked about, if it has ended with no need for a wait.
  std::optional<PanelId> dismissed() const {
    return ended_ == Ended::kCertainly ? std::optional(panel_) : std::nullopt;
  }

 private:
  Task<> AskAll(Panel panel);
  Task<> Ask(Panel panel, size_t seat);
  Task<DeputyAnswer> AskPeer(Panel panel, std::string address) const;
  bool IsOver() const;
  void Complain(const Panel& panel);

  NodeContext& node_;
  PanelId panel_;
  Ended ended_ = Ended::kUnknown;
  std::set<ProcessId> disks_back_;
  std::optional<Instant> gate_closed_at_;  // By this node, in whichever of its campaigns.
  Instant began_;
  Instant warned_at_ = kLongAgo;
  std::set<size_t> asked_;  // The seats that have yet to answer. This node counts as one more.
  Signal answered_;
  TaskScope requests_;
};

}  // namespace varve
