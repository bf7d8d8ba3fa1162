#pragma once

#include <spdlog/spdlog.h>

#include "base/async.h"
#include "store/store.h"

namespace varve {

// Awaits `attempt()`, and does so again for as long as it fails because the store is down.
template <typename T, typename Attempt>
Task<Result<T>> OutwaitOutage(const Store& store, Attempt attempt) {
  constexpr Duration kReportInterval = 10s;
  const Instant began = Now();
  Instant reported_at = kLongAgo;
  for (Backoff backoff(50ms, 250ms);; co_await backoff.Wait()) {
    Result<T> result = co_await attempt();
    if (!result.Is(ErrorCode::kUnavailable) || !store.outage()) {
      if (reported_at != kLongAgo) {
        spdlog::info("the store answered after {:.1f} s", (Now() - began) / 1.0s);
      }
      co_return result;
    }
    if (Now() < reported_at + kReportInterval) continue;
    reported_at = Now();
    spdlog::warn("waiting for the store: {}", result.error().message);
  }
}

}  // namespace varve
