#include "sequencer/lost_time.h"

#include <algorithm>
#include <optional>

#include "base/limits.h"

namespace varve {
namespace {

constexpr Duration kPeriod = 5s;
constexpr Duration kDateGrain = 1s;
// With no loss, a lead varies by less than this.
constexpr Duration kNoise = 1500ms;
static_assert(kNoise + kDateGrain < kDeadlineSlack);

}  // namespace

void LostTime::Inherit(Instant now, const ClusterState& state) {
  const Timestamp since = state.timeline.dated_ts() - kMemory;
  std::optional<Duration> least;
  for (const Timeline::Span& span : state.timeline.spans) {
    if (span.until <= since || span.store == kUnknownLead) continue;
    const Duration lead = std::clamp<Duration>({}, span.store.least, span.store.most);
    least = std::min(least.value_or(lead), lead);
  }
  Hear(now, least.value_or(0s));
}

void LostTime::Hear(Instant now, Duration lead) {
  lead_ = lead;
  // The first reading stays by itself, or a freeze just after it would leave none from before.
  if (periods_.size() < 2 || now >= periods_.back().from + kPeriod) periods_.push_back({now, lead});
  periods_.back().lead = std::max(periods_.back().lead, lead);
  while (periods_.size() > 2 && periods_[2].from + kMemory < now) periods_.pop_front();
}

Duration LostTime::most() const {
  const Duration rise = lead_ - std::ranges::min(periods_, {}, &Period::lead).lead;
  return rise > kNoise ? rise + kDateGrain : Duration{};
}

}  // namespace varve
