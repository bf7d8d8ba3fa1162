#pragma once

#include "cache/cache.h"
#include "flow/tuning.h"
#include "layers/cluster_state.h"
#include "sim/cluster/sim_hooks.h"
#include "sim/world/sim_network.h"
#include "sim/world/sim_store.h"
#include "table/storage.h"

namespace varve::sim {

// What a node is started with.
struct NodeOptions {
  Tuning tuning;
  StorageTuning storage;
  CopyTuning copies;
  size_t cache_bytes = 16 * kMiB;
  // With a disk, the node shares its cache.
  uint64_t disk_bytes = 0;
  uint64_t disk_unit_bytes = 16 * kKiB;
  bool may_lead = true;
  std::string zone;
  bool has_ledger = true;     // As with --cache-dir.
  bool has_seat_log = false;  // As with --log-dir.
  // Otherwise all of the node's executors are one and the same.
  bool separate_threads = true;
  ClockError clock;
  // Whether it can read a clock that runs on while it is frozen.
  bool host_clock = false;
  // As --trust-clock. Stories can then count on leases. Drawn plans turn it off.
  bool trust_clock = true;
  bool trust_host_clock = true;
  // Whether it checks each second that the store has its id and its records, as a real process
  // does. No simulated store loses either, so a node that thinks so fails the run.
  bool watches_store = false;
  // What its connections share, of which reads get a quarter.
  size_t buffer_bytes = SIZE_MAX;
  // A real process exits at a format that it cannot read. Unless this is set, that fails the run.
  bool may_meet_newer_format = false;
  // It also exits if it has applied writes that a takeover gave up. With this it starts again.
  bool may_meet_lost_tail = false;
};

// A store whose clients can each be given a go-between.
class TappedStore : public SimStore {
 public:
  // Whose requests a connection carries: the node's, or those of its watch on the store.
  enum class User : uint8_t { kNode, kWatch };
  using Tap = std::function<std::unique_ptr<Store>(const Process&, User, std::unique_ptr<Store>)>;
  using SimStore::SimStore;

  // For the clients that connect from now on.
  void SetTap(Tap tap) { tap_ = std::move(tap); }
  std::unique_ptr<Store> Connect(Process& client, User user = User::kNode) {
    return tap_ ? tap_(client, user, SimStore::Connect(client)) : SimStore::Connect(client);
  }

 private:
  Tap tap_;
};

// All that a cluster's machines share: a world, a network, and a store on which `init` has run.
// Only one may exist at a time. Logs are off unless SPDLOG_LEVEL is set, and show simulated time.
class Deployment {
 public:
  Deployment(uint64_t seed, Settings settings, bool like_minio = false);
  ~Deployment();

  World& world() { return world_; }
  TappedStore& store() { return store_; }
  SimNetwork& network() { return network_; }
  SimHooks& hooks() { return hooks_; }
  ClusterId cluster_id() const { return cluster_id_; }
  // Where clients run. It suffers no fault, keeps true time, and is current outside events.
  Process& outside() { return outside_; }

 private:
  World world_;
  SimHooks hooks_{world_};
  TappedStore store_{world_};
  SimNetwork network_{world_};
  ClusterId cluster_id_{world_.Stream("cluster's id").Next()};
  Process& outside_ = world_.AddProcess("outside");
  Executor::Enter enter_{outside_.executor()};
};

}  // namespace varve::sim
