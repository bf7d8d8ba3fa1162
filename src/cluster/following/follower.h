#pragma once

#include <optional>

#include "base/async.h"
#include "cluster/context/context.h"
#include "cluster/following/salvage.h"
#include "cluster/following/upstream.h"

namespace varve {

// Keeps the replica current: from the leader's pushes while they come, and otherwise from the
// store. When the log has stood still for longer than a lease, it stands for election.
class Follower : public Role {
 public:
  explicit Follower(NodeContext& node);

  // Runs until this node's own fence is the last record applied.
  Task<> Run();

  void OnLogMoved() override;
  void OnLayersChanged() override { wake_.Notify(); }

 private:
  // When the store should next be read, unless a push comes first.
  Instant PollTime() const;
  // Reads on in the store, and says whether it reached the tail.
  Task<Result<bool>> ReadStore();
  // Dials a new leader, and notes whose turn it is.
  void NoteLeadership();
  // Stops the node if its leader has turned out to use another store (O5).
  void RefuseOtherStore();
  void Report(const Error& error);
  Task<> KeepUpWithRoots();
  // Complains and withdraws, as replies stop and come again (F5).
  Task<> WatchReplies();
  // Whether the leader has written since its last reply, and lately. A dead one needs no complaint.
  bool LeaderWritesUnheard() const;
  void ComplainIfUnheard();
  // How long the store takes over a create of this node's.
  Task<Duration> RequestTime() const;
  Task<> SendComplaint();
  void WithdrawIfHeard();

  Instant ElectionTime() const;
  // How long this node leaves the election to the successor that a handover has named.
  Duration TimeForSuccessor() const;
  Duration TimeToAct() const;
  // Stands for election or confirms the end of the log, if the time has come.
  Task<Status> ActAtTail();
  // Whether this node, which will not fence the log, should confirm its end by itself (L11).
  bool IsLeftWithUnconfirmed() const;
  Task<Status> ConfirmEnd();
  Task<Status> Campaign();
  Task<Status> SendFence();
  Task<> MakeRoom();
  // Whether it has read its own fence, but the store has yet to answer that create.
  bool fence_unanswered() const;
  bool elected() const;

  NodeContext& node_;
  Tailer& tailer_;
  Salvage salvage_;
  std::optional<Upstream> upstream_;
  bool log_moved_ = false;
  Instant polled_at_ = kLongAgo;
  // How long it last took to find that the log had ended.
  Duration look_time_{};
  Instant complained_at_ = kLongAgo;
  // True at first, since this node may have complained before it restarted.
  bool may_have_complaints_ = true;
  Instant reported_at_ = kLongAgo;
  // Spreads the candidates out, so that few race for one slot.
  Duration stagger_{};
  // The fence that this node has tried to create, which must be sent again unchanged (L2).
  std::optional<Record> fence_;
  Signal wake_;
  TaskScope tasks_;
};

}  // namespace varve
