#pragma once

#include <optional>

#include "base/async.h"
#include "cluster/context/context.h"
#include "cluster/following/candidate.h"
#include "cluster/following/complainer.h"
#include "cluster/following/upstream.h"

namespace varve {

// Keeps the replica current: from the leader's pushes while they come, and otherwise from the
// store. At the end of the log, it lets the node stand for election.
class Follower : public Role {
 public:
  explicit Follower(NodeContext& node);

  // Runs until this node's own start is the last record applied.
  Task<> Run();

  void OnLogMoved() override;
  void OnLayersChanged() override { wake_.Notify(); }
  Stance OnGreeting(const Greeting& greeting) override;

 private:
  // When the store should next be read, unless a push comes first.
  Instant PollTime() const;
  // Reads on in the store, and says whether it reached the tail.
  Task<Result<bool>> ReadStore();
  // Dials a new leader, and notes whose turn it is.
  void NoteLeadership();
  void NoteEndOfLog();
  // The last leader to log its store's place had it elsewhere, and no takeover has followed.
  bool MayBeOnACopy() const;
  // Stops the node if its leader has turned out to use another store (O5).
  void RefuseOtherStore();
  void Report(const Error& error);
  Task<> KeepUpWithRoots();
  void WatchLeader();
  Task<> WatchReplies();
  Duration request_time() const { return look_time_ / kRequestsInALook; }

  NodeContext& node_;
  Tailer& tailer_;
  Candidate candidate_;
  Complainer complainer_;
  std::optional<Upstream> upstream_;
  bool log_moved_ = false;
  Instant polled_at_ = kLongAgo;
  // How long it last took to find that the log had ended.
  Duration look_time_{};
  Instant reported_at_ = kLongAgo;
  Signal wake_;
  TaskScope tasks_;
};

}  // namespace varve
