#include "time/evidence/calendar.h"

#include <array>
#include <cmath>
#include <ranges>
#include <span>

#include <spdlog/spdlog.h>

#include "base/limits.h"

namespace varve {
namespace {

using Line = Calendar::Line;

// While the clock drifts or is slewed, a line may pass this far below a batch's bounds. Otherwise
// every slew would need a new one.
constexpr Duration kSlack = kClockGrain / 2;
// Readings of two clocks that keep time differ by less than this.
constexpr Duration kJitter = 20us;
// Drift and a slew together stay below this.
constexpr double kSteepest = 0.06;
// Flat lines need no slack, so they are used until there are this many.
constexpr size_t kFewLines = 32;
constexpr double kMillion = 1e6;
// A line that will do is kept this long, even once dates could read their own timestamps again.
constexpr Duration kShortestDetour = 10s;
// Disputed commits that are closer than this share a line, and no date between them is served.
constexpr Duration kShortestQuiet = 500ms;

Duration Times(Duration time, double factor) {
  return Duration(std::llround(static_cast<double>(time.count()) * factor));
}

Timestamp TimestampOn(const Line& line, Timestamp date) {
  const auto gain = static_cast<double>(line.gain_ppm);
  return date - line.lead - Times(date - line.lead - line.anchor, gain / (kMillion + gain));
}

Duration LowestOnASlope(const BatchDates& batch) {
  return std::clamp(batch.acknowledged_after - kSlack, batch.sent_by - kSlack, batch.sent_by);
}

bool Admits(const BatchDates& batch, const Line& line) {
  const Duration lead = line.DateOf(batch.last) - batch.last;
  Duration lowest = line.gain_ppm == 0 ? batch.sent_by : LowestOnASlope(batch);
  if (lead == 0s || batch.first == batch.last) lowest = batch.sent_by - kSlack;
  return lead >= lowest && lead <= batch.acknowledged_after &&
         line.DateOf(batch.first) >= batch.last + batch.acknowledged_after - kLongestUnderWay;
}

bool IsSure(const Line& line) { return !line.disputed && line.doubt == 0s; }

// Gives `next` the gain that would have kept `last` on course, if drift and slews can explain it.
void Slope(const Line& last, const BatchDates& batch, Line& next) {
  if (!IsSure(last) || !IsSure(next) || last.held + next.held > 0s || next.lead == 0s) return;
  const Duration lead = std::min(LowestOnASlope(batch) + kSlack / 2, batch.acknowledged_after);
  const double gain = std::chrono::duration<double>(lead - last.lead) /
                      std::max<Duration>(next.anchor - last.anchor, 1us);
  if (std::abs(gain) > kSteepest) return;
  next.lead = lead;
  next.gain_ppm = std::llround(gain * kMillion);
}

bool Continues(const Line& last, const BatchDates& batch, const Line& next) {
  if (last.disputed || batch.disputed || last.blur + next.blur > 0s) return false;
  // A clock that has lost the time of a delay can put prompt batches on the late one's line.
  if (last.held > batch.acknowledged_after - batch.sent_by + 2 * kLongestUnderWay) return false;
  const bool detour_ends = last.lead != 0s && next.lead == 0s && batch.sent_by >= -kJitter &&
                           batch.last > last.anchor + kShortestDetour;
  return last.doubt == 0s && Admits(batch, last) && !detour_ends;
}

// One line that has in doubt every date from the start of `first` to the end of `last`.
Line Joined(const Line& first, const Line& last) {
  const Duration earliest = first.DateOf(first.from) - first.doubt - first.from;
  const Duration latest = std::max(first.DateOf(first.until), last.DateOf(last.until)) - last.until;
  const Duration lead = std::max(earliest + 1us, latest);
  return {.from = first.from,
          .anchor = first.from,
          .until = last.until,
          .lead = lead,
          .doubt = lead - earliest};
}

Duration TimeInDoubt(const Line& line) {
  return line.doubt == 0s ? 0s : line.until - line.from + line.doubt;
}

Timestamp HeldUntil(const Line& line) {
  return line.held > 0s ? line.anchor + line.held : Timestamp{};
}

// For one line in the place of all these. Only the first batch of a disputed line was held, so its
// hold does not move with its end.
Duration Blur(std::span<const Line> lines) {
  Duration blur{};
  for (const Line& line : lines) {
    if (line.held + line.blur == 0s) continue;
    const Timestamp held_until = line.disputed ? HeldUntil(line) : line.until + line.held;
    const Timestamp in_effect = std::max(held_until, line.until + line.blur);
    blur = std::max<Duration>({blur, in_effect - lines.back().until, 1us});
  }
  return blur;
}

// Gives up the fewest dates that it can. To drop a line would leave them to the timeline, which is
// not exact.
void MakeRoom(std::vector<Line>& lines) {
  const auto both_disputed = [](const Line& a, const Line& b) { return a.disputed && b.disputed; };
  if (const auto twin = std::ranges::adjacent_find(lines, both_disputed); twin != lines.end()) {
    twin[1].blur = Blur({twin, 2});
    if (HeldUntil(twin[0]) > HeldUntil(twin[1])) {
      twin[1].anchor = twin->anchor;
      twin[1].held = twin->held;
    }
    twin[1].from = twin->from;
    lines.erase(twin);
    return;
  }
  const auto next = [&](size_t i) { return i + (lines[i + 1].disputed ? 2 : 1); };
  const auto cost = [&](size_t i) {
    if (lines[i].disputed) return Duration::max();
    const Line& last = lines[next(i)];
    return TimeInDoubt(Joined(lines[i], last)) - TimeInDoubt(lines[i]) - TimeInDoubt(last);
  };
  const size_t first = std::ranges::min(std::views::iota(size_t{0}, lines.size() / 2), {}, cost);
  const size_t last = next(first);
  const Duration blur = Blur(std::span(lines).subspan(first, last - first + 1));
  lines[last] = Joined(lines[first], lines[last]);
  lines[last].blur = blur;
  lines.erase(lines.begin() + static_cast<ptrdiff_t>(first),
              lines.begin() + static_cast<ptrdiff_t>(last));
}

bool ShareADispute(const Line& last, const Line& next) {
  return last.disputed && next.disputed && !last.IsQuiet() && !next.IsQuiet() && next.held == 0s &&
         last.blur == 0s && next.from < last.until + kShortestQuiet;
}

// The timestamps that hold the state at one date, both ends included.
struct Choice {
  Timestamp Nearest(Timestamp ts) const { return std::max(oldest, std::min(ts, newest)); }

