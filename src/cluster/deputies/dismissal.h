#pragma once

#include <set>

#include "base/async.h"
#include "cluster/context/context.h"
#include "cluster/messages/deputies.h"
#include "log/campaign.h"
#include "log/tail_search.h"

namespace varve {

// A candidate's side of D3 and D4. It has any one member give a panel up. Failing that, it outwaits
// a panel whose members' disks are all back, so that all have probably died. A durable panel must
// also give its tail (H6, H7).
class Dismissal {
 public:
  explicit Dismissal(NodeContext& node) : node_(node) {}

  // These soon give up, so that the caller can read on, but their requests stay under way for the
  // next call. The first says whether a claim would be of use, and the others are Campaign::Dismiss
  // and Campaign::Recover. `end` is the first slot that the store lacks.
  Task<bool> BeforeClaim(Panel panel, LogPosition end);
  Task<bool> BehindClosedGate(Panel panel);
  Task<Result<std::optional<Campaign::Recovered>>> Recover(Panel panel, LogPosition end);
  // The last panel that was asked about, if it has ended with no need for a wait.
  std::optional<PanelId> dismissed() const {
    return ended_ == Ended::kCertainly ? std::optional(panel_) : std::nullopt;
  }

 private:
  Task<> AskAll(Panel panel);
  Task<> Ask(Panel panel, size_t seat);
  // Gives the whole of the node's tail in one answer, or none of it.
  Task<DeputyAnswer> AskNode(Panel panel, size_t seat) const;
  Task<DeputyAnswer> AskPeer(DismissPanel request, std::string address) const;
  void SearchFrom(const Panel& panel, LogPosition end);
  bool HasTail() const { return !search_ || search_->complete(); }
  Task<> Deposit(SeatTail own);
  bool IsOver() const;
  void Complain(const Panel& panel);

  NodeContext& node_;
  PanelId panel_;
  Ended ended_ = Ended::kUnknown;
  std::set<ProcessId> disks_back_;
  // For a durable panel.
  std::optional<TailSearch> search_;
  LogPosition end_;
  bool deposited_ = false;
  std::optional<Instant> gate_closed_at_;  // By this node, in whichever of its campaigns.
  Instant began_;
  Instant warned_at_ = kLongAgo;
  std::set<size_t> asked_;  // The seats that have yet to answer. This node counts as one more.
  Signal answered_;
  TaskScope requests_;
};

}  // namespace varve
