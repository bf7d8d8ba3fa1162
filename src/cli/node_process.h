#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "catalog/identity.h"
#include "cli/hidden_store.h"
#include "cli/node_ports.h"
#include "cli/serve_options.h"
#include "cli/store_reach.h"
#include "cluster/node.h"
#include "custody/confirmed_note.h"
#include "custody/owned_store.h"
#include "net/event_loop.h"
#include "net/ride.h"
#include "net/tcp_transport.h"
#include "server/server.h"
#include "table/read_ahead_pool.h"

namespace varve {

// A node with its real threads, store, cache and sockets. Use it from the main thread's loop.
class NodeProcess {
 public:
  NodeProcess(ServeOptions options, Secrets& secrets);

  // Succeeds once clients are served, however long the store is down. It may be cancelled.
  Task<Status> Start(NodePorts ports);
  // For after Start. Fails once the store is no longer fit for use. It may be cancelled.
  Task<Status> KeepTryingStore();
  // Says why, once the node has found that it must not go on with its store. Call once.
  Future<Error> Failure() const { return failure_.future(); }
  // Hands over leadership, answers what clients have sent, and closes their connections.
  Task<> Drain();
  // Ends all threads. Await it before destroying the process, however far Start got.
  Task<> Stop();

  // Fails, saying why, if the thread that runs the protocol is stuck.
  Task<Status> CheckLive();
  // Fails, saying why, unless the node can serve LATEST and is not draining.
  Status CheckReady() const;
  // Fails also while the node leads.
  Status CheckReadyFollower() const;

  // Both are empty until Start succeeds.
  std::vector<InfoField> Info() const;
  // Null until it serves.
  const RequestStats* request_stats() const { return server_ ? &server_->stats() : nullptr; }
  // With those that have left lately, so that a node that died does not just vanish.
  std::vector<Member> Members() const;

 private:
  // Turns the store's failure into kNotFound if the node should ask again, and into kInvalid, which
  // a service does not try again, if the store refuses settings that have never worked.
  Task<Error> JudgeRefusal(Error error, bool has_worked, HiddenStoreGuard& guard);
  Task<Result<Identity>> CheckStore(HiddenStoreGuard& guard);
  void OpenTransport(const Identity& identity, std::unique_ptr<Listener> listener);
  Task<Status> OpenSeat(ClusterId cluster);
  Task<Status> CheckNote();
  Task<> KeepNote(bool checked);
  void WatchWrites(ClusterId cluster);

  const ServeOptions options_;
  Secrets& secrets_;
  const std::string environment_stamp_;
  SpareTime spare_time_{{}};
  EventLoop protocol_;
  EventLoop proofs_{Pacer::kPeers};
  EventLoop sharing_{Pacer::kSharing};  // Runs the links of the shared cache.
  EventLoop background_;
  EventLoop flush_;
  EventLoop compaction_;
  std::deque<EventLoop> compressors_;
  std::deque<EventLoop> serving_;
  Ride ride_;  // Of a follower's protocol, on a serving thread.
  std::unique_ptr<Store> store_;
  std::optional<OwnedStore> owned_store_;
  StoreReach reach_;
  std::unique_ptr<TcpTransport> transport_;
  std::unique_ptr<Cache> cache_;
  std::unique_ptr<ReadAheadPool> read_ahead_;
  std::optional<ConfirmedNote> note_;
  std::unique_ptr<Ledger> ledger_;
  std::unique_ptr<SeatLog> seat_log_;
  std::unique_ptr<Node> node_;
  std::unique_ptr<Server> server_;
  bool tried_out_ = false;
  mutable bool has_indexes_ = false;  // Those of later checkpoints load as they are picked up.
  bool draining_ = false;
  Promise<Error> failure_;
  TaskScope watches_;
};

}  // namespace varve
