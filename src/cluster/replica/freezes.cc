#include "cluster/replica/freezes.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "base/hooks.h"
#include "base/limits.h"

namespace varve {
namespace {

Counter freezes_noticed("freezes_noticed",
                        "Times this node found that its machine's clock had stood still");

// A leader's timestamp can be this far ahead of a reference that came from the store, with no
// freeze.
constexpr Duration kStampSlack = 1s;
// With no freeze, the host's clock may gain this much between two comparisons, and one part in this
// many of the time between them.
constexpr Duration kHostSlack = 100us;
constexpr int kHostDriftDivisor = 50;
// A comparison is stored at most this often, so that serving threads seldom write to shared memory.
constexpr Duration kComparisonLife = 1ms;
// A node that is not known to be current takes no clients for this long after its start.
constexpr Duration kTimeWithoutClients = 1s;

}  // namespace

void Freezes::CompareWithHost() {
  const Instant before = Now();
  const std::optional<Timestamp> reading = host_clock_();
  const Instant after = Now();
  if (!reading) {
    if (!host_clock_failed_.exchange(true)) {
      spdlog::warn("the host's clock could not be read, so reads no longer rely on it");
    }
    return;
  }
  const Timestamp host = *reading;
  const auto gained = [&] { return host - Elapsed({}, after) - host_origin_.load(); };
  if (after < compared_at_.load() + kComparisonLife && gained() <= kHostSlack) return;

  const std::lock_guard lock(mutex_);
  if (before < compared_at_.load() && gained() <= kHostSlack) return;
  const Duration slack = kHostSlack + Elapsed(compared_at_, after) / kHostDriftDivisor;
  if (compared_at_.load() != kLongAgo && gained() > slack) {
    REACHED("freezes.shown_by_host");
    ReportLocked(gained());
  }
  host_origin_ = host - Elapsed({}, before);
  compared_at_ = after;
}

void Freezes::CheckStamp(ClusterTime time) {
  CheckHostClock();
  const std::lock_guard lock(mutex_);
  // A log that stood still looks like a freeze, so only a node with no better way goes by its end.
  if (!reference_ || (reference_->source == Source::kEndOfLog && counted())) return;
  const Timestamp expected =
      reference_->steady + Elapsed(reference_->at, Now()) + lost_since_reference_;
  if (time.steady() <= expected + kStampSlack || PLANTED_BUG("freeze_unnoticed")) return;
  REACHED("freezes.shown_by_stamp");
  ReportLocked(time.steady() - expected, reference_->source == Source::kLeader);
}

void Freezes::SetReference(ClusterTime time, Instant at, Source source) {
  const std::lock_guard lock(mutex_);
  if (at <= noticed_at_.load()) return;
  // With no reference, a freeze would have gone unnoticed, so treat the writes that are held as
  // stale.
  if (!reference_ && !counted() && Now() >= made_at_ + kTimeWithoutClients) {
    NoteLongFreeze(Now());
  }
  reference_ = {time.steady(), at, source};
  lost_since_reference_ = {};
}

bool Freezes::has_reference() const {
  const std::lock_guard lock(mutex_);
  return reference_.has_value();
}

void Freezes::OnLongFreeze(std::function<void()> handler) {
  const std::lock_guard lock(mutex_);
  on_long_freeze_ = std::move(handler);
}

void Freezes::NoteLongFreeze(Instant now) {
  long_noticed_at_ = now;
  if (on_long_freeze_) on_long_freeze_();
}

void Freezes::Report(Duration lost) {
  const std::lock_guard lock(mutex_);
  ReportLocked(lost);
}

void Freezes::ReportLocked(Duration lost, bool proved) {
  const Instant now = Now();
  if (proved) freezes_noticed.Add();
  const bool was_long = lost_since_reference_ > kLongPause;
  lost_since_reference_ += lost;
  lost_ = lost_.load() + lost;
  noticed_at_ = now;
  if (lost_since_reference_ > kLongPause) {
    NoteLongFreeze(now);
    if (proved && !was_long) spdlog::warn("this machine was frozen, and its clock missed the time");
  }
  views_.Age(now, lost);
}

}  // namespace varve
