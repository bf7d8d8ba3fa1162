#pragma once

#include <memory>

#include "base/async.h"
#include "sim/world/process.h"
#include "sim/world/sim_store.h"
#include "sim/world/world.h"

namespace varve::sim {

// For unit tests: one process and a store, in simulated time. The process's executor is current
// while the sandbox lives.
//
//   Sandbox box;
//   ASSERT_TRUE(box.Run(box.store().Create("a", bytes, Lane::kLog)).ok());
//   const SimStore::Trap trap(box.objects(), {.op = StoreOp::kGet}, Fate::kFail);
//   EXPECT_TRUE(box.Run(LoadManifest(storage, ref)).Is(ErrorCode::kUnavailable));
class Sandbox {
 public:
  explicit Sandbox(uint64_t seed = 1) : world_(seed) {}
  ~Sandbox() { Stop(); }

  World& world() { return world_; }
  Process& process() { return process_; }
  Executor& executor() { return process_.executor(); }
  // The store as the code under test sees it.
  Store& store() { return *store_; }
  // The same store, to inspect, damage or slow.
  SimStore& objects() { return objects_; }

  // These run the world until the result is there. They abort if a simulated day does not do.
  template <typename T>
  T Run(Future<T> future) {
    INVARIANT(world_.RunUntil([&] { return future.ready(); }, 24h), "the task finishes");
    return future.Take();
  }
  template <typename T>
  T Run(Task<T> task) {
    TaskScope scope;
    return Run(Start(scope, std::move(task)));
  }
  void Run(Task<> task) {
    TaskScope scope;
    scope.Spawn(std::move(task));
    INVARIANT(world_.RunUntil([&] { return scope.empty(); }, 24h), "the task finishes");
  }

  void RunFor(Duration duration) { world_.RunFor(duration); }

  // Cancels all work. Call it before destroying anything that an unfinished task still uses.
  void Stop() { process_.Crash(); }

 private:
  World world_;
  Process& process_ = world_.AddProcess("test");
  SimStore objects_{world_};
  std::unique_ptr<Store> store_ = objects_.Connect(process_);
  Executor::Enter enter_{process_.executor()};
};

}  // namespace varve::sim
