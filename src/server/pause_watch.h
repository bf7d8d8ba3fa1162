#pragma once

#include "base/async.h"
#include "base/limits.h"
#include "cluster/replica/freezes.h"

namespace varve::resp {

// A client that only has no more to send closes its half at once. One that closes after this long
// with no traffic has run out of patience.
inline constexpr Duration kLeastPatience = 100ms;

// Notices that its executor has not run for kLongPause, as when the process was stopped or
// the machine frozen (W6).
class PauseWatch {
 public:
  PauseWatch(const Freezes& freezes, Callback on_pause)
      : freezes_(freezes), on_pause_(std::move(on_pause)) {
    tasks_.Spawn(Tick());
  }

  // Calls `on_pause`, and returns true, if a long pause has ended that was not yet noticed. Other
  // work may run before the next tick, so whatever must not act on stale input calls this first.
  bool Check() {
    const Instant now = Now();
    const Instant thawed_at = freezes_.long_noticed_at();
    const bool paused = now - last_awake_ > kLongPause || thawed_at != thawed_at_;
    if (now - last_awake_ > kTick + kLeastPatience) resumed_at_ = now;
    last_awake_ = now;
    thawed_at_ = thawed_at;
    if (paused) on_pause_();
    return paused;
  }

  // Whether a pause that put off a tick, however short, has only just ended.
  bool JustResumed() {
    Check();
    return Now() < resumed_at_ + kLeastPatience;
  }

 private:
  static constexpr Duration kTick = 250ms;

  Task<> Tick() {
    for (;;) {
      co_await Sleep(kTick);
      Check();
    }
  }

  const Freezes& freezes_;
  Callback on_pause_;
  Instant last_awake_ = Now();
  Instant resumed_at_ = kLongAgo;
  Instant thawed_at_ = freezes_.long_noticed_at();
  TaskScope tasks_;
};

}  // namespace varve::resp
