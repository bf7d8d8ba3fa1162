#pragma once

#include <algorithm>
#include <functional>

#include <spdlog/spdlog.h>

#include "base/async.h"
#include "catalog/identity.h"
#include "catalog/roots.h"
#include "net/event_loop.h"
#include "store/absence.h"
#include "store/drives.h"
#include "store/store.h"
#include "store/top_names.h"

namespace varve {

// A cluster has no root until the command that makes it has finished, which for `init` is soon.
// Fails with kNotFound if none comes.
inline Task<Status> AwaitFirstRoot(Store& store) {
  for (const Instant deadline = Now() + 3s;; co_await Sleep(100ms)) {
    CO_ASSIGN_OR_RETURN(const auto roots, co_await store.List(std::string(kRootPrefix), "", {}));
    if (!roots.empty()) co_return kOk;
    if (Now() < deadline) continue;
    co_return MakeError(
        ErrorCode::kNotFound,
        "the store has no root: `varve restore`, `clone` or `init` is still running "
        "or did not finish, or the store has lost its roots");
  }
}

// For a store that is neither empty nor a cluster's: whether all that it holds could be a
// cluster's. A service should then try again, and not take it for the wrong store.
inline Task<bool> IsHalfMadeOrEmptied(Store& store) {
  const auto objects = co_await store.List("", "", Lane::kLog);
  const auto is_a_clusters = [](const ObjectInfo& object) {
    return std::ranges::any_of(kTopNames, std::bind_front(IsAtOrUnder, object.name));
  };
  co_return objects.ok() && std::ranges::all_of(*objects, is_a_clusters);
}

// MinIO can say for this long that a bucket is missing, when it has lost drives.
inline constexpr Duration kFalseMissLength = 3s;

// For a command that was told that its bucket is missing: kInvalid if it is, and otherwise `error`.
inline Task<Error> BlameBucket(Store& store, Error error) {
  const Error mistake{ErrorCode::kInvalid, error.message};
  if (AbsenceIn(store) == Absence::kProved) co_return mistake;
  for (const Instant deadline = Now() + kFalseMissLength; Now() < deadline;) {
    co_await Sleep(250ms);
    std::ignore = co_await store.Get(std::string(kIdentityName), {});
    if (store.TakeRefusal() == Refusal::kBucket) continue;
    co_return MakeError(error.code,
                        "the bucket went missing for a moment, as when MinIO's drives come and go, "
                        "so try again ({})",
                        error.message);
  }
  co_return UnlessDrivesExplain(mistake, co_await store.CheckWhole());
}

// Makes it the user's mistake if a command has failed because the store refuses its settings.
template <typename T>
Result<T> BlameSettings(Store& store, Result<T> result) {
  if (!result.Is(ErrorCode::kUnavailable)) return result;
  const Refusal refusal = store.TakeRefusal();
  if (refusal == Refusal::kNone) return result;
  if (refusal == Refusal::kBucket) return RunTask(BlameBucket(store, result.error()));
  return Error{ErrorCode::kInvalid, result.error().message};
}

// Awaits `attempt()`, and does so again for as long as it fails after a lapse of the store, or
// with an error for which `may_pass` holds.
template <typename T, typename Attempt>
Task<Result<T>> OutwaitOutage(Store& store, Attempt attempt,
                              std::function<bool(const Error&)> may_pass = {}) {
  constexpr Duration kReportInterval = 10s;
  const Instant began = Now();
  Instant reported_at = kLongAgo;
  for (Backoff backoff(50ms, 250ms);; co_await backoff.Wait()) {
    std::ignore = store.TakeRefusal();
    const uint64_t lapses = store.lapses();
    Result<T> result = co_await attempt();
    const bool is_down = result.Is(ErrorCode::kUnavailable) && store.lapses() != lapses;
    if (!is_down && (result.ok() || !may_pass || !may_pass(result.error()))) {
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

// The same for a store that is known to hold this node's cluster. If it can miss an object that it
// has, it is waited for until it refuses the node's key or region (O6).
template <typename T, typename Attempt>
Task<Result<T>> OutwaitMisses(Store& store, Attempt attempt) {
  return OutwaitOutage<T>(store, std::move(attempt), [&store](const Error& error) {
    return (error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kNotFound) &&
           AbsenceIn(store) == Absence::kReported && store.TakeRefusal() <= Refusal::kBucket;
  });
}

}  // namespace varve
