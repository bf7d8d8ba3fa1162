#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/async.h"
#include "cluster/context/context.h"
#include "cluster/messages/messages.h"

namespace varve {

// Keeps a follower current while its probes or their replies wait behind writes and records. It
// then asks the leader for its newest slot on a second link, which carries nothing else, and the
// follower takes the records from the store. An answer counts as a probe's reply with its proof.
class SideLink {
 public:
  // `on_behind` runs when an answer names records that have not come.
  SideLink(NodeContext& node, std::string address, std::function<void()> on_behind);

  bool behind() const { return node_.replica.applied_slot() < confirmed_; }
  // Call when records have been applied.
  void OnApplied() { applied_.Notify(); }

 private:
  Task<> Run();
  // Gives false if no answer came.
  Task<bool> Ask();

  NodeContext& node_;
  const std::string address_;
  const Epoch epoch_;
  std::function<void()> on_behind_;
  std::unique_ptr<Link> link_;
  Promise<Result<SideAnswer>> answer_;
  std::function<void()> restart_patience_;
  Slot confirmed_;
  Instant proved_at_ = kLongAgo;  // By this link.
  Signal applied_;
  TaskScope tasks_;
};

}  // namespace varve
