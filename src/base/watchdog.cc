#include "base/watchdog.h"

namespace varve {

// It sleeps a tick before it looks for work, so tasks that never wait seldom have to wake it.
Task<> Watchdog::Patrol() {
  for (;;) {
    idle_ = watches_.empty();
    if (idle_) co_await added_.Wait();
    co_await SleepUntil(ExpireOverdue());
  }
}

// A caller that goes on may add watches, and cancel others.
Instant Watchdog::ExpireOverdue() {
  const Instant now = Now();
  Instant next = now + kTick;
  Watches overdue;
  watches_.remove_and_dispose_if(
      [&](const Watch& watch) {
        const Instant deadline = watch.deadline();
        if (deadline > now) next = std::min(next, deadline);
        return deadline <= now;
      },
      [&](Watch* watch) { overdue.push_back(*watch); });
  while (!overdue.empty()) overdue.front().Expire();
  return next;
}

}  // namespace varve
