#pragma once

#include <deque>

#include "base/future.h"
#include "base/result.h"
#include "net/event_loop.h"

namespace varve {

// Turns SIGINT, SIGTERM and SIGHUP into events on the current loop. Create it before any other
// thread, so that they all inherit the mask that it sets.
class StopSignals final : private Pollable {
 public:
  // A process that SIGHUP does not stop can ask to hear it even under `nohup`.
  explicit StopSignals(bool hears_ignored_hang_up = false);

  // The number of the next signal that no earlier call has claimed.
  Future<int> Next();

  // Whether a signal that the process does not ignore has come, even if the loop is yet to see it.
  bool Arrived() const;

 private:
  void OnReady(uint32_t events) override;

  std::deque<Promise<int>> claims_;
  bool taken_ = false;  // The loop has seen such a signal.
};

// Whether the process was started with that signal ignored, as by `nohup`.
bool IsIgnored(int signal);

// Gives the stop signals their usual effect back, on this thread.
void UnblockStopSignals();

// The outcome of `task`, unless a stop signal cancels it first. `task` starts all other threads.
Task<Status> UntilStopped(Task<Status> task, Status if_stopped);

}  // namespace varve
