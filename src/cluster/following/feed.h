#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/async.h"
#include "cluster/context/context.h"
#include "cluster/following/previews.h"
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
  };

  Feed(NodeContext& node, Handlers handlers);

  // These take what the leader has sent. `message` encodes the push. A damaged record is an error.
  Status OnPush(const Push& push, const Bytes& message);
  Status OnPush(const HeldBatch& batch, const Bytes& message);
  Status OnPreview(const Preview& preview) { return previews_.Add(preview.push); }
  Status OnRelease(const Release& release);
  void OnMove(const UseRelay& move);
  // A probe's reply, which took `round_trip`, says what the leader has pushed. A relay that does
  // not bring that soon is left.
  void Expect(const ProbeReply& reply, Duration round_trip);

  // Whether the leader has been told to stop pushing.
  bool relayed() const { return relayed_; }
  // The newest record that has been pushed to this node.
  Slot newest() const { return newest_; }

 private:
  struct Debt {
    Slot slot;
    Timestamp held_ts;
    Instant due;
  };

  // The first record that has neither been pushed nor read from the store.
  Slot needed() const { return std::max(newest_, node_.replica.applied_slot()) + 1; }
  bool HasGot(Slot slot, Timestamp held_ts) const;
  // Whether the record is abridged, and this node has not applied what was left out.
  bool LacksBatchesOf(const Push& push) const;
  Status Take(const Push& push);
  Status Take(const HeldBatch& batch);
  void OnTaken();
  // Asks the leader again for the pushes that were dropped while ingest was full, which is cheaper
  // than reading them from the store.
  void AskAgain() const;
  void OnRelayMessage(const Bytes& message);
  // Changes over to the relay as soon as its records follow on from the leader's.
  void TakeFromRelay();
  Push PopFromRelay();
  void OnRelayDamage();
  Task<> WatchRelay();
  // Leaves the relay, and tells the leader that it failed.
  void AbandonRelay();
  void LeaveRelay();

  NodeContext& node_;
  const RelayTuning& tuning_;
  Handlers handlers_;
  Relay children_;
  Previews previews_{node_, [this](Slot slot) { handlers_.send(Staged{slot}); }};
  Slot newest_;
  Timestamp newest_held_;
  bool dropped_ = false;  // A push came while ingest was full.

  std::string relay_address_;
  std::unique_ptr<Link> relay_;
  bool relayed_ = false;
  // A new relay's records wait here while it is ahead of the leader's own link to this node.
  std::deque<Push> from_relay_;
  size_t from_relay_bytes_ = 0;
  // What the relay must send next, and by when.
  std::optional<Debt> debt_;
  Signal debt_changed_;
  TaskScope tasks_;
};

}  // namespace varve
