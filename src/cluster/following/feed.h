#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/async.h"
#include "cluster/context/context.h"
#include "cluster/following/relay.h"
#include "cluster/messages/messages.h"

namespace varve {

// Where a follower's records come from, for as long as one link to the leader lasts. At first the
// leader pushes them. If it names a relay, the follower changes over once that relay has shown that
// it works, and comes back as soon as the relay is gone or late.
class Feed {
 public:
  // A handler must not destroy the feed.
  struct Handlers {
    std::function<void(const ToLeader&)> send;
    // A record has come, whether or not the tailer could use it.
    std::function<void()> on_push;
    std::function<void(const Lull&)> on_lull;
  };

  Feed(NodeContext& node, Handlers handlers);

  // These take what the leader has sent, which `message` encodes. A damaged record is an error.
  Status OnPush(const Push& push, const Bytes& message);
  void OnLull(const Lull& lull, const Bytes& message);
  void OnMove(const UseRelay& move);
  // A probe's reply, which took `round_trip`, says that the leader has pushed `slot`. A relay that
  // does not bring that record soon is left.
  void Expect(Slot slot, Duration round_trip, bool backed_up);

  // Whether the leader has been told to stop pushing.
  bool relayed() const { return relayed_; }
  // The newest record that has been pushed to this node.
  Slot newest() const { return newest_; }

 private:
  struct Debt {
    Slot slot;
    Instant due;
  };

  Status Take(const Push& push);
  // Asks the leader again for the pushes that were dropped while ingest was full, which is cheaper
  // than reading them from the store.
  void AskAgain() const;
  void OnRelayMessage(const Bytes& message);
  Task<> WatchRelay();
  // Leaves the relay, and tells the leader that it failed.
  void AbandonRelay();
  void LeaveRelay();

  NodeContext& node_;
  const RelayTuning& tuning_;
  Handlers handlers_;
  Relay children_;
  Slot newest_;
  bool dropped_ = false;  // A push came while ingest was full.

  std::string relay_address_;
  std::unique_ptr<Link> relay_;
  bool relayed_ = false;
  // What the relay must send next, and by when.
  std::optional<Debt> debt_;
  Signal debt_changed_;
  TaskScope tasks_;
};

}  // namespace varve
