#pragma once

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <optional>

#include "base/async.h"
#include "cluster/context/context.h"
#include "cluster/leading/fan_out.h"
#include "cluster/leading/zone_relays.h"
#include "cluster/messages/messages.h"
#include "log/log_writer.h"
#include "sequencer/census.h"

namespace varve {

// The leader's links to its followers. It pushes records to some, and has those relay them to the
// rest. It answers every follower's probes, and keeps what each reports. A follower that cannot
// keep up is left to read the store, or dropped, and catches up later (W7).
class Downstream : public Census {
 public:
  struct Handlers {
    std::function<void(Forward)> on_forward;
    // Has a record written, at the slot that it gives or a later one.
    std::function<Slot()> write_soon;
    // As DueWrites::SettledUntil.
    std::function<Instant(Instant)> settled_until;
  };

  Downstream(NodeContext& node, Handlers handlers);
  ~Downstream() override;

  // Sends a large record ahead to the followers that want that. Ready once they have staged it, or
  // have had long enough. Call it in order of slots, once no later leader can leave the record out.
  Future<Done> Preview(const Confirmation& confirmation);
  // Call once the View has the record, and the lease that it earned.
  void Push(const Confirmation& confirmation);
  // The same for a batch that is confirmed ahead of its record.
  void Push(const HeldBatch& batch);

  size_t links() const { return peers_.size(); }
  // The followers that have lately been heard from.
  // `or_dropped` adds those that would be live, had this leader not just dropped them as slow.
  std::vector<Member> live_followers(bool or_dropped = false) const;

  // How long pushes queue for the median follower that gets them, or zero with fewer than two, so
  // that one slow node cannot slow the rest (W7). Followers' reports come late, so it errs high
  // while the leader's own link is too narrow.
  Duration PushDelay();
  // Whether at least half of the live followers, and at least two, report that their probes queue.
  bool Queues() const;

  // Words for a node that has yet to clear its caches for this purge. Empty if there is none.
  std::string Unscrubbed(CheckpointId purge) const;

  bool settled() const override;
  Holds holds() const override;
  std::vector<NodeClock> clocks(Timestamp now) const override;
  Result<std::string> ChooseSuccessor(const std::string& name) const override;
  Status CheckAllRead(FormatNumber format) const override;

 private:
  struct Peer {
    std::unique_ptr<Link> link;  // Null once broken, while collection still waits for the node.
    std::optional<Member> member;
    std::optional<Probe> report;  // Its last probe.
    Instant heard_at;
    bool awaits_reply = false;
    bool subscribed = false;
    bool dropped_as_slow = false;
    Instant looked_at = kLongAgo;
    std::optional<Instant> full_since;  // Its link has been backed up at every look since.
    // While pushes are withheld, the first record that the follower has not been sent.
    std::optional<Slot> withheld_from;
    Timestamp held_ts;  // The last held batch that it has been sent.
    size_t piece_bytes = 0;
    std::optional<Slot> wants_record;  // At this slot or later.
    std::deque<Slot> previews;         // Those that it has been sent, until their release.
    Slot previewed;                    // The last that it has been sent,
    Slot staged;                       // and the last that it has answered.
    bool stages_late = false;          // No record waits for it until those two are the same.
  };

  struct Pushed {
    Slot slot;
    Bytes message;
    Timestamp held_ts;  // Set if it is a held batch, which ends in that slot.
  };

  // Call for each record. Unset unless all its batches have been pushed ahead of it.
  std::optional<Bytes> AbridgedPush(const Record& record);
  // Sends it to each follower that is pushed the log, and then the replies that waited for that.
  void Broadcast(const Pushed& pushed);
  // Sends only a release, if the follower has had a preview of this record. False if it has not.
  bool SendRelease(Peer& peer, Slot slot);
  Task<Done> AwaitStaging(Slot slot);
  // Sees how the links have taken a push of this size.
  void Pace(size_t bytes);
  // Sends the held batches that the follower has not been sent, up to about `bytes`. True if that
  // is all of them.
  bool SendHeld(Peer& peer, size_t bytes);
  void Accept(std::unique_ptr<Link> link);
  void OnMessage(Peer& peer, const Bytes& message);
  void On(Peer& peer, Hello hello);
  void On(Peer& peer, WantRecord want);
  void On(Peer& peer, const Probe& probe);
  void On(Peer& peer, Forward forward) const;
  void On(Peer& peer, Subscribe subscribe);
  static void On(Peer& peer, Unsubscribe unsubscribe);
  void On(Peer& peer, const RelayFailed& failed);
  void On(Peer& peer, Staged staged);
  // Withholds pushes from a follower whose own link stays full, since its replies would wait behind
  // them. It reads the store meanwhile.
  void PacePushes(Peer& peer);
  // Sends the next piece of the records that were withheld from the follower. Each piece is twice
  // the last.
  void SendPiece(Peer& peer);
  void Reply(Peer& peer);
  void Send(Peer& peer, const Bytes& message);
  void Drop(Peer& peer);
  LeaderTime TimeAt(Instant instant) const;
  bool IsLive(const Peer& peer) const;
  void LookAtLinks();
  // Whether most of the links that carry pushes, and at least two, have just been full.
  bool BackedUp();
  void MendTree();
  Task<> RosterLoop();

  NodeContext& node_;
  const Tuning& tuning_;
  Handlers handlers_;
  const Instant began_at_;
  // Until then, a node that is checking its store may have yet to say what it holds.
  Instant joining_until_ = kLongAgo;
  bool has_pushed_ = false;  // Until then, the View does not have this leader's clock.
  std::list<Peer> peers_;
  std::deque<Pushed> backlog_;
  size_t backlog_bytes_ = 0;
  std::deque<Pushed> held_;  // The batches that have been pushed, while their records have not.
  size_t held_bytes_ = 0;
  bool ended_batch_ = true;  // The last record did.
  // What LookAtLinks has seen of the links that carry pushes.
  Instant looked_at_ = kLongAgo;
  Instant full_at_ = kLongAgo;         // When most of them were last full.
  std::optional<Instant> full_since_;  // They have been full at every look since.
  Instant narrow_at_ = kLongAgo;       // When they had last been full for too long.
  FanOut fan_out_{tuning_};
  ZoneRelays tree_{node_.shared.self.zone, tuning_.relays};
  Bytes roster_;
  Signal membership_;
  Signal staged_;
  TaskScope tasks_;
};

}  // namespace varve
