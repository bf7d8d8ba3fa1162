#pragma once

#include <functional>
#include <list>
#include <map>
#include <string>

#include "base/async.h"
#include "base/hooks.h"
#include "sim/world/process.h"

namespace varve::sim {

class Pause;

// Counts marked branches and serves pause points, for as long as it lives.
class SimHooks : public Hooks {
 public:
  using BranchCounts = std::map<std::string, uint64_t, std::less<>>;
  using StallWatcher = std::function<void(Process&, std::string_view point, Duration stall)>;

  explicit SimHooks(World& world) : world_(world) { installed = this; }
  ~SimHooks() override { installed = nullptr; }

  Future<Done> Pause(std::string_view point) override;
  void Reached(std::string_view name) override;

  const BranchCounts& branches() const { return branches_; }
  // `stall` says how long to hold each task that no Pause object parks.
  void SetStalls(std::function<Duration(Process&)> stall) { stall_ = std::move(stall); }
  // `watcher` is told of each task that is so held.
  void WatchStalls(StallWatcher watcher) { watcher_ = std::move(watcher); }
  // `watcher` is told of each marked branch, as the current process takes it.
  void WatchBranches(std::function<void(std::string_view)> watcher) {
    branch_watcher_ = std::move(watcher);
  }

 private:
  friend class sim::Pause;

  World& world_;
  std::list<sim::Pause*> pauses_;
  std::function<Duration(Process&)> stall_;
  StallWatcher watcher_;
  std::function<void(std::string_view)> branch_watcher_;
  BranchCounts branches_;
};

// Parks the first `limit` tasks that reach a pause point, on the named node or on any. Declare it
// after the cluster.
class Pause {
 public:
  explicit Pause(std::string point, std::string node = "", size_t limit = 1);
  Pause(const Pause&) = delete;
  Pause& operator=(const Pause&) = delete;
  ~Pause() { Release(); }

  size_t parked() const { return parked_; }
  // Runs the world until a task is parked, and returns its node's name.
  std::string WaitUntilReached();
  // Lets the parked tasks go on, and parks no more.
  void Release();

 private:
  friend class SimHooks;

  SimHooks& hooks_ = dynamic_cast<SimHooks&>(*Hooks::installed);
  std::string point_;
  std::string node_;
  size_t limit_;
  size_t parked_ = 0;
  std::string last_node_;
  Signal released_;
};

}  // namespace varve::sim