  Timestamp oldest{INT64_MIN};
  Timestamp newest = Timestamp::Max();
};

// As Calendar::AtDate, for a date among these lines, which end the calendar if `choice` has no end.
// Unset if it is in doubt which side of one of them the date lies on.
std::optional<Timestamp> Among(Calendar disputed, Choice choice, Timestamp date,
                               const Timeline& timeline, Timestamp dated_ts) {
  const bool is_open = choice.newest == Timestamp::Max();
  if (is_open) disputed.Extend(dated_ts);
  const Timestamp made = timeline.MadeBy(date);
  for (const Line& line : disputed.lines) {
    if (is_open && line.from > dated_ts) break;  // A step of the clock may lie between.
    if (line.IsQuiet()) continue;
    // Between two leaders' spans, `made` says nothing of the time that has passed.
    const bool is_held = line.held > 0s && line.anchor > timeline.MadeBy(date - line.held);
    if (is_held || std::max(line.until, line.anchor + line.held) > made) {
      choice.newest = line.from - 1us;
      if (!timeline.LacksNothing(choice.newest, date)) return std::nullopt;
      return choice.Nearest(std::max(date, made));
    }
    choice.oldest = line.until;
  }
  if (is_open) {
    if (!timeline.LacksNothing(dated_ts, date - kClockTolerance)) return std::nullopt;
    if (!timeline.LacksNothing(dated_ts, date)) return dated_ts + 1us;
    choice.newest = dated_ts;
  }
  return choice.Nearest(std::max(date, made));
}

}  // namespace

Timestamp Calendar::Line::DateOf(Timestamp ts) const {
  ts = std::max(ts, anchor);
  return ts + lead + Times(ts - anchor, static_cast<double>(gain_ppm) / kMillion);
}

Line Calendar::Line::Through(const BatchDates& batch) {
  Line line{.from = batch.first, .anchor = batch.last, .until = batch.last, .blur = batch.blur};
  const Duration under_way = batch.acknowledged_after - batch.sent_by;
  // A later batch on this line is shown from its first commit, which is this long before its close.
  const Duration open = batch.last - batch.first;
  const bool is_late = open + under_way > kLongestUnderWay - kSlack;
  const Duration margin = std::max(kLongestUnderWay - open, kLongestUnderWay / 10) / 2;
  if (batch.disputed) {
    line.disputed = true;
    const Duration awaited = std::max(under_way, batch.awaited);
    if (batch.blur > 0s) {
      line.held = batch.blur;
    } else if (awaited > kLongestUnderWay && !line.IsQuiet()) {
      line.held = awaited - kLongestUnderWay / 2;
    } else if (awaited > 0s && open > kLongestUnderWay / 2) {
      // It stayed open behind a late batch, which has left no line if it had no commits.
      line.held = std::max<Duration>(awaited - kLongestUnderWay / 2, 1us);
    }
  } else if (under_way < -kSlack) {
    line.lead = batch.sent_by - kSlack;
    line.doubt = line.lead - batch.acknowledged_after;
    // Its dates are refused, but ages must still leave it out.
    if (batch.awaited > kLongestUnderWay && batch.first < batch.last) {
      line.held = batch.awaited - kLongestUnderWay / 2;
    }
  } else if (is_late) {
    line.lead = std::max(batch.acknowledged_after - margin,
                         std::min(batch.sent_by + kJitter, batch.acknowledged_after));
    line.held = std::max<Duration>(line.lead - batch.sent_by, 1us);
  } else if (std::chrono::abs(batch.sent_by) > kSlack || !Admits(batch, line)) {
    line.lead = std::min(batch.sent_by + kJitter, batch.acknowledged_after);
  }
  return line;
}

bool Calendar::Add(const BatchDates& batch) {
  Line next = Line::Through(batch);
  if (!lines.empty()) {
    Line& last = lines.back();
    if (batch.last <= last.until) return false;
    if (last.disputed && next.disputed) {
      const Line before = last;
      Append(next);
      return before.IsQuiet() ? !lines.back().IsQuiet() : lines.back().from != before.from;
    }
    if (Continues(last, batch, next)) {
      last.until = batch.last;
      return false;
    }
    if (last.doubt > 0s && next.doubt > 0s && last.gain_ppm == 0 &&
        next.DateOf(next.from) - next.doubt <= last.DateOf(last.until)) {
      const Duration least = std::min(last.lead - last.doubt, next.lead - next.doubt);
      last.lead = std::max(last.lead, next.lead);
      last.doubt = last.lead - least;
      last.blur = Blur(std::array{last, next});
      last.until = batch.last;
      return true;
    }
    if (lines.size() >= kFewLines) Slope(last, batch, next);
  }
  Append(next);
  return true;
}

void Calendar::Append(Line line) {
  if (!lines.empty()) line.from = std::max(line.from, lines.back().until + 1us);
  if (line.from > line.until) return;
  // The first line stays, since nothing is known of the commits before it.
  if (lines.size() > 1 && lines.back().IsQuiet()) lines.pop_back();
  if (!lines.empty() && ShareADispute(lines.back(), line)) {
    lines.back().until = line.until;
    return;
  }
  if (lines.size() == kMostLines) MakeRoom(lines);
  spdlog::trace("from {} to {}, the date leads by {} us and gains {} ppm, {} us in doubt{}",
                line.from, line.until, line.lead / 1us, line.gain_ppm, line.doubt / 1us,
                line.disputed ? ", disputed" : "");
  lines.push_back(line);
}

void Calendar::Extend(Timestamp dated_ts) {
  if (lines.empty()) return;
  if (lines.back().IsQuiet()) return Append(Line::Quiet(dated_ts));
  lines.back().until = std::max(lines.back().until, dated_ts);
}

Result<Timestamp> Calendar::AtDate(Timestamp date, const Timeline& timeline, Timestamp horizon,
                                   Timestamp dated_ts) const {
  const auto has_begun = [date](const Line& line) {
    return !line.disputed && line.DateOf(line.from) <= date;
  };
  const auto next = std::ranges::find_if(lines.rbegin(), lines.rend(), has_begun).base();
  Timestamp ts = date;
  Choice choice;
  if (next != lines.begin()) {
    const Line& line = next[-1];
    ts = TimestampOn(line, date);
    if (next == lines.end() && ts > dated_ts) return ts;
    if (next == lines.end() || ts < line.until) {
      if (line.doubt == 0s) return ts;
      return Undated();
    }
    choice.oldest = line.until;
  }
  const auto hidden = std::ranges::find(next, lines.end(), false, &Line::disputed);
  if (hidden != lines.end()) {
    if (hidden->DateOf(hidden->from) - hidden->doubt < date) return Undated();
    choice.newest = hidden->from - 1us;
  } else if (const Timestamp estimate = timeline.Estimate(date); estimate > dated_ts) {
    return estimate;
  }
  const bool all_lined =
      next == hidden && next != lines.end() && (next != lines.begin() || next->from <= horizon);
  if (all_lined) return choice.Nearest(ts);

  // Earlier releases drew no lines, so any timestamp of their spans may be a commit's.
  const Timestamp made = timeline.MadeBy(date);
  const bool is_unlined = next == lines.begin() && (lines.empty() || made < lines.front().from);
  if (is_unlined && timeline.LacksNothing(made, date)) return made;
  const std::optional<Timestamp> found = Among({{next, hidden}}, choice, date, timeline, dated_ts);
  if (found && !is_unlined) return *found;
  if (timeline.LacksNothing(horizon - 1us, date)) return std::min(date, horizon - 1us);
  return Undated();
}

Timestamp Calendar::InEffectAt(Timestamp ts, Timestamp dated_ts) const {
  for (const Line& line : lines) {
    if (line.held == 0s || ts < line.from) continue;
    if (ts < line.anchor + line.held) return line.from - 1us;
    if (ts - line.held < LateUntil(line, dated_ts)) return ts - line.held;
  }
  return ts;
}

std::optional<Timestamp> Calendar::BlurredFrom(Timestamp ts) const {
  const auto blurred = std::ranges::find_if(lines, [ts](const Line& line) {
    return line.blur > 0s && line.from <= ts && ts < line.until + line.blur;
  });
  return blurred == lines.end() ? std::nullopt : std::optional(blurred->from);
}

Timestamp Calendar::LateUntil(const Line& line, Timestamp dated_ts) const {
  // Their holds are of their first batches alone.
  if (line.disputed || line.blur > 0s) return line.anchor;
  return &line == &lines.back() ? std::max(line.until, dated_ts) : line.until;
}

// An undisputed line stays below the horizon, to show that all earlier dates are too old.
void Calendar::Forget(Timestamp horizon) {
  const auto kept = std::ranges::find_if(lines.rbegin(), lines.rend(), [horizon](const Line& line) {
    return !line.disputed && line.from <= horizon;
  });
  if (kept != lines.rend()) ForgetBelow(lines, kept->from);
  // A lasting dispute needs only one line there.
  const auto is_spare = [horizon](const Line& line) {
    return line.disputed && line.until < horizon;
  };
  if (lines.empty()) return;
  const auto first = std::find_if(lines.begin(), lines.end() - 1, is_spare);
  const auto end = std::find_if_not(first, lines.end() - 1, is_spare);
  const auto join = [this](auto from, auto to) {
    if (from == to) return;
    if (std::any_of(from, to, [](const Line& line) { return line.blur > 0s; })) {
      from->blur = Blur({from, to});
    }
    from->until = to[-1].until;
    lines.erase(from + 1, to);
  };
  // But a hold can reach past the horizon, so the one that ends last begins another.
  const auto held = std::ranges::max_element(first, end, {}, HeldUntil);
  join(held, end);
  join(first, held);
}

}  // namespace varve
