#pragma once

#include <functional>
#include <map>
#include <vector>

#include "base/async.h"
#include "cluster/forwarding/write_gate.h"
#include "cluster/messages/messages.h"
#include "cluster/replica/freezes.h"
#include "layers/view_cell.h"

namespace varve {

Error NoLeaderInTime();

// Carries this node's commands to the leader, which may be this node, and learns their verdicts
// from the log. No command is applied twice (W4): each has a sequence number, by which a leader
// ignores repeats, and goes to a new epoch only once that one's start is confirmed.
// The gate decides when a command may go.
class Forwarder {
 public:
  using Channel = std::function<void(Forward)>;

  Forwarder(const ViewCell& views, const Freezes& freezes, const Tuning& tuning);

  WriteGate& gate() { return gate_; }

  void Submit(std::vector<Submission> submissions);

  // Sends the undecided commands, and from now on new ones. The channel keeps order, and leads to
  // the newest View's epoch.
  void Connect(Channel channel, WriteGate::Route route);
  void Disconnect() { channel_ = nullptr; }

  // The record at `slot` has been applied.
  void OnVerdicts(const std::vector<Verdict>& verdicts, Slot slot);
  // An epoch has ended, so a command that has no verdict yet was not applied in it.
  void OnNewEpoch();
  // This node has jumped over part of the log, which may have held the verdicts of sent commands.
  void OnSkip();

 private:
  struct Pending {
    WriteGate::Entry entry;
    // In this epoch. If so, only the log can tell whether it commits.
    bool sent = false;
  };
  using PendingMap = std::map<uint64_t, Pending>;  // By sequence.

  void Number(WriteGate::Entry entry);
  // Sends the commands from this sequence on, and then those that the gate lets pass.
  void SendFrom(uint64_t sequence);
  void SendNew() { SendFrom(last_sequence_ + 1); }
  PendingMap::iterator Answer(PendingMap::iterator pending, Result<Receipt> answer);
  Error TooLate(const WriteGate::Entry& unsent) const;
  Task<> ExpireLoop();

  const ViewCell& views_;
  const Freezes& freezes_;
  size_t message_bytes_;
  uint64_t origin_;  // Tells this process's commands from all others in the log.
  uint64_t last_sequence_ = 0;
  PendingMap pending_;
  Channel channel_;
  std::optional<uint64_t> withheld_from_;  // A sequence, while the log has stalled.
  Instant connected_at_;
  bool served_since_connected_ = false;
  uint64_t connections_ = 0;
  Signal submitted_;
  WriteGate gate_;
  TaskScope tasks_;
};

}  // namespace varve
