#include "sequencer/lost_time.h"

#include <algorithm>
#include <ranges>

#include "base/limits.h"

namespace varve {
namespace {

constexpr Duration kPeriod = 5s;
constexpr Duration kDateGrain = 1s;
// With no loss, a lead varies by less than this.
constexpr Duration kNoise = 1500ms;
static_assert(kNoise + kDateGrain < kDeadlineSlack);

Duration StoreLead(const Timeline::Span& span) {
  return std::clamp<Duration>({}, span.store.least, span.store.most);
}

Duration LeastLead(const Timeline& timeline) {
  Duration least = Duration::max();
  for (const Timeline::Span& span : timeline.spans | std::views::reverse) {
    if (span.until <= timeline.dated_ts() - LostTime::kMemory) break;
    if (span.store != kUnknownLead) least = std::min(least, StoreLead(span));
  }
  return least;
}

// How far a step that is not yet dated can have taken the clock past the store's. Only nodes'
// clocks that are ahead of the store's do that. Any other step made up for lost time.
Duration UndatedGain(const Timeline& timeline, Duration fast_by) {
  const Timeline::Span& last = timeline.spans.back();
  const Duration ahead = std::max({fast_by, last.date.most - last.store.most, Duration{}});
  return std::clamp(timeline.stepped.gained + last.steady.most, {}, ahead);
}

}  // namespace

void LostTime::Inherit(Instant now, const Timeline& timeline, Duration fast_by) {
  const Duration last = StoreLead(timeline.spans.back()) - UndatedGain(timeline, fast_by);
  Hear(now, std::min(LeastLead(timeline), last));
}

void LostTime::Hear(Instant now, Duration lead) {
  lead_ = lead;
  // The first reading stays by itself, or a freeze just after it would leave none from before.
  if (periods_.size() < 2 || now >= periods_.back().from + kPeriod) periods_.push_back({now, lead});
  periods_.back().lead = std::max(periods_.back().lead, lead);
  while (periods_.size() > 2 && periods_[2].from + kMemory < now) periods_.pop_front();
}

Duration LostTime::most(const Timeline& timeline) const {
  const Duration heard = std::ranges::min(periods_, {}, &Period::lead).lead;
  const Duration rise = lead_ - std::min({heard, LeastLead(timeline), Duration{}});
  return rise > kNoise ? rise + kDateGrain : Duration{};
}

}  // namespace varve
