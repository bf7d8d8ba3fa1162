#include "sequencer/store_clock_watch.h"

#include <algorithm>

#include "base/executor.h"
#include "base/limits.h"

namespace varve {
namespace {

// S3 gives whole seconds.
constexpr Duration kDateResolution = 1s;
// The store's clock may gain one part in this many on the machine's.
constexpr int kStoreDriftDivisor = 50;

}  // namespace

StoreClockWatch::StoreClockWatch(const Store& store, Instant asked_at) : store_(store) {
  OnReply(asked_at);
}

void StoreClockWatch::OnReply(Instant asked_at) {
  const std::optional<Timestamp> date = store_.date();
  if (!date) return;
  const Instant now = Now();
  latest_ = std::min(Latest(), *date + kDateResolution + Elapsed(asked_at, now));
  latest_at_ = now;
}

void StoreClockWatch::Inherit(Timestamp latest) {
  if (!latest_) return;
  latest_ = std::min(Latest(), latest);
  latest_at_ = Now();
}

std::optional<Timestamp> StoreClockWatch::Bound() const {
  return latest_ ? std::optional(Latest()) : std::nullopt;
}

bool StoreClockWatch::ShowsLoss() const {
  return latest_ && store_.date().value_or(Timestamp{}) > Latest() + kClockTolerance;
}

void StoreClockWatch::ForgetLoss() {
  if (!ShowsLoss()) return;
  latest_ = *store_.date() + kDateResolution;
  latest_at_ = Now();
}

std::optional<ClockLead> StoreClockWatch::Lead(Timestamp now) const {
  const std::optional<Timestamp> date = store_.date();
  if (!date || !latest_) return std::nullopt;
  return ClockLead{*date - now, std::max(*date, Latest()) - now};
}

Timestamp StoreClockWatch::Latest() const {
  if (!latest_) return Timestamp::Max();
  const Duration passed = Elapsed(latest_at_, Now());
  return *latest_ + passed + passed / kStoreDriftDivisor;
}

}  // namespace varve
