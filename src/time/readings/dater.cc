#include "time/readings/dater.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/hooks.h"
#include "base/limits.h"

namespace varve {
namespace {

// A span waits for readings this long, in which a clock that gives whole seconds all but ticks.
constexpr Duration kSettling = 900ms;
// One must come from a request that began this long after it, since a pause spoils all in flight.
constexpr Duration kSecondOpinion = 200ms;
// The timeline itself allows for the gain of the steady clock on a lower bound that is this old.
constexpr Duration kUsualAge = 2 * kClockGrain * kGainDivisor;

bool Overlap(Lead a, Lead b) { return a.least <= b.most && b.least <= a.most; }

// As much of `known` as `more` allows, or its nearer end.
Lead Narrowed(Lead known, Lead more) {
  return {std::clamp(more.least, known.least, known.most),
          std::clamp(more.most, known.least, known.most)};
}

}  // namespace

void Dater::HearStore(Timestamp date, ClusterTime after, ClusterTime now, bool confirmed) {
  if (confirmed) store_heard_after_ = after.steady();
  Hear(kStore, {date - now.steady(), date + resolution_ - after.steady()}, after.ts);
}

// A reading that contradicts the one before may be a stray, so it narrows nothing. If the next
// bears it out, the earlier ones are dropped.
void Dater::Hear(Witness witness, Lead lead, Timestamp after) {
  const std::optional<Lead> last = std::exchange(last_reading_[witness], lead);
  if (last && !Overlap(*last, lead)) lead = Hull(*last, lead);
  for (Open& open : open_) {
    if (open.span.until > after) break;
    std::optional<Lead>& known = open.after[witness];
    const Lead bounds = lead + Lead{{}, (after - open.span.from) / kGainDivisor};
    known = known && Overlap(*known, bounds) ? Narrowed(*known, bounds) : bounds;
  }
}

Lead Dater::Known(Witness witness) const {
  const Lead last = last_reading_[witness].value_or(kUnknownLead);
  return open_.empty() ? last : open_.front().after[witness].value_or(last);
}

void Dater::Close(ClusterTime from, ClusterTime until, Duration leap) {
  const Each<Lead> known = {Known(kNodes), Known(kStore)};
  const Timeline::Span span{
      .from = from.ts, .until = until.ts, .steady = {-until.gained, -from.gained}, .leap = leap};
  const Duration age = before_ ? until.steady() - before_read_from_ : 0s;
  before_read_from_ =
      open_.empty() ? from.steady() : open_.front().span.until + open_.front().span.steady.least;
  open_.push_back({span, until.steady() + (before_ ? kSecondOpinion : 0s),
                   until.steady() + (before_ ? kSettling : 0s),
                   std::max<Duration>(age - kUsualAge, 0s) / kGainDivisor,
                   before_.value_or(known)});
  before_ = known;
}

bool Dater::Settle(ClusterTime now, bool more, Timeline& timeline) {
  bool changed = false;
  const auto add = [&](const Timeline::Span& span) {
    spdlog::trace("from {} to {}, the date led by {} to {} ms, and the store's clock by {} to {}",
                  span.from, span.until, span.date.least / 1ms, span.date.most / 1ms,
                  span.store.least / 1ms, span.store.most / 1ms);
    changed |= timeline.Add(span);
  };
  for (; !open_.empty(); open_.pop_front()) {
    auto& [span, due_reading, due_steady, drift, before, after] = open_.front();
    const auto [nodes, store] = after;
    const bool due = store_heard_after_ >= due_reading && now.steady() >= due_steady;
    if (!nodes || !store || (more && !due)) break;
    if (!inherited_.empty()) {
      std::ranges::for_each(Inherited(timeline.spans.back(), {*nodes, *store}), add);
      inherited_.clear();
    }
    const Duration slowest = std::min({nodes->most, store->most, -span.steady.least});
    const Duration fastest = std::max({nodes->least, store->least, -span.steady.most});
    if (fastest > slowest + kClockTolerance) REACHED("clock.at_odds");
    // After a long pause or stall, a lead may have fallen since it was read.
    for (const auto& [witness, later] : {std::pair(kNodes, *nodes), std::pair(kStore, *store)}) {
      Duration& least = before[witness].least;
      least = std::clamp(later.least, least - drift, least);
    }
    const auto [date, by_store] = Between(before, {*nodes, *store});
    span.date = date + span.steady;
    span.store = by_store + span.steady;
    add(span);
  }
  return changed;
}

// The leads of the date and of the store's clock, at any time between these readings.
Dater::Each<Lead> Dater::Between(Each<Lead> before, Each<Lead> after) const {
  const auto [nodes, store] = after;
  // The store's readings are coarse, so they widen the nodes' only where the two are at odds, or
  // where they came too slowly to bear the nodes out. To call the nodes fast takes a whole second.
  const bool store_is_later = store.least > nodes.most + kClockGrain;
  const Duration fast = std::min(before[kStore].most, store.most) + 1s - resolution_;
  const Duration earlier = std::min(
      fast, before[kStore].least + (before[kNodes].least > fast ? 1 : 2) * kClockTolerance);
  const Duration latest =
      std::max(nodes.most, store.most - (store_is_later ? 0s : 2 * kClockTolerance));
  return {{{std::min({before[kNodes].least, earlier, latest}), latest},
           {std::min(before[kStore].least, store.most), store.most}}};
}

// Each batch lies between the `last` span and this leader's first readings. It was closed before
// this node read it and before its record landed, and it took effect only after that, unless a
// panel confirmed it. A bound on one batch holds for the earlier ones too, so they are taken newest
// first.
std::deque<Timeline::Span> Dater::Inherited(const Timeline::Span& last, Each<Lead> after) const {
  const Lead to_steady{-last.steady.most, -last.steady.most};
  // Where the two were far apart, only the lower of their bounds is sure.
  const Each<Lead> before{(last.HasDates() ? last.date : Hull(last.date, last.store)) + to_steady,
                          last.store + to_steady};
  const auto [date, store] = Between(before, after);
  // The date's lead over the store's clock, which may have been set since, or may be right.
  const Lead apart{
      std::min({last.date.least - last.store.most, after[kNodes].least - store.most, Duration{}}),
      std::max(last.date.most - last.store.least, date.most - after[kStore].least)};
  // A copy of the store has the dates of the copying, so none of its records seems on time.
  const bool is_original = std::ranges::any_of(inherited_, [&](const UndatedBatch& batch) {
    return batch.landed && *batch.landed < batch.closed.steady() + before[kStore].most + 1s;
  });
  // The calendar counts time under way in timestamps, so those need bounds too.
  Timestamp under_way_until;
  for (const UndatedBatch& batch : inherited_) {
    if (batch.under_way <= kLongestUnderWay) continue;
    under_way_until = std::max(under_way_until, batch.closed.ts + batch.under_way);
  }

  std::deque<Timeline::Span> spans;
  Duration missed = kUnknownLead.least;  // By the steady clock, between the batch and this leader.
  Lead landed{kUnknownLead.most, kUnknownLead.most};  // The store's lead then.
  for (size_t i = inherited_.size(); i-- > 0 && inherited_[i].closed.ts > last.until;) {
    const UndatedBatch& batch = inherited_[i];
    const ClusterTime closed = batch.closed;
    const std::optional<Timestamp> made = batch.landed;
    const ClusterTime opened =
        i > 0 ? inherited_[i - 1].closed
              : ClusterTime{last.until, std::min(-last.steady.most, closed.gained)};
    const Duration since = Elapsed(batch.read_at, began_at_) + batch.age_when_read;
    missed = std::max(missed, since - since / kGainDivisor - (began_.steady() - closed.steady()));
    if (made) {
      const Duration lead = *made - closed.steady();
      const Duration cut_off = IsWholeSecond(*made) ? 1s : kClockGrain;
      landed = {std::min(landed.least, lead), std::min(landed.most, lead + cut_off)};
    }
    if (!made || i == 0 || !is_original || batch.may_precede_record) {
      landed.least = kUnknownLead.least;
    }
    const Duration gain = std::max(closed.steady() - opened.steady(), {}) / kGainDivisor;
    missed -= gain;
    landed.most += gain;
    if (!batch.has_commits && opened.ts >= under_way_until) continue;
    const Lead steady{-closed.gained, -opened.gained};
    const auto bounds = [&](Lead wide, Lead listed) {
      wide.least -= std::max(closed.steady() - (last.until + last.steady.most), {}) / kGainDivisor;
      return Narrowed({wide.least, std::max(wide.least, wide.most - missed)}, listed) + steady;
    };
    spans.push_front({std::max(opened.ts, last.until) + 1us, closed.ts,
                      bounds(date, landed + apart), bounds(store, landed), steady});
  }
  return spans;
}

}  // namespace varve
