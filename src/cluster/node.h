#pragma once

#include <memory>
#include <vector>

#include "base/executor.h"
#include "base/transport.h"
#include "cluster/member.h"
#include "layers/view.h"
#include "leader/tuning.h"
#include "table/storage.h"

namespace varve {

// All that a node touches outside itself. In the simulator the executors may be one and the same.
struct NodeEnvironment {
  Storage storage;
  Transport* transport = nullptr;
  // Runs the log, replication and elections, and owns the transport.
  Executor* protocol = nullptr;
  // Runs pickups, packs blobs, and frees pruned generations.
  Executor* background = nullptr;
  // Run the leader's flushes and sweeps, and its compactions.
  Executor* flush = nullptr;
  Executor* compaction = nullptr;
};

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
  // newest checkpoint cannot be loaded.
  Task<Status> Start();
  // On the protocol executor. Stops standing for election, and if this node leads, hands over and
  // waits a bounded time for the successor. The node goes on serving as a follower.
  Task<> Retire();
  // On the protocol executor. Cancels all work and closes all links.
  void Stop();

  // Any thread may call these.
  const Member& self() const;
  ViewPtr view() const;
  // The live nodes, as the leader last told them, itself included.
  std::vector<Member> members() const;
  // Pickups since the node started.
  uint64_t checkpoints_adopted() const;
};

}  // namespace varve
