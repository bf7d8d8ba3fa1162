#include "sequencer/lost_time.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/limits.h"

namespace varve {
namespace {

constexpr Duration kPeriod = 5s;
constexpr Duration kDateGrain = 1s;
// With no loss, a lead varies by less than this.
constexpr Duration kNoise = 1500ms;
// A reading that took no longer than this hides no loss that matters.
constexpr Duration kPrompt = 400ms;
static_assert(kNoise + kDateGrain + kPrompt < kDeadlineSlack);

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
  lead_ = std::min(LeastLead(timeline), last);
  periods_.push_back({now, lead_, lead_});
  heard_at_ = now;
}

void LostTime::Hear(Instant now, Timestamp date, Timestamp asked, ClusterTime clock) {
  lead_ = date - clock.ts;
  // A lower reading shows that the lead has fallen only as far as its delay cannot explain it.
  const Duration delay = std::max(clock.ts - asked, {});
  const Duration drift = Elapsed(std::exchange(heard_at_, now), now) / kGainDivisor;
  const Duration sure = std::clamp(steady_lead_ - drift - clock.gained, lead_, lead_ + delay);
  steady_lead_ = sure + clock.gained;

  // The first reading stays by itself, or a freeze just after it would leave none from before.
  if (periods_.size() < 2 || now >= periods_.back().from + kPeriod) {
    periods_.push_back({now, lead_, sure});
  }
  periods_.back().lead = std::max(periods_.back().lead, lead_);
  periods_.back().sure = std::max(periods_.back().sure, sure);
  while (periods_.size() > 2 && periods_[2].from + kMemory < now) periods_.pop_front();

  // While readings are slow, they are compared with others that were, or a delay would hide a loss.
  if (delay > kPrompt) return;
  for (Period& period : periods_) period.lead = period.sure;
}

Duration LostTime::most(const Timeline& timeline) const {
  const Duration heard = std::ranges::min(periods_, {}, &Period::lead).lead;
  const Duration rise = lead_ - std::min(heard, LeastLead(timeline));
  return rise > kNoise ? rise + kDateGrain : Duration{};
}

}  // namespace varve
