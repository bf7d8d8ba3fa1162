#pragma once

#include "base/async.h"
#include "base/limits.h"

namespace varve::resp {

// Notices that its executor has not run for kLongPause, as when the process was stopped (W6).
class PauseWatch {
 public:
  explicit PauseWatch(Callback on_pause) : on_pause_(std::move(on_pause)) { tasks_.Spawn(Tick()); }

  // Calls `on_pause`, and returns true, if a long pause has ended that was not yet noticed. Other
  // work may run before the next tick, so whatever must not act on stale input calls this first.
  bool Check() {
    const Instant now = Now();
    const bool paused = now - std::exchange(last_awake_, now) > kLongPause;
    if (paused) on_pause_();
    return paused;
  }

 private:
  static constexpr Duration kTick = 250ms;

  Task<> Tick() {
    for (;;) {
      co_await Sleep(kTick);
      Check();
    }
  }

  Callback on_pause_;
  Instant last_awake_ = Now();
  TaskScope tasks_;
};

}  // namespace varve::resp
