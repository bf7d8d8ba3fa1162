#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/executor.h"
#include "sim/world/world.h"

namespace varve::sim {

// One run of a program on a simulated machine: its clocks and its threads.
class Process {
 public:
  Process(World& world, std::string name, ClockError error);
  ~Process();

  World& world() const { return world_; }
  const std::string& name() const { return name_; }

  // The first thread.
  Executor& executor() const;
  // Threads interleave at random.
  Executor& AddExecutor();
  // As with a Ride, the first thread now works just before and after each turn of `carrier`, and is
  // otherwise late by up to a pause of the pacer. Null ends that.
  void RideOn(const Executor* carrier) { carrier_ = carrier == &executor() ? nullptr : carrier; }

  // Like SIGSTOP and SIGCONT. The clocks go on.
  void Pause();
  // Like suspending a virtual machine: the monotonic clock stands still too, until Resume.
  void PauseWithClock();
  void Resume();
  bool paused() const { return paused_; }
  // When it last ran on after a pause of over kLongPause by its own clock.
  Instant long_pause_ended_at() const { return long_pause_ended_at_; }

  // Stops every executor for good. The process must not call this itself.
  void Crash();
  bool alive() const { return alive_; }

  Instant Now() const;
  // No earlier than the true time at which Now() reaches `when`.
  WorldTime TrueTimeOf(Instant when) const;
  Timestamp WallTime() const;
  void StepWallClock(Duration step) { error_.wall_offset += step; }

  // The process that is running the caller, which must be on a simulated executor.
  static Process& Current();

 private:
  class Thread;

  World& world_;
  std::string name_;
  ClockError error_;
  Instant origin_;
  std::optional<Instant> stopped_at_;  // While the monotonic clock stands still.
  Instant paused_at_;
  Instant long_pause_ended_at_ = kLongAgo;
  const Executor* carrier_ = nullptr;
  bool paused_ = false;
  bool alive_ = true;
  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace varve::sim
