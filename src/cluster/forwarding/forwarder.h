#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "base/async.h"
#include "cluster/forwarding/link_window.h"
#include "cluster/forwarding/write_window.h"
#include "cluster/messages/messages.h"
#include "cluster/replica/freezes.h"
#include "layers/view_cell.h"

namespace varve {

// A client's command, handed from a serving thread to the protocol thread.
struct Submission {
  Proposal proposal;
  // It had reached this process by then.
  Instant arrived;
  Instant deadline;
  // It may be refused early while the cluster is overloaded. See PipelineDepth.
  bool surplus = false;
  Promise<Result<Receipt>> answer;
};

// Carries this node's commands to the leader, which may be this node, and learns their verdicts
// from the log (W4). It sends a command to a new epoch only after the fence that ended the old one.
// Commits wait in order for room in the window. Other commands pass them, so pins can be renewed.
class Forwarder {
 public:
  using Channel = std::function<void(Forward)>;
  enum class Route : uint8_t { kLocal, kLink };

  Forwarder(const ViewCell& views, const Freezes& freezes, const Tuning& tuning);

  void Submit(std::vector<Submission> submissions);

  // Sends the undecided commands, and from now on new ones. The channel keeps order, and leads to
  // the newest View's epoch.
  void Connect(Channel channel, Route route);
  void Disconnect() { channel_ = nullptr; }

  // On the leader, whose own verdicts skip the queue that its pushes are in. Until the next
  // Connect.
  void SetPushDelay(Duration delay) { push_delay_ = delay; }
  // On the leader, whose window shrinks faster than its followers'. It may send as much as their
  // average on top of what the window allows.
  void AddShare(size_t bytes);

  const LinkWindow& link_window() const { return link_window_; }
  void OnCarried(uint64_t mark, Duration least_round_trip);

  // Unless the leader says that its links are backed up, a late push is put down to distance.
  void SetLeaderBackedUp(bool backed_up) { leader_backed_up_ = backed_up; }
  // On a follower, a commit keeps its room until its record has been pushed. Its verdict may come
  // sooner from the store, which says nothing of whether the leader's link has room for more.
  void OnPushed(Slot slot, Duration probe_delay);

  void OnVerdicts(const std::vector<Verdict>& verdicts, Slot slot);
  void OnFence();
  void OnSkip();

 private:
  struct Pending {
    Submission submission;
    size_t bytes = 0;
    // In this epoch. If so, only the log can tell whether it commits.
    bool sent = false;
    Instant submitted_at;
    // Of its last sending.
    Instant sent_at;
    Timestamp sent_ts;
    Duration earlier_to_judge{};
    // Whether it takes room in the window, and teaches it.
    bool in_window = false;
    size_t bytes_ahead = 0;
  };
  using PendingMap = std::map<uint64_t, Pending>;
  // A commit that has been answered, and still takes room in the window.
  struct Decided {
    Slot slot;
    Instant at;
    size_t bytes = 0;
    WriteWindow::Trip trip;
  };

  // It has passed if the command may have waited through a long freeze (F10).
  Instant Deadline(const Pending& pending) const;
  void Number(Pending pending);
  // Whether the leader will set the next commit aside: to look up its keys, or behind one of its
  // connection's that needs that. Their waits are no queue, and must hold up nobody else (W3).
  bool WillBeParked(const Proposal& next);
  // Sends the commands from this sequence on, and then the held commits that the window has room
  // for.
  void SendFrom(uint64_t sequence);
  bool HasRoom(Instant now) const;
  // Frees the room of the decided commits that wait for no push, and fills it.
  void MakeRoom(Duration probe_delay);
  // Whether it would probably miss its deadline. It is then passed over, but only for one that
  // would not: with nothing sent, no verdict could correct the estimate.
  bool IsLate(const Pending& held, Instant now) const;
  // Lets a held commit go: through the window if it fits, or else on the leader's share.
  void Admit(Pending held, bool fits, Instant now);
  void FillWindow();
  void Refuse(const Pending& held, Error error);
  Error TooLate(const Pending& unsent) const;
  PendingMap::iterator Answer(PendingMap::iterator pending, Result<Receipt> answer);
  void Expire(std::deque<Pending>& unsent, Instant due_by);
  Task<> ExpireLoop();
  Task<> PaceLoop();

  const ViewCell& views_;
  const Freezes& freezes_;
  size_t limit_bytes_;
  int64_t most_share_;
  uint64_t origin_;
  uint64_t last_sequence_ = 0;
  std::deque<Pending> held_;  // They have no sequence yet.
  // They would reach the leader too late, and only take the place of others. They wait to expire.
  std::deque<Pending> passed_over_;
  size_t held_bytes_ = 0;         // Of both.
  Instant missed_at_ = kLongAgo;  // When a commit last ran out of time.
  PendingMap pending_;
  size_t pending_bytes_ = 0;
  WriteWindow window_;
  size_t window_used_ = 0;
  std::deque<Decided> decided_;
  Slot pushed_;
  bool leader_backed_up_ = false;
  // By session, the sequence of its newest undecided commit that needs a lookup.
  absl::flat_hash_map<uint64_t, uint64_t> lookups_;
  LinkWindow link_window_;
  Channel channel_;
  Route route_ = Route::kLocal;
  Instant connected_at_;
  Duration push_delay_{};
  int64_t share_ = 0;  // Negative after a commit that was larger than what was left.
  Signal submitted_;
  Signal paced_;
  TaskScope tasks_;
};

}  // namespace varve
