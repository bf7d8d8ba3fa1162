#include <algorithm>

#include "base/envelope.h"
#include "sim/run/checks.h"
#include "sim/run/filters.h"

namespace varve::sim {
namespace {

// The timeline knows no better than this what the clock had gained by a timestamp.
constexpr Duration kGainGrain = 100ms;

// A date or an age may show a write this long before LATEST does.
constexpr Duration kSoonestShown = kLongestUnderWay * 103 / 100 + kClockGrain;

// Two clocks differ by 2% at most, and the cluster's may be slewed by 0.5%.
Duration WithDrift(WorldTime time) { return std::chrono::ceil<Duration>(time * 103 / 100); }

class ReadChecker {
 public:
  ReadChecker(History& history, const Truth& truth)
      : history_(history), truth_(truth), oracle_(truth.oracle()) {}

  void Check(const Operation& operation) {
    operation_ = &operation;
    const std::optional<When> when = operation.when();
    const std::optional<Timestamp> ts = operation.ts();
    if (when && ts) CheckTimestamp(*when, *ts);
    if (ts && !when) Advance(*ts);
    std::visit([this](const auto& call) { CheckAnswer(call); }, operation.call);
  }

 private:
  void Expect(bool holds, std::string_view promise) {
    history_.Expect(holds, *operation_, promise);
  }

  Timestamp Advance(Timestamp ts) {
    Timestamp& seen = seen_[operation_->connection];
    return seen = std::max(seen, ts);
  }

  void CheckTimestamp(When when, Timestamp ts) {
    if (when.kind == When::Kind::kAt) Expect(ts == when.ts, "a read uses the timestamp asked for");
    if (when.kind == When::Kind::kAgo) CheckAge(when.ago, ts);
    if (when.kind == When::Kind::kAt || when.kind == When::Kind::kAgo) return;
    Expect(Advance(ts) == ts, "a connection never reads before what it has written or read");
    if (when.kind == When::Kind::kLatest) {
      Expect(ts >= truth_.LowerBound(operation_->sent), "LATEST is linearizable");
      Expect(ts >= truth_.NewestExpirySeen(operation_->sent), "an expired key never comes back");
    } else {
      Expect(ts >= truth_.LowerBound(operation_->sent - kMostStaleness),
             "RECENT is at most 5 s stale");
    }
  }

  void CheckAge(Duration age, Timestamp ts) {
    // The latest that the node can have taken the time to be. A state lasts until the next lands.
    const Duration held = HeldAfter(ts);
    const Timestamp clock = PastDoubt(ts, ts + held) + age;
    if (held > 0s) CheckHold(ts, ts + held);
    // What the clock gained is no time, and to count it would make the read too young. Between
    // steps it gains by slews alone.
    const auto step = history_.steps.upper_bound(ts);
    const auto is_within = [&](WorldTime when) {
      return when >= operation_->sent - age && when <= operation_->answered;
    };
    const Timestamp seen = seen_[operation_->connection];
    const bool stepped =
        std::ranges::any_of(history_.step_times, is_within) ||
        (step != history_.steps.end() &&
         (step->first <= seen || step->second <= operation_->answered + kLongestLook));
    const Duration gained = MostGained(clock - age, seen) + kGainGrain;
    Expect(clock + (stepped ? gained : std::min(gained, age / kSlewDivisor)) >= seen,
           "an age counts from after the connection's past");
    Expect(ts + age <= MostClock(operation_->answered), "a read by age is at least that old");
    Expect(ts <= truth_.UpperBound(operation_->answered - age * 99 / 100 + kClockGrain),
           "a read by age is at least that old, in true time");
    Expect(!truth_.LatestLacked(ts, operation_->answered - age * 99 / 100 + kSoonestShown),
           "an age shows no write long before LATEST did");
    // A node that is cut off counts on from its last news, which will do while it has that age.
    const WorldTime fresh = operation_->sent - kMostStaleness;
    bool in_time = false;
    for (Duration since{}; since <= age && !in_time; since += kLongestLook) {
      in_time = clock >= truth_.NewestAnswer(fresh - WithDrift(since + kLongestLook)) + since;
    }
    Expect(in_time, "a read by age is at most 5 s older than that");
    Expect(ts >= truth_.LowerBound(fresh - WithDrift(age)),
           "a read by age is at most 5 s older than that, in true time");
  }

