#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/async.h"
#include "cluster/context/context.h"
#include "cluster/messages/messages.h"

namespace varve {

// Gets a follower's proofs of freshness from one epoch's leader, whose ProofDesk answers. The link
// carries nothing else, so a read never waits behind a write or a record that it does not need.
class ProofLink {
 public:
  // `on_behind` runs when an answer names batches that have not been applied.
  ProofLink(NodeContext& node, std::string address, std::function<void()> on_behind);

  bool behind() const {
    return node_.replica.applied_slot() < confirmed_ ||
           node_.replica.view().applied_ts() < confirmed_ts_;
  }

 private:
  Task<> DialLoop(std::string address);
  Task<> AskForReads();
  // The least time from one question for reads to the next.
  Duration Spacing() const;
  void Ask(bool for_read);
  void OnMessage(const Bytes& message);
  void Break();

  NodeContext& node_;
  const Tuning& tuning_;
  const Epoch epoch_;
  std::function<void()> on_behind_;
  std::unique_ptr<Link> link_;
  Instant heard_at_;
  bool answered_ = false;        // On this link.
  Instant asked_at_ = kLongAgo;  // For reads.
  // While the last question for reads is open, about when the oldest open one was asked.
  std::optional<Instant> open_since_;
  Duration least_spacing_{};
  Slot confirmed_;
  Timestamp confirmed_ts_;
  Signal broken_;
  Signal caught_up_;
  TaskScope asking_;
  TaskScope tasks_;
};

}  // namespace varve
