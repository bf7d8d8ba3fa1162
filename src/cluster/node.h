#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/async.h"
#include "cluster/messages/member.h"
#include "cluster/replica/environment.h"
#include "flow/budget.h"
#include "flow/tuning.h"
#include "layers/view.h"
#include "log/record.h"

namespace varve {

class NodeShared;
struct NodeContext;
struct Submission;

// One member of the cluster. It follows the log, and leads when it wins an election. Clients reach
// it through a Gateway on each serving thread.
//
// To shut down: destroy the sessions and gateways on their threads, call Stop on the protocol
// executor, stop the other executors, and then destroy the node, the cache and the store.
class Node {
 public:
  Node(NodeEnvironment environment, Member self, Tuning tuning = {});
  ~Node();

  // On the protocol executor. Succeeds once the node has a View, which gateways need. Fails if the
  // newest checkpoint cannot be loaded, and may then be called again.
  Task<Status> Start();
  // On the protocol executor. Stops standing for election, and if this node leads, hands over and
  // waits a bounded time for the successor. The node goes on serving as a follower.
  Task<> Retire();
  // On the protocol executor. Cancels all work and closes all links.
  void Stop();

  // On the protocol executor, after Start. Until Stop, awaits `note` ten times a second with the
  // last record applied that is not a start.
  void Inform(std::function<Task<>(LogPosition)> note);

  // On the protocol executor. Asks the leader for a checkpoint, and waits for no answer.
  void AskForCheckpoint();

  // Any thread may call these.
  const Member& self() const;
  const Tuning& tuning() const;
  ViewPtr view() const;
  // The live nodes, as the leader last told them, itself included.
  std::vector<Member> members() const;
  std::vector<Member> recent_members() const;
  // As NodeShared::awaited.
  std::string awaited() const;
  bool reads_await_date() const;
  Freezes& freezes() const;
  Allowance allowance() const;
  // Pickups since the node started.
  uint64_t checkpoints_adopted() const { return view()->pickups; }

 private:
  friend class Gateway;

  Task<> Run();
  Task<> KeepInformed(std::function<Task<>(LogPosition)> note) const;
  Task<> WatchHostClock() const;
  Task<> WatchStarvation() const;
  // On the protocol executor.
  void Submit(std::vector<Submission> submissions);

  std::atomic<uint64_t> job_progress_ = 0;
  std::unique_ptr<NodeShared> shared_;
  std::unique_ptr<NodeContext> context_;  // From Start until Stop.
  TaskScope tasks_;
};

}  // namespace varve
