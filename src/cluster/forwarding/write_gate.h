#pragma once

#include <deque>
#include <functional>

#include <absl/container/flat_hash_map.h>

#include "base/async.h"
#include "cluster/forwarding/link_window.h"
#include "cluster/forwarding/submission.h"
#include "cluster/forwarding/write_window.h"

namespace varve {

// Decides whether each of this node's commits is sent to the leader now, held, or refused (W7).
// Decide() is the whole policy. Commits pass in order. Other commands are never held, so that pins
// can be renewed under overload. A command that the gate refuses was never sent.
class WriteGate {
 public:
  // Whether the leader is this node, or at the other end of a link.
  enum class Route : uint8_t { kLocal, kLink };

  // A command, from its arrival until its answer.
  struct Entry {
    Submission submission;
    size_t bytes = 0;
    Instant submitted_at;

    // The rest is the gate's own.
    uint64_t order = 0;  // Among commits, by arrival.
    // Whether it takes room in the write window, which then learns from its trip.
    bool in_window = false;
    size_t bytes_ahead = 0;
    // Of its last sending.
    Instant sent_at;
    Timestamp sent_ts;
    Duration earlier_to_judge{};
  };

  struct Handlers {
    // Takes a command that may be sent. Tell the gate when it is sent, judged and answered.
    std::function<void(Entry)> pass;
    // Held commits may now be able to pass. Call Release if there is a leader to send them to.
    std::function<void()> on_room;
    // The error for a command that could not be sent in time.
    std::function<Error(const Entry&)> too_late;
  };

  WriteGate(const Freezes& freezes, const Tuning& tuning, Handlers handlers);

  // Holds a commit until a Release, or refuses it if the queue is full. Passes any other command.
  void Add(Submission submission, Instant now);
  // Sends or refuses the held commits, oldest first, until one must be held longer.
  void Release();
  // Refuses the held commits whose time is up. Call it regularly, and then Release.
  void Expire(Instant now);
  // Whether every command has its answer.
  bool empty() const { return held_bytes_ + passed_bytes_ == 0; }

  // ---- What becomes of the commands that have passed.

  // Forgets what was measured on the way to the last leader. All that has passed is sent again.
  void OnConnected(Route route);
  void OnSent(Entry& entry, Instant now, Timestamp cluster_now) const;
  // Its verdict is in the record at `slot`. Call OnRecordApplied after the record's last verdict.
  void OnJudged(Entry& entry, Timestamp judged_ts, bool overloaded, Slot slot, Instant now);
  void OnRecordApplied() { MakeRoom(0s); }
  void OnAnswered(const Entry& entry);

  // ---- On the leader.

  // How long records queue on their way to followers. The leader's own verdicts skip that queue,
  // so the write window counts it on top.
  void SetPushDelay(Duration delay) { push_delay_ = delay; }
  // Lets this many bytes pass a full window. The leader's window shrinks faster than its
  // followers', so it is given a little more than the average follower has sent.
  void AddShare(size_t bytes);

  // ---- On a follower.

  const LinkWindow& link_window() const { return link_window_; }
  // The least time between two packets of commands to the leader.
  Duration spacing() const { return window_.spacing(); }
  // The link has carried all that was sent until the link window's count was `mark`.
  void OnCarried(uint64_t mark, Duration least_round_trip);
  // Unless the leader says that its links are backed up, a late push is put down to distance.
  void SetLeaderBackedUp(bool backed_up) { leader_backed_up_ = backed_up; }
  // A commit keeps its room in the write window until its record has been pushed. Its verdict may
  // come sooner from the store, which says nothing of whether the leader's link has room for more.
  void OnPushed(Slot slot, Duration probe_delay);

 private:
  enum class Ruling : uint8_t {
    kSend,
    kSendOnShare,
    kHold,
    kRefuseAsTooLate,
    kRefuseAsSurplus,
    kPassOver,
  };

  // A commit that has been answered, and still takes room in the write window.
  struct Decided {
    Slot slot;
    Instant at;
    size_t bytes = 0;
    WriteWindow::Trip trip;
  };

  Ruling Decide(const Entry& oldest, Instant now) const;
  // Whether it would probably reach the leader after its deadline, if it were sent now.
  bool WouldBeLate(const Entry& held, Instant now) const;
  bool HasRoom(Instant now) const;

  void Send(Entry held, bool takes_room, Instant now);
  // Whether the leader will set this commit aside, to look up its keys or those of an earlier
  // commit of its connection. That wait is no sign of overload, and must hold up nobody else (W3).
  bool WillBeParked(const Entry& entry);
  void Pass(Entry entry, Instant now);
  void Refuse(const Entry& held, Error error);
  void RefuseDue(std::deque<Entry>& entries, Instant due_by);
  // Holds again the commits that were passed over and would now be in time, as after a stall.
  void Reconsider(Instant now);
  // Frees the room of the decided commits that wait for no push.
  void MakeRoom(Duration probe_delay);
  void OfferRoom() const;
  Task<> PaceLoop();

  const Freezes& freezes_;
  const Tuning& tuning_;
  Handlers handlers_;
  Route route_ = Route::kLocal;

  std::deque<Entry> held_;
  // Commits that wait for their refusal, unless the overload ends first.
  std::deque<Entry> passed_over_;
  // While there are any: by session, the order of its last commit sent, which none may follow (W5).
  absl::flat_hash_map<uint64_t, uint64_t> last_sent_;
  size_t held_bytes_ = 0;    // Of both.
  size_t passed_bytes_ = 0;  // Of the commands that have passed, and have no answer yet.
  uint64_t last_order_ = 0;
  Instant missed_at_ = kLongAgo;  // When a commit last ran out of time.
  // By session, the order of its newest unanswered commit that needs a lookup.
  absl::flat_hash_map<uint64_t, uint64_t> lookups_;

  WriteWindow window_;
  size_t window_used_ = 0;
  std::deque<Decided> decided_;
  LinkWindow link_window_;
  Slot pushed_;
  bool leader_backed_up_ = false;
  Duration push_delay_{};
  int64_t share_ = 0;  // Negative after a commit that was larger than what was left.

  Signal paced_;
  TaskScope tasks_;
};

}  // namespace varve
