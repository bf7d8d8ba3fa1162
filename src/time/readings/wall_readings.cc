#include "time/readings/wall_readings.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/executor.h"
#include "base/limits.h"
#include "log/lease.h"

namespace varve {
namespace {

// Two readings that are further apart than this were interrupted.
constexpr Duration kLongestReading = 200us;
// A clock that gives whole seconds may contradict this one only once in each.
constexpr Duration kDisputeLife = 1s;
// One reading counts for no more of that, so that no pause or stall ends a dispute.
constexpr Duration kMostPerReading = kDisputeLife / 4;
// A checkpoint does not keep its batches' records, so only later ones bear out their dates. They
// must do so to within this, which allows for their own time on the way to the store.
constexpr Duration kCutSlack = 250ms;
// A correction rests on the quickest of this many readings, and must be known this closely.
constexpr size_t kCorrectionReadings = 16;
constexpr Duration kCorrectionGrain = kClockGrain / 2;

// As the delay of a LateConfirmation: the wall clock leapt meanwhile, and was in dispute.
constexpr Duration kUntimed{};

// How far two right clocks can seem to part in this time.
Duration Tolerance(Duration time) { return kClockGrain + time / kDriftDivisor; }

// What the monotonic clock gains on the wall clock in `time`, to judge by two readings.
Duration Gain(WallReading before, WallReading now, Duration time) {
  const Duration passed = std::max<Duration>(Elapsed(before.at, now.at), 1ms);
  const Duration gain = std::clamp(passed - (now.date - before.date), {}, passed / kDriftDivisor);
  return gain * (time / 1ms) / (passed / 1ms);
}

// A cut's lines end as its last batch does. They do not say which batches were confirmed.
std::optional<Stamping> StampingOf(const UndatedBatch& batch) {
  if (batch.lines.empty()) return batch.stamping;
  const Calendar::Line& line = batch.lines.back();
  if (line.disputed || batch.in_doubt_until) return std::nullopt;
  return Stamping{line.until, line.until, line.DateOf(line.until) - line.until};
}

// Of the batches that were confirmed late, by their `last` timestamps.
using Delays = std::map<Timestamp, Duration>;

Delays DelaysOf(const UndatedBatches& batches) {
  Delays delays;
  for (const UndatedBatch& batch : batches) {
    for (const auto& [last, delay] : batch.confirmed_late) {
      if (delay != kUntimed) delays[last] = delay;
    }
  }
  return delays;
}

// A cut has a line of its own for each batch that was not confirmed yet.
std::vector<Calendar::Line> Delayed(std::vector<Calendar::Line> lines, const Delays& delays) {
  for (Calendar::Line& line : lines) {
    const auto delay = delays.find(line.until);
    if (delay == delays.end()) continue;
    line = Calendar::Line::Through(
        {line.from, line.until, line.lead, line.lead + delay->second, line.disputed});
  }
  return lines;
}

Duration Blur(const UndatedBatch& batch, Timestamp last) {
  return batch.in_doubt_until.value_or(last) - last;
}

// The earliest date that may show a batch which LATEST reads may have lacked until `applied`. A
// line may show it from its first commit, which was made `open` before its close.
Timestamp ShownFrom(Timestamp applied, Duration open) {
  return applied + open + kClockGrain - kLongestUnderWay;
}

// Their leader's clock may have stood still unnoticed, so it gives only lower bounds. A batch was
// closed before its record landed, before this node read it, and before the next was.
std::deque<BatchDates> Bounds(const UndatedBatches& batches, Duration resolution, WallReading now) {
  // A copy of the store has the dates of the copying, so none of its records seems on time.
  const bool is_original = std::ranges::any_of(batches, [](const UndatedBatch& batch) {
    const std::optional<Stamping> own = StampingOf(batch);
    return own && batch.landed && *batch.landed < own->last + own->lead + kClockTolerance;
  });
  std::deque<BatchDates> bounds;
  struct Later {
    Timestamp closed_by, date, steady;
  };
  std::optional<Later> later;
  // Of this record or any later one, since a repeated create can give a record a later date.
  Timestamp first_seen = Timestamp::Max();
  const Delays delays = DelaysOf(batches);
  for (size_t i = batches.size(); i-- > 0;) {
    const UndatedBatch& batch = batches[i];
    const std::optional<Stamping> own = StampingOf(batch);
    if (!own) {
      bounds.push_front({.first = batch.closed.ts, .last = batch.closed.ts, .disputed = true});
      continue;
    }
    const Timestamp date = own->last + own->lead;
    const Duration since = Elapsed(batch.read_at, now.at) + batch.age_when_read;
    Timestamp closed_by = now.date - since;
    bool disputed = date > closed_by + Tolerance(since);
    Timestamp landed = date;
    if (batch.landed) {
      const Timestamp landed_by = *batch.landed + resolution;
      disputed |= date > landed_by + 2 * kClockGrain;
      closed_by = std::min(closed_by, landed_by);
      first_seen = std::min({first_seen, *batch.landed, now.date - since + batch.age_when_read});
      if (is_original && !batch.may_precede_record) landed = std::max(date, first_seen);
    }
    if (const auto after = delays.lower_bound(own->last); after != delays.begin()) {
      // Batches take effect in order. The clock may have been slewed back between the two.
      const auto [earlier, delay] = *std::prev(after);
      const Duration between = own->last - earlier;
      landed = std::max(landed, date + delay - between - between / kSlewDivisor - kClockGrain);
    }
    if (delays.contains(own->last)) landed = date + delays.at(own->last);
    if (later) {
      const Duration between = std::min(later->date - date, later->steady - batch.closed.steady());
      closed_by = std::min(closed_by, later->closed_by - std::max(between, {}));
    }
    later = {closed_by, date, batch.closed.steady()};
    // As under a leader that lives, a dispute reaches back to all that is not settled.
    disputed |= !bounds.empty() && bounds.front().disputed;
    const Duration in_effect = Elapsed(batch.applied_at, now.at);
    const Timestamp applied = now.date - in_effect + in_effect / kGainDivisor;
    const Timestamp shown_from =
        batch.in_doubt_until ? ShownFrom(applied, own->last - own->first) : date;
    bounds.push_front({own->first, own->last, std::max({closed_by, date, shown_from}) - own->last,
                       landed - own->last, disputed,
                       shown_from > date ? Blur(batch, own->last) : 0s});
  }
  return bounds;
}

}  // namespace

// A leader times a confirmation on its monotonic clock, which may have stood still if the wall
// clock has leapt since, or has come into dispute.
bool TellsOfConfirmation(const UndatedBatches& batches, const UndatedBatch& batch) {
  const UndatedBatch& last =
      *std::ranges::find(batches | std::views::reverse, batch.epoch, &UndatedBatch::epoch);
  // A word names a timestamp within its batch.
  for (const UndatedBatch& later : batches) {
    for (const auto& [ts, delay] : later.confirmed_late) {
      const auto named = std::ranges::lower_bound(
          batches, ts, {}, [](const UndatedBatch& each) { return each.closed.ts; });
      if (delay == kUntimed && named != batches.end() && &*named == &batch) return false;
    }
  }
  if (batch.closed.ts > last.confirmed_ts) return false;
  const std::optional<Stamping> before = StampingOf(batch);
  if (!before || !last.stamping) return !before;
  const Duration leap =
      last.stamping->lead + last.closed.gained - (before->lead + batch.closed.gained);
  return leap <= Tolerance(last.closed.steady() - batch.closed.steady());
}

WallReading WallReading::Take() {
  for (;;) {
    const Instant before = Now();
    const WallReading reading{Executor::Current().WallTime(), Now()};
    if (Elapsed(before, reading.at) <= kLongestReading) return reading;
  }
}

std::optional<Stamping> WallReadings::Close(Timestamp first, Timestamp last, WallReading now) {
  Note(now);
  now = Corrected(now);
  const Duration lead = now.date - last;
  const bool disputed = dispute_left_ > 0s;
  unsettled_.push_back({first, last, lead, lead, disputed});
  unconfirmed_.push_back(now);
  if (disputed) return std::nullopt;
  return Stamping{first, last, lead};
}

Timestamp WallReadings::Confirm(WallReading now) {
  Note(now);
  bool follows_commit = false;
  // Later batches cannot take effect before this one, and may be dated without a confirmation.
  for (size_t back = std::min(unconfirmed_.size(), unsettled_.size()); back > 0; --back) {
    BatchDates& batch = unsettled_[unsettled_.size() - back];
    // Without any leap, which may be the start of an error.
    const auto [closed, closed_at] = unconfirmed_[unconfirmed_.size() - back];
    const Duration passed = Elapsed(closed_at, now.at);
    const Duration delay =
        std::clamp(Corrected(now).date - closed, passed - Tolerance(passed), passed);
    batch.acknowledged_after = closed + delay - batch.last;
    batch.awaited = delay;
    // But if it was a freeze, reads have lacked the batch for that long too.
    follows_commit |= batch.first < batch.last;
    if (follows_commit && leapt_at_ > closed_at) {
      const Timestamp shown_from = ShownFrom(Corrected(now).date, batch.last - batch.first);
      batch.sent_by = std::max(batch.sent_by, shown_from - batch.last);
    }
    if (back < unconfirmed_.size()) continue;
    if (passed > kLongestUnderWay) late_.push_back({batch.last, delay});
    // No Stamping will show this leap to a successor.
    if (batch.disputed && leapt_at_ > closed_at) late_.push_back({batch.last, kUntimed});
  }
  const Timestamp closed_on = unconfirmed_.front().date;
  unconfirmed_.pop_front();
  return closed_on;
}

void WallReadings::HearStore(Timestamp date, Duration resolution, WallReading now) {
  if (unconfirmed_.empty()) return;  // Such a date may be from before a freeze.
  HearStore(date, resolution, unconfirmed_.front().date, now);
}

void WallReadings::HearStore(Timestamp date, Duration resolution, Timestamp asked,
                             WallReading now) {
  const Duration tolerance = Tolerance(Elapsed(last_.at, now.at));
  dispute_left_ -= std::min(
      {Elapsed(std::exchange(store_heard_at_, now.at), now.at), kMostPerReading, dispute_left_});
  if (date <= Corrected(now).date + tolerance && date + resolution >= asked - tolerance) return;
  store_objected_ = true;
  Dispute();
}

void WallReadings::HearNodes(Lead lead, Duration age, WallReading now) {
  Note(now);
  const WallReading before = std::exchange(nodes_heard_, now);
  const Duration expected = correction_.value_or(0s);
  // An upper bound from before a freeze of this machine is too low by all of it.
  const bool is_ahead = lead.most < expected - Tolerance(age) && now.at - age > leapt_at_;
  if (is_ahead || lead.least > expected + Tolerance(age)) {
    Dispute();
  } else if (!correction_) {
    outvoted_by_.clear();
    store_objected_ = false;
    return;
  }
  lead.least -= Gain(before, now, age);  // It was carried forward on the monotonic clock.
  if (outvoted_by_.size() == kCorrectionReadings) outvoted_by_.pop_front();
  Lead best = lead;
  for (const Lead earlier : outvoted_by_) {
    best = {std::max(best.least, earlier.least), std::min(best.most, earlier.most)};
  }
  if (best.width() < -kCorrectionGrain) outvoted_by_.clear();
  if (store_objected_ && !outvoted_by_.empty() && best.width() <= kCorrectionGrain) {
    correction_ = std::min(best.least, best.most);
  } else {
    correction_.reset();
    Dispute();
  }
  outvoted_by_.push_back(lead);
}

// A clock that leaps ahead has either just been frozen or just been set right after a freeze. So
// any commit that is not settled may have come after that freeze.
void WallReadings::Note(WallReading now) {
  const Duration passed = Elapsed(last_.at, now.at);
  const Duration leap = now.date - std::exchange(last_, now).date - passed;
  // The others' leads over this clock were read before it moved.
  if (std::chrono::abs(leap) > Tolerance(passed)) outvoted_by_.clear();
  if (leap < -Tolerance(passed)) Dispute();
  if (leap <= Tolerance(passed)) return;
  if (correction_) Dispute();
  leapt_at_ = now.at;
  // Until others have borne this clock out, it may have been slow all along. Its dates would then
  // show earlier leaders' commits too soon.
  bool follows_commit =
      now.at < began_.at + kDisputeLife || unconfirmed_.size() >= unsettled_.size();
  for (BatchDates& batch : unsettled_) {
    follows_commit |= batch.first < batch.last;
    if (follows_commit) batch.sent_by += leap;
  }
}

void WallReadings::Dispute() {
  // While a dispute lives, all that is not settled is marked already.
  if (std::exchange(dispute_left_, kDisputeLife) > 0s) return;
  dispute_began_at_ = last_.at;
  for (BatchDates& batch : unsettled_) batch.disputed = true;
}

bool WallReadings::Settle(Timestamp dated_ts, Calendar& calendar) {
  if (dated_ts <= dated_ts_) return false;
  calendar.Extend(dated_ts_);
  bool changed = !inherited_.empty();
  if (changed) SettleInherited(calendar);
  // The last line may have been drawn on one slow reading of the store, which could not object.
  if (std::exchange(is_line_early_, false) && dispute_left_ > 0s) {
    changed |= !std::exchange(calendar.lines.back().disputed, true);
  }
  inherited_.clear();
  // The batch that reaches `dated_ts` shows that no later one was acknowledged before its date.
  for (; !unsettled_.empty() && dated_ts_ < dated_ts; unsettled_.pop_front()) {
    // At a handover, the store has had no chance to object to a leap before an unconfirmed batch.
    const bool is_unconfirmed = unconfirmed_.size() >= unsettled_.size();
    unsettled_.front().disputed |= is_unconfirmed && leapt_at_ != kLongAgo;
    changed |= calendar.Add(unsettled_.front());
    dated_ts_ = unsettled_.front().last;
  }
  is_line_early_ = !calendar.lines.empty() && calendar.lines.back().from > dated_ts;
  return changed;
}

// If this clock is at odds with others, it has no say over a batch on which its leader's and the
// store's agree.
std::deque<BatchDates> WallReadings::InheritedBounds() const {
  std::deque<BatchDates> bounds = Bounds(inherited_, listing_resolution_, began_);
  for (BatchDates& batch : bounds) batch.disputed |= dispute_began_at_.has_value();
  if (!by_store_) return bounds;
  const std::deque<BatchDates> others = Bounds(inherited_, listing_resolution_, *by_store_);
  for (size_t i = 0; i < bounds.size(); ++i) {
    if (!bounds[i].disputed || others[i].disputed) continue;
    const Duration latest =
        std::max(others[i].sent_by - listing_resolution_, others[i].acknowledged_after);
    if (latest < StampingOf(inherited_[i]).value().lead + kClockTolerance) bounds[i] = others[i];
  }
  return bounds;
}

void WallReadings::SettleInherited(Calendar& calendar) const {
  const std::deque<BatchDates> bounds = InheritedBounds();
  const Delays delays = DelaysOf(inherited_);
  for (size_t i = 0; i < bounds.size(); ++i) {
    const BatchDates& batch = bounds[i];
    const std::vector<Calendar::Line> lines = Delayed(inherited_[i].lines, delays);
    if (batch.disputed) {
      for (Calendar::Line line : lines) {
        if (line.held == 0s || inherited_[i].in_doubt_until) continue;
        calendar.Add({.last = line.from - 1us, .disputed = true});
        line.disputed = true;
        calendar.Append(line);
      }
      // A cut, or a batch with no Stamping, does not say where its commits begin.
      const bool is_vague = inherited_[i].has_commits && batch.first == batch.last;
      const Duration under_way = inherited_[i].under_way;
      calendar.Add({.first = is_vague ? Timestamp{} : batch.first,
                    .last = batch.last,
                    .acknowledged_after = under_way > kLongestUnderWay ? under_way : 0s,
                    .disputed = true,
                    .blur = Blur(inherited_[i], batch.last)});
      continue;
    }
    for (Calendar::Line line : lines) {
      const Duration missed =
          batch.last + batch.sent_by - inherited_[i].lines.back().DateOf(batch.last);
      if (missed > kCutSlack) {
        line.lead += missed;
        line.doubt += missed;
      }
      calendar.Append(line);
    }
    if (batch.first < batch.last) calendar.Add(batch);
  }
}

std::vector<Calendar::Line> WallReadings::Unchecked() const {
  Calendar calendar;
  SettleInherited(calendar);
  for (size_t i = 0; i < unsettled_.size(); ++i) {
    const bool is_confirmed = i + unconfirmed_.size() < unsettled_.size();
    if (is_confirmed || calendar.lines.size() == Calendar::kMostLines) {
      calendar.Add(unsettled_[i]);
    } else {
      calendar.lines.push_back(Calendar::Line::Through(unsettled_[i]));
    }
  }
  return std::move(calendar.lines);
}

}  // namespace varve
