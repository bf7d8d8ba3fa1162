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
  // None may destroy the feed.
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
  // The leader has said, `round_trip` after it was asked, that it has pushed `slot`.
  void Expect(Slot slot, Duration round_trip, bool backed_up);

  // Whether the leader has been told to stop pushing.
  bool relayed() const { return relayed_; }
  // Of the records that have been pushed.
  Slot newest() const { return newest_; }

 private:
  struct Debt {
    Slot slot;
    Instant due;
  };

  Status Take(const Push& push);
  // The leader may still have the records that there was no room for, which spares the store.
  void AskAgain() const;
  void OnRelayMessage(const Bytes& message);
  Task<> WatchRelay();
  void AbandonRelay();
  void LeaveRelay();

  NodeContext& node_;
  const RelayTuning& tuning_;
  Handlers handlers_;
  Relay children_;
  Slot newest_;  // Of all pushes but damaged ones.
  bool dropped_ = false;

  std::string relay_address_;
  std::unique_ptr<Link> relay_;
  bool relayed_ = false;
  // What the relay must send next, and by when.
  std::optional<Debt> debt_;
  Signal debt_changed_;
  TaskScope tasks_;
};

}  // namespace varve