  // An age may stop short of a write in doubt, if it falls before the next leader's start.
  Timestamp PastDoubt(Timestamp ts, Timestamp held_until) const {
    const auto doubt = history_.doubts.upper_bound(ts);
    if (doubt == history_.doubts.end() || doubt->first > held_until + 1us) return held_until;
    return std::max(held_until, doubt->second.until);
  }

  Duration HeldAfter(Timestamp ts) const {
    const auto hold = history_.holds.find(ts);
    Duration held = hold == history_.holds.end() ? 0s : hold->second - ts;
    if (auto run = history_.late_runs.upper_bound(ts);
        run != history_.late_runs.begin() && ts < (--run)->second.until) {
      held = std::max(held, run->second.held);
    }
    return held;
  }

  // A node says that nothing after `ts` had taken effect when the cluster's clock said `until`.
  void CheckHold(Timestamp ts, Timestamp until) {
    constexpr std::string_view kPromise =
        "an age leaves out a late write only while no client had seen it";
    const std::optional<WorldTime> seen = truth_.FirstSightAfter(ts);
    if (!seen) return;
    Expect(until <= MostClock(*seen), kPromise);
    // The clock is not always sighted, but each commit's timestamp was made after it was sent.
    for (const Timestamp from : truth_.States(ts + 1us, until)) {
      const std::optional<WorldTime> before = truth_.LastMomentAtOrBefore(from);
      const Duration time = until - from - (GainedBy(until) - GainedBy(from));
      // A node may know the clock a little ahead, which counts for much just before `until`.
      const Duration doubt = std::max(time * 3 / 100, from > ts + 1us ? kClockGrain : 0s);
      Expect(!before || *before + time - doubt < *seen, kPromise);
    }
  }

  Duration GainedBy(Timestamp ts) const {
    const auto later = history_.readings.upper_bound(ts);
    return later == history_.readings.begin() ? 0s : std::prev(later)->second;
  }

  Duration MostGained(Timestamp from, Timestamp until) const {
    const auto& gains = history_.gains;
    const auto first = gains.upper_bound(from);
    const auto last = gains.lower_bound(std::max(from, until));
    return (last == gains.end() ? *gains.rbegin() : *last).second.most -
           (first == gains.begin() ? 0s : std::prev(first)->second.least);
  }

  // No leader's clock had passed this at `when`, even if its successors lost time. A step may have
  // come at any moment since the sighting before the one that shows it.
  Timestamp MostClock(WorldTime when) const {
    Timestamp most;
    WorldTime previous{};
    std::optional<WorldTime> next;
    for (const ClockSighting& sighting : history_.clocks) {
      // A deposed leader may be sighted at the same moment as its successor.
      if (next && sighting.when > *next) break;
      most = std::max(most, sighting.clock + WithDrift(when - previous));
      if (sighting.when > when) {
        next = sighting.when;
      } else {
        previous = sighting.when;
      }
    }
    return next ? most : Timestamp::Max();
  }

  void CheckAnswer(const auto& /*call*/) {}

  void CheckAnswer(const GetCall& call) {
    const auto right = [&](const std::string& key, const Entry& entry) {
      const Entry truth = oracle_.Get(call.answer.ts, key);
      return entry.version == truth.version && entry.value_size == truth.value_size &&
             entry.expires_ts == truth.expires_ts &&
             entry.value ==
                 truth.value.Slice(std::min(call.part.offset, truth.value_size), call.part.size);
    };
    Expect(std::ranges::equal(call.keys, call.answer.entries, right), "a point read is exact");
  }

  void CheckAnswer(const RangeCall& call) {
    const auto& [range, reverse, limit, keys_only, format, filter, with_expired] = call.query;
    const Page& page = call.answer;
    std::vector<PageRow> rows = oracle_.Scan(page.ts, range);
    if (reverse) std::ranges::reverse(rows);
    if (page.next) {
      const auto past = [&](std::string_view a, std::string_view b) {
        return reverse ? a < b : a > b;
      };
      std::erase_if(rows, [&](const PageRow& row) { return past(row.key, *page.next); });
      const std::optional<Bound>& start = reverse ? range.upper : range.lower;
      Expect(
          !start || past(*page.next, start->key) || (start->inclusive && *page.next == start->key),
          "a scan advances");
    }
    std::deque<std::string> projections;
    if (filter) ApplyFilter(*filter, rows, projections);
    const auto same = [&](const PageRow& row, const PageRow& truth) {
      return row.key == truth.key && row.version == truth.version &&
             row.value == (keys_only ? "" : truth.value);
    };
    Expect(std::ranges::equal(page.rows, rows, same), "a page skips and repeats nothing");
    Expect(page.rows.size() <= limit, "a page keeps to its limit");
  }

