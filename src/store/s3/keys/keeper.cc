#include "store/s3/keys/keeper.h"

#include <algorithm>

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "store/s3/keys/fetch.h"

namespace varve {
namespace {

Counter renewals("store_key_renewals", "Times a new key for the store replaced the last.");
Counter failures("store_key_failures", "Times the source of the store's key failed to give one.");

constexpr Duration kShortestPause = 1s;
constexpr Duration kRetryPause = 10s;
// So that a machine whose clock is far behind still renews in time.
constexpr Duration kLongestPause = 10min;

Instant SteadyNow() { return std::chrono::steady_clock::now(); }

Error NoOtherKey() { return {ErrorCode::kInvalid, "there is no other key"}; }

}  // namespace

KeyKeeper::KeyKeeper(KeySource source, std::string ca_file)
    : source_(std::move(source)), ca_file_(std::move(ca_file)) {
  if (const auto* fixed = std::get_if<S3Key>(&source_.way)) key_ = std::make_shared<S3Key>(*fixed);
}

KeyKeeper::KeyPtr KeyKeeper::key() const {
  const std::lock_guard lock(mutex_);
  return key_;
}

Future<Status> KeyKeeper::Replace(const KeyPtr& refused) {
  const std::lock_guard lock(mutex_);
  if (key_ != refused) return Future<Status>::Ready(kOk);
  if (std::holds_alternative<S3Key>(source_.way)) return Future<Status>::Ready(NoOtherKey());
  if (!thread_.joinable()) thread_ = std::jthread(std::bind_front(&KeyKeeper::Run, this));
  wanted_.notify_one();
  return waiting_.emplace_back().future();
}

// A source may give the same key until shortly before it expires. Halving comes back in time.
Duration KeyKeeper::PauseAfterFetch(Duration left, bool fetched) {
  if (left <= 0s) return kRetryPause;
  return std::clamp(left / 2, kShortestPause, fetched ? kLongestPause : kRetryPause);
}

void KeyKeeper::Run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const Instant began = SteadyNow();
    const Result<S3Key> fetched = FetchKey(source_, ca_file_, stop);
    if (stop.stop_requested()) return;
    const Instant due = Adopt(fetched);
    std::unique_lock lock(mutex_);
    wanted_.wait_until(lock, stop, began + kShortestPause, [] { return false; });
    wanted_.wait_until(lock, stop, due, [this] { return !waiting_.empty(); });
  }
}

Instant KeyKeeper::Adopt(const Result<S3Key>& fetched) {
  KeyPtr held = key();
  Status outcome = fetched.ok() ? NoOtherKey() : fetched.error();
  if (fetched.ok() && (held == nullptr || *held != *fetched)) {
    renewals.Add(held == nullptr ? 0 : 1);
    held = std::make_shared<S3Key>(*fetched);
    outcome = kOk;
  }
  failures.Add(fetched.ok() ? 0 : 1);
  // With no key at all, each request's own error says why.
  if (!fetched.ok() && held != nullptr && SteadyNow() >= warned_at_ + kRetryPause) {
    warned_at_ = SteadyNow();
    spdlog::warn("{}. The last key stays in use", fetched.error().message);
  }
  {
    const std::lock_guard lock(mutex_);
    key_ = held;
    for (const Promise<Status>& waiter : std::exchange(waiting_, {})) waiter.Set(outcome);
  }
  if (held == nullptr || !held->expires) return Instant::max();
  const Timestamp now{absl::ToUnixMicros(absl::Now())};
  return SteadyNow() + PauseAfterFetch(*held->expires - now, fetched.ok());
}

}  // namespace varve
