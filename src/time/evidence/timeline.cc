#include "time/evidence/timeline.h"

#include <ranges>

#include "base/hooks.h"
#include "base/limits.h"

namespace varve {
namespace {

using Span = Timeline::Span;
using Spans = std::vector<Span>;

// Outward, and wide bounds more coarsely, so that noise seldom changes the state.
Lead Rounded(Lead lead) {
  const Duration grain = lead.width() < 100ms ? kClockGrain : 100ms;
  const auto up = [grain](Duration d) { return d + (grain - d % grain) % grain; };
  return {-up(-lead.least), up(lead.most)};
}

// What to take from a date to get its timestamp. On a clock that is right, they are equal.
Duration Shift(Lead lead) { return std::chrono::abs(lead.most) <= kClockGrain ? 0s : lead.most; }
Duration Shift(const Span& span) { return Shift(span.date); }

// Of the true date. The two are logged within kClockTolerance of each other, before rounding. So if
// they are further apart, the store's clock has since been set right. That does not follow if the
// date is still in doubt: for a late batch, it may then go by the landing, and the store's by the
// close.
Lead TrueLead(const Span& span) {
  const Lead both = Hull(span.date, span.store);
  const Duration apart = both.width() - span.date.width() - span.store.width();
  return span.HasDates() && apart > kClockTolerance ? span.date : both;
}

Duration Gained(const Span& earlier, const Span& later) {
  return earlier.steady.most - later.steady.least;
}

Span Joined(const Span& a, const Span& b) {
  return {a.from,
          b.until,
          Hull(a.date, b.date),
          Hull(a.store, b.store),
          Hull(a.steady, b.steady),
          std::min(a.leap + b.leap, kMaxLag)};
}

// Whether `last` can take in `next` and still read its own dates as before, at little loss.
bool Continues(const Span& last, const Span& next) {
  constexpr Duration kLittle = 50ms;
  const Span both = Joined(last, next);
  return both.leap == 0s && Shift(both) == Shift(last) && both.steady.width() <= kLittle &&
         both.HasDates() == last.HasDates() && both.HasDates() == next.HasDates() &&
         Shift(both) - Shift(next) <= std::min<Duration>(std::chrono::abs(Shift(next)), 250ms) &&
         both.store.width() <= std::min(last.store.width(), next.store.width()) + 500ms;
}

// Real time never falls behind the steady clock. So an upper bound also holds for all earlier
// timestamps, and a lower bound for all later ones. `next` has narrow bounds.
void Reconcile(Spans& spans, const Span& next) {
  auto undated = std::ranges::find_if(spans.rbegin(), spans.rend(), &Span::HasDates).base();
  const Span* before = undated == spans.begin() ? nullptr : &undated[-1];
  for (; undated != spans.end(); ++undated) {
    Lead& date = undated->date;
    const Duration earliest = std::min(date.least, undated->store.least);
    date.most = std::clamp(next.date.most + Gained(*undated, next), earliest, date.most);
    date.least = std::min(date.least, date.most);
    // Drift alone can take bounds that were already wide past the limit.
    if (before == nullptr || before->date.width() > kClockTolerance / 2) continue;
    const Duration gained = Gained(*before, *undated);
    const Duration drift = std::max(undated->until - before->until - gained, {}) / kGainDivisor;
    const Duration least = before->date.least - gained - drift;
    date.least = std::clamp(std::min(least, next.date.least), date.least, date.most);
  }
}

// Clocks that have all gone back were all fast, and nothing shows since when.
void DoubtIfSetBack(Spans& spans, const Span& next) {
  const auto belied = [&](const Span& span) {
    const Duration gained = Gained(span, next);
    const Duration drift = std::max(next.until - span.until - gained, {}) / kDriftDivisor;
    return next.date.most + gained + drift < span.date.least - kClockTolerance;
  };
  if (std::ranges::none_of(spans, belied)) return;
  for (Span& span : spans) span.date.least = std::min(span.date.least, kUnknownLead.least);
}

// The newest quarter is spared, since older spans may be kept only for tokens.
void JoinCheapest(Spans& spans) {
  const auto cost = [&](size_t first) {
    const auto blur = [](const Span& span) {
      return std::min(span.date.width(), 2 * kClockTolerance) / kClockGrain;
    };
    const int64_t joined = blur(Joined(spans[first], spans[first + 1]));
    int64_t sum = 0;
    for (const size_t i : {first, first + 1}) {
      sum += (spans[i + 1].from - spans[i].from) / 1ms * (joined - blur(spans[i]) + 1);
    }
    return sum;
  };
  const size_t i = std::ranges::min(std::views::iota(size_t{0}, spans.size() * 3 / 4), {}, cost);
  spans[i + 1] = Joined(spans[i], spans[i + 1]);
  spans.erase(spans.begin() + static_cast<ptrdiff_t>(i));
}

struct Found {
  // Of the timestamps with the same commits as `ts`, the nearest to `wanted`.
  Timestamp Toward(Timestamp wanted) const { return std::clamp(wanted, ts, missed - 1us); }