  void CheckAnswer(const HashCall& call) {
    const std::vector<PageRow> rows = oracle_.Scan(call.answer.ts, call.range);
    const uint64_t content = Checksum(Encode(rows).view());
    const std::string& hex = call.answer.hex;
    Expect(call.answer.rows == rows.size() && hexes_.emplace(content, hex).first->second == hex &&
               contents_.emplace(hex, content).first->second == content,
           "digests are equal when rows are, and only then");
  }

  void CheckAnswer(const HistoryCall& call) {
    const auto same = [](const HistoryEntry& a, const HistoryEntry& b) {
      return a.version == b.version && a.value == b.value;
    };
    // What is left out shows how far the horizon has come, under the kindest reading.
    std::optional<Timestamp> horizon;
    for (const Timestamp at : truth_.StatesAndExpiries(truth_.LowerBound(operation_->sent),
                                                       truth_.UpperBound(operation_->answered))) {
      const std::vector<HistoryEntry> all = oracle_.History(at, call.key);
      const auto [ours, omitted] = std::ranges::mismatch(call.answer, all, same);
      if (ours != call.answer.end()) continue;
      Timestamp implied;
      if (omitted != all.end() && call.answer.size() < call.limit) {
        if (omitted->value && (call.answer.empty() || !call.answer.back().value)) continue;
        implied = omitted->value ? call.answer.back().version : omitted->version;
      }
      horizon = std::min(horizon.value_or(implied), implied);
    }
    Expect(horizon && call.answer.size() <= call.limit, "a key's history is exact");
    if (horizon) history_.horizons.push_back({operation_->answered, *horizon});
  }

  void CheckAnswer(const CheckpointCall& call) {
    const auto cut = history_.cuts.lower_bound(call.answer);
    Expect(cut == history_.cuts.end() || cut->second >= truth_.LowerBound(operation_->sent),
           "a checkpoint covers what was acknowledged before it was asked for");
  }

  History& history_;
  const Truth& truth_;
  const Oracle& oracle_;
  const Operation* operation_ = nullptr;
  std::map<size_t, Timestamp> seen_;  // By connection.
  std::map<uint64_t, std::string> hexes_;
  std::map<std::string, uint64_t> contents_;
};

// The store's clock is always right, so a date is off only by an error that it cannot show.
void CheckDates(History& history, const Truth& truth) {
  const bool no_fault = history.troubles.empty() && history.walls_wrong_until.empty();
  for (const auto& [when, ts, hidden] : history.dates) {
    if (!ts && no_fault) {
      history.Violate("the date at {} ns was refused with no fault", when.count());
    }
    if (ts && *ts > truth.UpperBound(when + kClockGrain - hidden.least)) {
      history.Violate("the date at {} ns gave {}, which is too new by {} us", when.count(), *ts,
                      (*truth.LastMomentAtOrBefore(*ts) - when) / 1us);
    }
    if (ts && truth.LatestLacked(*ts, when + kSoonestShown - hidden.least)) {
      history.Violate("the date at {} ns gave {}, before LATEST did", when.count(), *ts);
    }
    if (ts && *ts < truth.LowerBound(when - hidden.most)) {
      history.Violate("the date at {} ns gave {}, which is too old", when.count(), *ts);
    }
  }
}

}  // namespace

void CheckReads(History& history, const Truth& truth) {
  CheckDates(history, truth);
  ReadChecker checker(history, truth);
  for (const Operation& operation : history.operations) {
    if (operation.ok()) checker.Check(operation);
    if (const std::optional<When> when = operation.when();
        when && operation.Is(ErrorCode::kFuture)) {
      history.Expect(when->ts > truth.NewestAnswer(operation.sent) + kMaxFuture, operation,
                     "a timestamp near one that has been served is waited for");
    }
  }
}

}  // namespace varve::sim
