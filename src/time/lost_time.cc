#include "time/lost_time.h"

#include <algorithm>
#include <ranges>

#include "base/limits.h"
#include "store/date.h"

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

}  // namespace

// Only nodes' clocks that are ahead of the store's can step the cluster's past it. Any other step
// made up for lost time. The logged reading errs low, as it does just after a freeze.
Duration UndatedLead(const ClusterState& state, const Store& store) {
  const Timeline::Span& last = state.timeline.spans.back();
  const Duration fast_by = LaterDate(store) - StoreDate(store);
  const Duration ahead = std::max({fast_by, last.date.most - last.store.most, Duration{}});
  const Duration gain = std::clamp(state.timeline.stepped.gained + last.steady.most, {}, ahead);
  const Duration lead = StoreLead(last);
  return std::clamp(state.lead_at_step.value_or(Duration::min()), lead - gain, lead);
}

void LostTime::Inherit(Instant now, const Timeline& timeline, Duration undated_lead) {
  Hear(now, std::min(LeastLead(timeline), undated_lead));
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
