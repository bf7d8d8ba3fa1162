#include "sequencer/dater.h"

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
// The steady clock may gain one part in this many on a wall clock, so a later reading bounds a span
// less tightly.
constexpr int kGainDivisor = 100;

bool Overlap(Lead a, Lead b) { return a.least <= b.most && b.least <= a.most; }

}  // namespace

Dater::Dater(const View& view, ClusterTime now, Instant now_at, Duration resolution)
    : resolution_(resolution), inherited_(view.applied) {
  const Timeline::Span& last = view.state->timeline.spans.back();
  const Lead steady{-view.applied.gained, std::max(last.steady.most, -view.applied.gained)};
  const Lead to_steady{-steady.most, -steady.most};
  // Where the two were far apart, only the lower of their bounds is sure.
  const Lead date = last.HasDates() ? last.date : Hull(last.date, last.store);
  Timestamp dated = std::max(view.dated_ts, last.until);
  const auto inherit = [&](Timestamp until, Duration missed) {
    if (until <= dated) return;
    wants_last_record_ = true;
    const Duration timed = missed + (now.steady() - inherited_.steady());
    open_.push_back({.span = {.from = dated + 1us, .until = until, .steady = steady},
                     .due = {now.ts},
                     .before = {date + to_steady, last.store + to_steady},
                     .missed = missed - timed / kGainDivisor});
    dated = until;
  };
  const Timestamp heard =
      std::min(view.freshness.clock.value_or(ClusterTime{}).ts - kClockGrain, view.last_commit_ts);
  if (const std::optional<ClusterTime> told = view.WritersTime(heard, now_at)) {
    inherit(heard, std::max(told->steady() - now.steady(), {}));
  }
  inherit(view.last_commit_ts, {});
}

void Dater::OnLastRecord(std::optional<Timestamp> made) {
  wants_last_record_ = false;
  if (!made) return;
  const Duration cut_off = made->value % (1s / 1us) == 0 ? 1s : kClockGrain;
  last_record_lead_ = *made + cut_off - inherited_.steady();
}

void Dater::HearStore(Timestamp date, ClusterTime after, ClusterTime now) {
  store_heard_after_ = after.ts;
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
    // For an inherited span, `missed` allows for the time with no leader.
    const Duration passed = after - open.span.from;
    const bool timed = witness == kNodes && open.span.until > inherited_.ts;
    const Lead bounds =
        lead + Lead{{}, (timed ? passed : std::min(passed, kSettling)) / kGainDivisor};
    known = known && Overlap(*known, bounds)
                ? Lead{std::max(known->least, bounds.least), std::min(known->most, bounds.most)}
                : bounds;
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
  const Due due =
      before_ ? Due{until.ts + kSecondOpinion, until.steady() + kSettling} : Due{until.ts};
  open_.push_back({span, due, std::exchange(before_, known).value_or(known)});
}

bool Dater::Settle(ClusterTime now, bool more, Timeline& timeline) {
  bool changed = false;
  for (; !open_.empty() && !wants_last_record_; open_.pop_front()) {
    const Open& open = open_.front();
    const auto [nodes, store] = open.after;
    const bool due =
        now.steady() >= open.due.steady && store_heard_after_ >= open.due.store_heard_after;
    if (!nodes || !store || (more && !due)) break;
    changed |= timeline.Add(Dated(open, *nodes, *store));
  }
  return changed;
}

// `nodes` and `store` are from the readings after the span.
Timeline::Span Dater::Dated(const Open& open, Lead nodes, Lead store) const {
  Timeline::Span span = open.span;
  const bool inherited = span.until <= inherited_.ts;
  const Duration slowest = std::min({nodes.most, store.most, -span.steady.least});
  const Duration fastest = std::max({nodes.least, store.least, -span.steady.most});
  if (!inherited && fastest > slowest + kClockTolerance) REACHED("clock.at_odds");

  Duration missed = open.missed;
  if (inherited && last_record_lead_) missed = std::max(missed, store.least - *last_record_lead_);
  const auto between = [&](Duration before, Duration after) {
    const Duration least = std::min(before, after);
    return Lead{least, std::max(least, after - missed)} + span.steady;
  };
  span.store = between(open.before[kStore].least, store.most);

  // The store's readings are coarse, so they widen the nodes' only where the two are at odds, or
  // where they came too slowly to bear the nodes out. To call the nodes fast takes a whole second.
  const bool store_is_later = store.least > nodes.most + kClockGrain;
  const Duration earlier = std::min(open.before[kStore].most, store.most) + 1s - resolution_;
  const Duration later = store.most - (store_is_later ? 0s : 2 * kClockTolerance);
  span.date = between(std::min(open.before[kNodes].least, earlier), std::max(nodes.most, later));
  spdlog::trace("from {} to {}, the date led by {} to {} ms, and the store's clock by {} to {}",
                span.from, span.until, span.date.least / 1ms, span.date.most / 1ms,
                span.store.least / 1ms, span.store.most / 1ms);
  return span;
}

}  // namespace varve
