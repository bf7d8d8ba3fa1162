#pragma once

#include <spdlog/spdlog.h>

#include "base/async.h"
#include "store/store.h"

namespace varve {

// Makes it the user's mistake if a command has failed because the store refuses its settings.
template <typename T>
Result<T> BlameSettings(Store& store, Result<T> result) {
  if (result.Is(ErrorCode::kUnavailable) && store.TakeRefusal() != Refusal::kNone) {
    return Error{ErrorCode::kInvalid, result.error().message};
  }
  return result;
}

// Awaits `attempt()`, and does so again for as long as it fails because the store is down.
template <typename T, typename Attempt>
Task<Result<T>> OutwaitOutage(Store& store, Attempt attempt) {
  constexpr Duration kReportInterval = 10s;
  const Instant began = Now();
  Instant reported_at = kLongAgo;
  for (Backoff backoff(50ms, 250ms);; co_await backoff.Wait()) {
    std::ignore = store.TakeRefusal();
    Result<T> result = co_await attempt();
    if (!result.Is(ErrorCode::kUnavailable) || !store.outage()) {
      if (reported_at != kLongAgo) {
        spdlog::info("the store answered after {:.1f} s", (Now() - began) / 1.0s);
      }
      co_return BlameSettings(store, std::move(result));
    }
    if (Now() < reported_at + kReportInterval) continue;
    reported_at = Now();
    spdlog::warn("waiting for the store: {}", result.error().message);
  }
}

}  // namespace varve