  Timestamp ts;
  // The oldest commit that a read at `ts` can lack, and its span.
  Timestamp missed;
  const Span* span = nullptr;
};

// `limit` gives the newest timestamp that a span's bounds allow. It is asked newest first.
Found Newest(const Spans& spans, auto limit) {
  const Span* span = &spans.back();
  Timestamp ts = limit(*span);
  while (ts < span->from && span != spans.data()) ts = limit(*--span);
  if (ts < span->until || span == &spans.back()) return {ts, ts + 1us, span};
  ++span;
  return {std::min(ts, span->from - 1us), span->from, span};
}

}  // namespace

bool Timeline::Span::HasDates() const { return date.width() <= kClockTolerance; }

bool Timeline::Add(Span span) {
  for (Lead* lead : {&span.date, &span.store, &span.steady}) *lead = Rounded(*lead);
  span.leap = std::min(span.leap, kMaxLag);
  if (!span.HasDates()) REACHED("clock.undated");
  Spans before = spans;
  before.back().until = span.until;
  DoubtIfSetBack(spans, span);
  if (span.date.width() <= kClockTolerance / 2) Reconcile(spans, span);
  if (Continues(spans.back(), span)) {
    spans.back() = Joined(spans.back(), span);
  } else {
    spans.push_back(span);
  }
  if (spans.size() > kMostSpans) JoinCheapest(spans);
  return spans != before;
}

Timestamp Timeline::belied_ts() const {
  const auto belied = std::ranges::find_if(spans.rbegin(), spans.rend(), [](const Span& span) {
    return span.date.least <= kUnknownLead.least;
  });
  return belied == spans.rend() ? Timestamp{} : belied->until;
}

Timestamp Timeline::Estimate(Timestamp date) const {
  return date - std::min(std::max(spans.back().date.least, {}), Shift(spans.back()));
}

Timestamp Timeline::MadeBy(Timestamp date) const {
  return Newest(spans, [&](const Span& span) { return date - Shift(TrueLead(span)); }).Toward(date);
}

bool Timeline::LacksNothing(Timestamp ts, Timestamp date) const {
  const Found found = Newest(spans, [ts](const Span&) { return ts; });
  // The lower bound was read up to 2 s earlier, and a fast steady clock has gained since.
  return found.missed + TrueLead(*found.span).least - 2 * kClockGrain > date;
}

Result<Timestamp> Timeline::AtAge(Duration age, ClusterTime now, Timestamp store_date,
                                  Timestamp dated_ts, Timestamp newest) const {
  const Span& last = spans.back();
  // Without any step that is not logged yet, so that the last span's lower bounds hold for it.
  const Timestamp present = now.steady() - last.steady.most;
  const Timestamp unstepped =
      now.ts - age - std::min(age / kSlewDivisor, now.gained - stepped.gained);
  Duration leaps{};
  const auto old_enough = [&](const Span& span) {
    const Timestamp by_steady = now.steady() - span.steady.most - age;
    if (unstepped >= stepped.ts) return std::max(unstepped, by_steady);
    // Time with no leader counts only as far as the nodes' clocks and the store's both prove it.
    leaps += span.leap;
    const Duration unproved =
        std::max({{}, span.date.most - last.date.least, span.store.most - last.store.least});
    return std::max(by_steady, present - leaps - unproved - age);
  };
  const Found found =
      Newest(spans, [&](const Span& span) { return std::min(old_enough(span), newest); });
  // Such a step may have followed the nodes' clocks, and says nothing of the store's.
  const Timestamp date = std::max(present + last.date.most, now.ts + std::min(last.date.most, {}));
  const Duration by_nodes = date - (found.missed + found.span->date.most);
  const Timestamp missed =
      std::clamp(dated_ts, found.missed - std::max(now.ts - present, {}), found.missed);
  const Duration by_store = store_date + 1s - (missed + found.span->store.least);
  const bool store_set_back = store_date + kMaxLag < present + last.store.least;
  if (leaps < kMaxLag && std::max(by_nodes, by_store) <= age + kMaxLag && !store_set_back) {
    return std::min(found.Toward(unstepped), newest);
  }
  if (store_set_back || store_date > present + last.store.most + kClockTolerance) return NotYet();
  return Error{ErrorCode::kInvalid,
               "the clocks leapt, stood still or disagreed in that time, so no age can be counted "
               "across it. Give a shorter age, or a timestamp"};
}

Timestamp Timeline::Outlived(Duration time, ClusterTime now) const {
  return Newest(spans, [&](const Span& span) { return now.steady() - time - span.steady.most; }).ts;
}

void Timeline::Forget(Timestamp horizon) { ForgetBelow(spans, horizon); }

Error Undated() {
  return {ErrorCode::kInvalid,
          "the clocks of the nodes and the store do not show what had been written at that "
          "date. Give a timestamp"};
}

}  // namespace varve
