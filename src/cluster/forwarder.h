#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/async.h"
#include "cluster/messages.h"
#include "layers/view_cell.h"

namespace varve {

// A client's command, handed from a serving thread to the protocol thread.
struct Submission {
  Proposal proposal;
  Instant deadline;
  Promise<Result<Receipt>> answer;
};

// Carries this node's commands to the leader, which may be this node, and learns their verdicts
// from the log (W4). It sends a command to a new epoch only after the fence that ended the old one.
class Forwarder {
 public:
  using Channel = std::function<void(Forward)>;

  Forwarder(const ViewCell& views, size_t limit_bytes);

  void Submit(std::vector<Submission> submissions);

  // Sends every undecided command, and from now on each new one. The channel keeps order, and leads
  // to the newest View's epoch.
  void Connect(Channel channel);
  void Disconnect() { channel_ = nullptr; }

  void OnVerdicts(const std::vector<Verdict>& verdicts);
  void OnFence();
  void OnSkip();

 private:
  struct Pending {
    Submission submission;
    size_t bytes = 0;
    // In this epoch. If so, only the log can tell whether it commits.
    bool sent = false;
  };
  using PendingMap = std::map<uint64_t, Pending>;

  void Send(PendingMap::iterator first);
  PendingMap::iterator Answer(PendingMap::iterator pending, Result<Receipt> answer);
  Task<> ExpireLoop();

  const ViewCell& views_;
  size_t limit_bytes_;
  uint64_t origin_;
  uint64_t last_sequence_ = 0;
  PendingMap pending_;
  size_t bytes_ = 0;
  Channel channel_;
  Signal submitted_;
  TaskScope tasks_;
};

}  // namespace varve
