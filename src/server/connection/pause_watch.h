#pragma once

#include <functional>

#include "base/async.h"
#include "base/limits.h"
#include "cluster/replica/freezes.h"
#include "session/late_write_guard.h"

namespace varve::resp {

// Notices that its executor has not run for kLongWait or kLongPause, as when the process was
// stopped or the machine frozen (W6).
class PauseWatch {
 public:
  using Handler = std::function<void(Duration length, bool is_long)>;

  PauseWatch(const Freezes& freezes, Handler on_pause)
      : freezes_(freezes), on_pause_(std::move(on_pause)) {
    tasks_.Spawn(Tick());
  }

  // Calls `on_pause` if a pause has ended that was not yet noticed. Other work may run before the
  // next tick, so whatever must not act on stale input calls this first.
  void Check() {
    const Instant now = Now();
    const Instant thawed_at = freezes_.long_noticed_at();
    const Duration gap = Elapsed(last_awake_, now);
    const bool is_long = gap > kLongPause || thawed_at != thawed_at_;
    if (gap > kTick + kLeastPatience) resumed_at_ = now;
    last_awake_ = now;
    thawed_at_ = thawed_at;
    if (is_long || gap > kLongWait) on_pause_(gap, is_long);
  }

  Instant checked_at() const { return last_awake_; }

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
  Handler on_pause_;
  Instant last_awake_ = Now();
  Instant resumed_at_ = kLongAgo;
  Instant thawed_at_ = freezes_.long_noticed_at();
  TaskScope tasks_;
};

}  // namespace varve::resp
