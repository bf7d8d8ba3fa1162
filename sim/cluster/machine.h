#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/read_budget.h"
#include "cluster/node.h"
#include "session/gateway.h"
#include "sim/cluster/deployment.h"
#include "sim/world/seat_drive.h"
#include "sim/world/sim_disk.h"

namespace varve::sim {

// A simulated host that runs a production node, one process after another. Its name is also its
// address, and the name of its processes in the store and the network.
class Machine {
 public:
  Machine(Deployment& deployment, std::string name, NodeOptions options);
  ~Machine();

  const std::string& name() const { return name_; }
  // Changes take effect at the next Start.
  NodeOptions& options() { return options_; }

  // Starts a process with an empty cache. If the node fails to start, it is started again.
  void Start();
  // Like kill -9. Does nothing if no process is running.
  void Kill();
  // Like SIGTERM: the node retires, and then the process ends.
  void Terminate();
  void StepWallClock(Duration step);
  // The next process will not know that the earlier ones ran here.
  void LoseLedger() { ledger_.clear(); }
  // The next process finds an image of that machine's ledger, or this one's own after a reboot.
  void BootFromDiskOf(const Machine& owner);

  bool running() const { return run_ != nullptr; }
  // Whether the node has started, and so takes connections.
  bool serving() const;
  // The newest process, even if it has ended.
  Process& process() const { return *process_; }
  SimDisk& disk() const;
  SeatDrive& seat_drive() { return seat_drive_; }
  // These need serving().
  Node& node() const;
  ViewPtr view() const { return node().view(); }

  // The last record that it has applied, if it watches the store.
  LogPosition applied() const;

  // Runs a task on the serving thread, until it ends or the process does. Needs serving().
  void Serve(absl::AnyInvocable<Task<>(Gateway&, ReadBudget&)> connection);

 private:
  struct Run;

  Task<> Boot(Run& run);
  Task<> RetireAndExit(Run& run);
  // For a process that ends itself.
  void ExitSoon(bool start_again);

  Deployment& deployment_;
  std::string name_;
  NodeOptions options_;
  Process* process_ = nullptr;
  std::map<ProcessId, Ended> ledger_;
  SeatDrive seat_drive_{deployment_.world(), "seat of " + name_};
  std::shared_ptr<Run> run_;
};

}  // namespace varve::sim
