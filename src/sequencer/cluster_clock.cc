#include "sequencer/cluster_clock.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include <spdlog/spdlog.h>

#include "base/executor.h"
#include "base/hooks.h"
#include "base/limits.h"
#include "store/date.h"

namespace varve {
namespace {

// The clock runs at most one part in this many fast or slow.
constexpr int kSlewDivisor = 200;
// A smaller change in how far it is behind is not worth a new state in the log.
constexpr Duration kLagResolution = 10ms;
// The same for how far the store's clock is ahead, whose dates are coarse.
constexpr Duration kLeadResolution = 250ms;
// A clock that has moved further than this during a dispute may have been the one that was wrong.
constexpr Duration kMostInnocentMove = 100ms;
// A follower that is in touch asks the time several times in this.
constexpr Duration kLatelyHeard = 500ms;
// The store's dates may be too coarse for each one to show that the clock is off, so an objection
// stands for this long.
constexpr Duration kObjectionLife = 3s;
constexpr Duration kWarningInterval = 10s;

// How far the wall clocks are ahead of the cluster's.
struct Votes {
  Duration most_at_least;  // More than half lead by at least this.
  Duration half_at_least;
  Duration most_at_most;
};

Votes Count(std::vector<ClockLead>& leads) {
  const size_t middle = leads.size() / 2;
  std::ranges::sort(leads, {}, &ClockLead::least);
  Votes votes{leads[(leads.size() - 1) / 2].least, leads[middle].least};
  std::ranges::sort(leads, {}, &ClockLead::most);
  votes.most_at_most = std::max(votes.half_at_least, leads[middle].most);
  return votes;
}

void JoinClosest(std::vector<TimeSpan>& spans) {
  const auto gap_after = [&](size_t i) { return spans[i + 1].from - spans[i].until; };
  const size_t i = std::ranges::min(std::views::iota(size_t{0}, spans.size() - 1), {}, gap_after);
  spans[i + 1].from = spans[i].from;
  spans.erase(spans.begin() + static_cast<ptrdiff_t>(i));
}

// `span` must end no earlier than those before it.
void DoubtDates(TimeSpan span, ClusterState& state) {
  std::vector<TimeSpan>& spans = state.earlier_doubts;
  spans.push_back(state.doubtful_dates);
  std::erase_if(spans, [&](TimeSpan earlier) { return earlier.until <= state.horizon; });
  for (; !spans.empty() && spans.back().until >= span.from; spans.pop_back()) {
    span.from = std::min(span.from, spans.back().from);
  }
  if (spans.size() > kMostEarlierDoubts) JoinClosest(spans);
  state.doubtful_dates = span;
}

// Commits made while the clock was behind would be found at dates before they were made.
void DoubtUntilStep(Timestamp behind_since, ClusterState& state) {
  DoubtDates({behind_since, state.last_step_ts}, state);
  state.disputed_since.reset();
  state.ages_from = state.last_step_ts;
}

bool GaveWay(const ClusterState& state) {
  return std::chrono::abs(state.moved_in_dispute) > kMostInnocentMove;
}

// The dates are served again only if the other clocks came round to the cluster's.
void EndDispute(Timestamp now, ClusterState& state) {
  const std::optional<Timestamp> since = std::exchange(state.disputed_since, std::nullopt);
  if (since && GaveWay(state) && state.doubtful_dates.until != Timestamp::Max()) {
    DoubtDates({*since, now}, state);
  }
}

// The last leader's clock may itself have been behind the one that was heard, so what it stamped
// can be younger than the made-up time would show.
void NoteMadeUp(TimeSpan span, ClusterState& state) {
  std::vector<TimeSpan>& spans = state.made_up;
  if (spans.size() == kMostMadeUpSpans) {
    // Counted as later than it was, the oldest only holds the horizons back for longer.
    spans[1].from = spans[1].from - (spans[0].until - spans[0].from);
    spans.erase(spans.begin());
  }
  spans.push_back(span);
}

// How long the last batch took to get here, which has left the clock at `now`. The last leader's
// clock says so if it was heard to its end, and otherwise only the wall clocks can. Its word was
// delayed too, and is not believed alone beyond the tolerance, so what two clocks have `agreed` on
// is the least.
Duration LostTime(const View& view, Timestamp now, Timestamp by_dates, Timestamp agreed) {
  const std::optional<ClusterTime>& told = view.freshness.clock;
  if (!told || told->ts + kLatelyHeard < view.applied_ts()) return by_dates - now;
  const Timestamp leaders = view.EstimateTime(Now()).ts;
  return (leaders <= now + kClockTolerance ? std::max(leaders, agreed) : agreed) - now;
}

}  // namespace

// Not from the View's estimate: that may follow an earlier leader's clock, which later epochs fell
// behind, and jumping to it would age pins and history.
ClusterClock::ClusterClock(const Store& store, const View& view)
    : store_(store),
      watch_(store, view.applied_by),
      origin_(view.applied),
      origin_at_(view.applied_by),
      followed_at_(Now()),
      last_(view.applied_ts()) {}

ClusterTime ClusterClock::Read() const {
  return {std::max(origin_.ts + Elapsed(origin_at_, Now()), last_), origin_.gained};
}

ClusterTime ClusterClock::Next() {
  last_ = std::max(Read().ts, last_ + 1us);
  return {last_, origin_.gained};
}

void ClusterClock::Resume(const View& view, ClusterState& state) {
  // A node that never heard a leader is starting cold. Otherwise the last leader's clock must be
  // one of the two, since this machine and the store may share a wrong one.
  const bool cold = !view.freshness.clock;
  const Timestamp later = LaterDate(store_);
  // The clock stays as far behind as it was, or ages past the step would be too young by that.
  Timestamp dated = EarlierDate(store_) - (state.disputed_since ? 0s : state.clock_lag);
  // No other node can show that this one is a little fast, but a date that is exact does.
  if (cold && store_.has_exact_date()) dated = std::min(dated, store_.date().value_or(dated));
  Timestamp reached = dated;
  if (!cold) {
    // Its last word may have waited through a pause, which both wall clocks then show.
    const Timestamp told = view.EstimateTime(Now()).ts;
    reached = std::max(std::min(later, told), std::min(reached, told + view.freshness.clock_slack));
  }
  if (const TimeSpan lost = state.lost_history; lost.until == Timestamp::Max()) {
    // The cluster that was backed up may have used any timestamp up to the true date, and none may
    // be used again. So this once, the clock goes by the latest of its witnesses.
    reached = std::max(later, state.restored_on);
    if (reached > EarlierDate(store_) + kClockTolerance) {
      spdlog::warn(
          "the clocks of this node, the store and the restore differ by {} ms, and the "
          "cluster's starts from the latest",
          (reached - EarlierDate(store_)) / 1ms);
      state.doubtful_dates = lost;
    }
  }
  // Wall clocks that are not to be believed cannot say for how long every node was down.
  const bool in_doubt = state.disputed_since || later + kClockTolerance < Read().ts ||
                        state.doubtful_dates.until == Timestamp::Max();
  const Duration behind = reached - Read().ts;
  if (behind > (cold ? 0s : kClockTolerance)) {
    Adjust(behind);
    // Before the first epoch there is no history for the step to put at risk.
    if (view.leadership->epoch.number > 1) {
      REACHED(cold ? "clock.cold_start_step" : "clock.stall_step");
      state.last_step_ts = Read().ts;
      if (const auto since = state.disputed_since) DoubtUntilStep(*since, state);
    }
  } else if (const Duration lost =
                 LostTime(view, Read().ts, std::min(reached, dated), /*agreed=*/reached);
             lost > 0s) {
    // Such losses would add up to a step.
    REACHED("clock.handover_made_up");
    NoteMadeUp({Read().ts, Read().ts + lost}, state);
    Adjust(lost);
  }
  in_time_ts_ = Read().ts;
  // With no dispute open, time that all the nodes' clocks have lost will open one.
  if (state.disputed_since) {
    store_objected_at_ = Now();
    watch_.Inherit(in_time_ts_ + state.store_lead);
  }
  if (in_doubt && (cold || behind > kClockTolerance)) {
    REACHED("clock.downtime_unknown");
    state.ages_from = in_time_ts_;
  }
}

bool ClusterClock::Follow(std::vector<ClockLead> leads, Timestamp as_of, bool may_step,
                          ClusterState& state) {
  // A pause between the readings would count as every clock's lead.
  if (Read().ts > as_of + kMostInnocentMove) return false;
  const Votes votes = Count(leads);
  const Duration most_slew = Elapsed(std::exchange(followed_at_, Now()), Now()) / kSlewDivisor;
  auto& disputed_since = state.disputed_since;
  TimeSpan& doubtful = state.doubtful_dates;
  Duration& lag = state.clock_lag;
  if (may_step && votes.most_at_least > kClockTolerance) {
    REACHED("clock.majority_step");
    Adjust(votes.most_at_least);
    unnoted_move_ = {};
    state.last_step_ts = Read().ts;
    DoubtUntilStep(disputed_since.value_or(in_time_ts_), state);
    in_time_ts_ = state.last_step_ts;
    lag = {};
    store_objected_at_ = kLongAgo;
    if (StoreObjects()) Dispute("the store's clock", state);
    NoteStoreLead(state);
    return true;
  }
  const Duration error = std::clamp({}, votes.most_at_least, votes.most_at_most);
  Adjust(std::clamp(error, -most_slew, most_slew));

  const bool moved = NoteMove(state);
  const std::tuple before(disputed_since, doubtful, lag);
  // While most nodes abstain, as when they are stopped before the leader, nothing shows the lag.
  if (const Duration now_behind = std::clamp(error, {}, kClockTolerance);
      votes.most_at_least != Duration::min() &&
      std::chrono::abs(now_behind - lag) > kLagResolution) {
    lag = now_behind;
  }
  const bool store_objects = StoreObjects();
  if (votes.half_at_least > kClockTolerance) {
    Dispute("half of the nodes' and store's clocks", state);
  } else if (store_objects) {
    Dispute("the store's clock", state);
  } else if (votes.most_at_most <= kClockTolerance) {
    in_time_ts_ = std::max(in_time_ts_, store_heard_ts_);
    EndDispute(Read().ts, state);
  }

  if (votes.most_at_most < -kClockTolerance && doubtful.until != Timestamp::Max()) {
    REACHED("clock.found_ahead");
    // Nothing shows since when: the wall clocks may have been as wrong until just now.
    doubtful = {{}, Timestamp::Max()};
    spdlog::warn(
        "the cluster's clock is {} ms ahead of most wall clocks, so reads by date are refused",
        -votes.most_at_most / 1ms);
  } else if (doubtful.until == Timestamp::Max() && votes.most_at_least > -kClockTolerance / 2) {
    doubtful.until = Read().ts;
  }
  return NoteStoreLead(state) || moved || std::tuple(disputed_since, doubtful, lag) != before;
}

std::optional<ClockLead> ClusterClock::StoreVote(Timestamp now) const {
  const std::optional<Timestamp> date = StoreDate(store_);
  if (!date) return std::nullopt;
  ClockLead vote{*date - now, *date - now};
  // A date that this machine's clock does not bear out may only be coarse or delayed. So it takes
  // the latest that the store's clock can say to find the cluster's ahead.
  if (const std::optional<ClockLead> bounds = watch_.Lead(now); bounds && !AgreesWithOwn(*date)) {
    vote.most = std::max(vote.most, std::min<Duration>(bounds->most, -kClockTolerance));
  }
  return vote;
}

void ClusterClock::OnConfirmed(Timestamp closed, Instant began) {
  watch_.OnReply(began);
  if (!has_loss()) store_heard_ts_ = closed;
}

bool ClusterClock::IsBehindStore() const {
  const std::optional<ClockLead> lead = watch_.Lead(Read().ts);
  return lead && lead->least > kClockTolerance;
}

bool ClusterClock::NoteLoss(ClusterState& state) {
  if (!has_loss()) return false;
  REACHED("clock.stood_still");
  if (Now() >= warned_at_ + kWarningInterval) {
    warned_at_ = Now();
    spdlog::warn(
        "the cluster's clock may have stood still, so no age is counted past now. If no machine "
        "was frozen, check that the store's servers agree on the time");
  }
  frozen_ = false;
  watch_.ForgetLoss();
  state.ages_from = Read().ts;
  return true;
}

// The store cannot move the clock against the nodes, but they may all be wrong together.
bool ClusterClock::StoreObjects() {
  const std::optional<ClockLead> lead = watch_.Lead(Read().ts);
  if (lead && (lead->least > kClockTolerance || lead->most < -kClockTolerance)) {
    store_objected_at_ = Now();
  }
  return Now() < store_objected_at_ + kObjectionLife;
}

bool ClusterClock::NoteStoreLead(ClusterState& state) const {
  // The bound does not rise with a loss that is too short to show, so such losses add up.
  const std::optional<Timestamp> bound = watch_.Bound();
  const Duration lead = bound && state.disputed_since ? *bound - Read().ts : 0s;
  Duration& noted = state.store_lead;
  if (noted == lead ||
      (lead != 0s && noted > lead - kLeadResolution && noted < lead + kLeadResolution)) {
    return false;
  }
  noted = lead;
  return true;
}

bool ClusterClock::NoteMove(ClusterState& state) {
  if (!state.disputed_since || GaveWay(state)) unnoted_move_ = {};
  if (std::chrono::abs(unnoted_move_) < kLagResolution) return false;
  state.moved_in_dispute += std::exchange(unnoted_move_, {});
  return true;
}

void ClusterClock::Dispute(std::string_view witness, ClusterState& state) const {
  if (state.disputed_since) return;
  REACHED("clock.disputed");
  state.disputed_since = in_time_ts_;
  state.moved_in_dispute = {};
  spdlog::warn("the cluster's clock is over {} ms off {}, so new dates are refused",
               kClockTolerance / 1ms, witness);
}

void ClusterClock::Adjust(Duration change) {
  origin_.ts = origin_.ts + change;
  unnoted_move_ += change;
  origin_.gained += std::max(change, Duration{});
}

}  // namespace varve
