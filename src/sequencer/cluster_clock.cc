#include "sequencer/cluster_clock.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/executor.h"
#include "base/hooks.h"
#include "base/limits.h"

namespace varve {
namespace {

// The clock runs at most one part in this many fast or slow.
constexpr int kSlewDivisor = 200;

// More than half of the clocks lead by at least `least`, and more than half by at most `most`.
ClockLead MajorityLead(std::vector<ClockLead>& leads) {
  const auto lower = leads.begin() + (std::ssize(leads) - 1) / 2;
  const auto upper = leads.begin() + std::ssize(leads) / 2;
  std::ranges::nth_element(leads, lower, {}, &ClockLead::least);
  const Duration least = lower->least;
  std::ranges::nth_element(leads, upper, {}, &ClockLead::most);
  return {least, std::max(least, upper->most)};
}

}  // namespace

// Not from the View's estimate: that may follow an earlier leader's clock, which later epochs fell
// behind, and jumping to it would age pins and history.
ClusterClock::ClusterClock(const View& view)
    : origin_(view.applied),
      origin_at_(view.applied_by),
      followed_at_(Now()),
      last_(view.applied_ts()) {}

ClusterTime ClusterClock::Read() const {
  return {std::max(origin_.ts + Elapsed(origin_at_, Now()), last_), origin_.gained};
}

ClusterTime ClusterClock::Next() {
  last_ = std::max(Read().ts, last_ + 1us);
  return {last_, origin_.gained};
}

void ClusterClock::Resume(Timestamp date, const View& view, ClusterState& state) {
  // The last leader's clock is a third opinion. A node that never heard one is starting cold.
  const bool cold = !view.freshness.clock;
  const Duration behind = (cold ? date : std::min(date, view.EstimateTime(Now()).ts)) - Read().ts;
  if (behind > (cold ? 0s : kClockTolerance)) {
    Adjust(behind);
    // Before the first epoch there is no history for the step to put at risk.
    if (view.leadership->epoch.number > 1) {
      REACHED(cold ? "clock.cold_start_step" : "clock.stall_step");
      state.last_step_ts = Read().ts;
    }
  }
  in_time_ts_ = Read().ts;
}

bool ClusterClock::Follow(std::vector<ClockLead> leads, bool may_step, ClusterState& state) {
  const ClockLead lead = MajorityLead(leads);
  const Duration most_slew = Elapsed(std::exchange(followed_at_, Now()), Now()) / kSlewDivisor;
  TimeSpan& doubtful = state.added->doubtful_dates;
  const TimeSpan before = doubtful;

  if (may_step && lead.least > kClockTolerance) {
    REACHED("clock.majority_step");
    Adjust(lead.least);
    state.last_step_ts = Read().ts;
    // Commits made while it was behind would be found at dates before they were made.
    doubtful = {before.until > state.horizon ? before.from : in_time_ts_, state.last_step_ts};
  } else {
    Adjust(std::clamp(std::clamp({}, lead.least, lead.most), -most_slew, most_slew));
  }
  if (lead.most <= kClockTolerance || doubtful != before) in_time_ts_ = Read().ts;

  if (lead.most < -kClockTolerance) {
    // Nothing shows since when: the wall clocks may have been as wrong until just now.
    doubtful = {{}, Timestamp::Max()};
    if (doubtful == before) return false;
    REACHED("clock.found_ahead");
    spdlog::warn(
        "the cluster's clock is {} ms ahead of most wall clocks, so reads by date are refused",
        -lead.most / 1ms);
  } else if (doubtful.until == Timestamp::Max() && lead.least > -kClockTolerance / 2) {
    doubtful.until = Read().ts;
  }
  return doubtful != before;
}

void ClusterClock::Adjust(Duration change) {
  origin_.ts = origin_.ts + change;
  origin_.gained += std::max(change, Duration{});
}

}  // namespace varve
