#pragma once

#include <set>

#include "base/async.h"
#include "cluster/context/context.h"

namespace varve {

// A candidate's side of D3. It has any one member give a panel up.
class Dismissal {
 public:
  explicit Dismissal(NodeContext& node) : node_(node) {}

  // As Campaign::Dismiss. It soon gives up, so that the caller can read on, but its requests stay
  // under way for the next call.
  Task<bool> Await(Panel panel);

 private:
  Task<> Ask(Panel panel, size_t seat);
  Task<bool> AskPeer(Panel panel, std::string address) const;
  void Complain(const Panel& panel);

  NodeContext& node_;
  PanelId panel_;
  bool dismissed_ = false;
  Instant began_;
  Instant warned_at_ = kLongAgo;
  std::set<size_t> asked_;  // The seats that have yet to answer. This node counts as one more.
  Signal answered_;
  TaskScope requests_;
};

}  // namespace varve
