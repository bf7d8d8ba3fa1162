#include "time/cluster_clock.h"

#include <algorithm>
#include <map>
#include <ranges>

#include <spdlog/spdlog.h>

#include "base/async.h"
#include "base/hooks.h"
#include "base/limits.h"
#include "log/record.h"
#include "store/date.h"
#include "time/lost_time.h"

namespace varve {
namespace {

// A node that has not heard the leader's time for this long is no witness of new timestamps.
constexpr Duration kLatelyHeard = 1s;
// No date is settled meanwhile, but without the listing some would be refused for good.
constexpr Duration kListingPatience = 1min;
constexpr Duration kFollowInterval = 250ms;
constexpr Duration kWarningInterval = 1min;
constexpr Duration kLongDispute = 10s;

Duration Resolution(const Store& store) { return store.has_exact_date() ? kClockGrain : 1s; }
// A store that may round up may round to the nearest second instead.
Duration RoundingDoubt(const Store& store) { return store.may_round_dates_up() ? 1s : 0s; }

// More than half of the clocks lead by at least the one bound, and by at most the other.
Lead Median(std::vector<Lead> leads) {
  std::ranges::sort(leads, {}, &Lead::least);
  const Duration least = leads[(leads.size() - 1) / 2].least;
  // An upper bound may be from before a freeze of the leader, which the lower one shows.
  const Duration half_at_least = leads[leads.size() / 2].least;
  std::ranges::sort(leads, {}, &Lead::most);
  return {least, std::max(half_at_least, leads[leads.size() / 2].most)};
}

// How far two clocks have come. If this node has heard a leader, that one's must be among them,
// since this machine and the store may share a wrong one.
Timestamp Reached(const Store& store, const View& view) {
  // The cluster that was backed up may have used any timestamp up to the true date, and none may be
  // used again. So a restored one starts from the latest of its witnesses (G3).
  if (view.state->lost_history.until >= view.applied_ts()) {
    return std::max(LaterDate(store), view.state->restored_on);
  }
  const Timestamp both = EarlierDate(store);
  if (!view.heard.time) return both;
  // The leader's last word may have waited through a pause, or its clock have drifted through an
  // outage. Both wall clocks then show that.
  const Timestamp told = view.EstimateTime(Now()).ts;
  const Duration slack = view.heard.slack + (told - view.applied_ts()) / kGainDivisor;
  return std::max(std::min(LaterDate(store), told), std::min(both, told + slack));
}

// What the new clock says at `view.applied_by`.
ClusterTime Origin(const Store& store, const View& view) {
  Timestamp reached = Reached(store, view);
  // No timestamp that a lost write may have had is used again (H9).
  for (const TimeSpan& lost : view.state->lost_tails) reached = std::max(reached, lost.until);
  const Duration behind = reached - (view.applied_ts() + Elapsed(view.applied_by, Now()));
  if (behind <= 0s) return view.applied;
  REACHED(view.heard.time ? "clock.handover_made_up" : "clock.cold_start_step");
  return {view.applied_ts() + behind, view.applied.gained + behind};
}

// The close of the first batch with commits that the same leader closed after it had confirmed
// `batch`. An empty one would not do, since the timeline does not say when those were closed.
std::optional<Timestamp> FirstCommitsAfter(const UndatedBatches& batches,
                                           const UndatedBatch& batch) {
  const auto later = std::ranges::find_if(batches, [&](const UndatedBatch& other) {
    return other.epoch == batch.epoch && other.has_commits && other.changes_rows &&
           other.confirmed_ts >= batch.closed.ts && other.closed.ts > batch.closed.ts;
  });
  return later == batches.end() ? std::nullopt : std::optional(later->closed.ts);
}

}  // namespace

ClusterClock::ClusterClock(Store& store, const View& view)
    : store_(store),
      origin_(Origin(store, view)),
      origin_at_(view.applied_by),
      followed_at_(Now()),
      last_(view.applied_ts()),
      stamped_(last_),
      dater_(Read(), followed_at_, Resolution(store)),
      readings_(view.dated_ts, WallReading::Take()),
      span_from_(Next()) {
  // An empty span, which is logged at once. So the time with no leader is known to hold no commits,
  // however soon this one dies.
  OnConfirmed(view.applied, /*last=*/false);
  began_behind_ = Executor::Current().WallTime() - Read().ts;
  HearNodes({{{began_behind_, began_behind_}, Timestamp::Max()}});
  Step({}, {});
  UndatedBatches batches = *view.undated;
  std::optional<Epoch> doubted;
  for (UndatedBatch& batch : batches) {
    const bool only_refusals = batch.stamping && batch.stamping->first == batch.stamping->last;
    batch.has_commits &= batch.closed.ts > view.dated_ts && !only_refusals;
  }
  for (UndatedBatch& batch : batches) {
    // A date that shows a batch shows all earlier ones too.
    const bool shows_rows = batch.changes_rows || doubted == batch.epoch;
    if (batch.has_commits && shows_rows && !TellsOfConfirmation(batches, batch)) {
      doubted = batch.epoch;
      REACHED("clock.confirmation_never_logged");
      batch.in_doubt_until = FirstCommitsAfter(batches, batch).value_or(span_from_.ts);
    } else if (const LateBatches::Entry* late = view.late.Find(batch.closed.ts)) {
      batch.under_way = late->earliest - late->last;
    }
    if (const std::optional<ClusterTime> told = view.WritersTime(batch.closed.ts, followed_at_)) {
      const Duration age = told->steady() - batch.closed.steady();
      batch.age_when_read = std::max(age - Elapsed(batch.read_at, followed_at_), {});
    }
  }
  if (std::ranges::any_of(batches, &UndatedBatch::has_commits)) {
    readings_.Inherit(batches, {});  // For a cut that comes before the listing.
    listing_.Spawn(Inherit(std::move(batches), span_from_.ts));
  }
}

// If this node read these batches late, as after every node was down, only the store knows when
// they were written.
Task<> ClusterClock::Inherit(UndatedBatches batches, Timestamp first_ts) {
  const std::string after = RecordName({batches.front().epoch, batches.front().slot});
  const Instant deadline = Now() + kListingPatience;
  std::map<std::string, std::optional<Timestamp>> dates;
  Duration resolution = 1s;
  std::optional<WallReading> by_store;
  for (Backoff backoff(20ms, 200ms); Now() < deadline; co_await backoff.Wait()) {
    const Instant asked_at = Now();
    const Result<std::vector<ObjectInfo>> listed =
        co_await store_
            .List(std::string(kLogPrefix), after.substr(0, after.size() - 1), Lane::kClient)
            .OrAt(deadline, TimedOut());
    if (!listed.ok()) continue;
    by_store = {DateOf(store_) + Resolution(store_) + RoundingDoubt(store_), asked_at};
    for (const ObjectInfo& object : *listed) {
      if (!object.modified) continue;
      dates[object.name] = Unrounded(store_, *object.modified);
      if (!IsWholeSecond(*object.modified)) resolution = 0s;
    }
    break;
  }
  for (UndatedBatch& batch : batches) batch.landed = dates[RecordName({batch.epoch, batch.slot})];
  DoubtUnwitnessed(batches, first_ts);
  readings_.Inherit(batches, resolution + RoundingDoubt(store_), by_store);
  dater_.Inherit(std::move(batches));
}

// A batch that a panel confirmed may have no record of its own time, and its seats may all have
// stood still. If this node did not see it soon either, nothing shows when it took effect.
void ClusterClock::DoubtUnwitnessed(UndatedBatches& batches, Timestamp first_ts) const {
  Timestamp seen = Timestamp::Max();
  for (UndatedBatch& batch : batches | std::views::reverse) {
    seen = std::min({seen, At(batch.read_at) - batch.age_when_read, batch.landed.value_or(seen)});
    if (batch.has_commits && batch.may_precede_record && seen > batch.closed.ts + kClockTolerance) {
      batch.in_doubt_until = first_ts;
    }
  }
}

ClusterTime ClusterClock::Read() const { return {std::max(At(Now()), last_), origin_.gained}; }

ClusterTime ClusterClock::Next() {
  last_ = std::max(Read().ts, last_ + 1us);
  return {last_, origin_.gained};
}

bool ClusterClock::Stamp(Batch& batch, bool last, const Witnesses& witnesses, ClusterState& state) {
  batch.stamping = ReadWall(batch.verdicts);
  batch.confirmed_late = readings_.TakeLateConfirmations();
  if (Now() - asked_at_ >= kFollowInterval) Follow(witnesses);
  const bool changed = Settle(last, state);
  batch.closed = Next();
  batch.dated_ts = state.timeline.dated_ts();
  return changed;
}

void ClusterClock::Follow(const Witnesses& witnesses) {
  asked_at_ = Now();
  const Timestamp as_of = Read().ts;
  const std::vector<NodeClock> nodes = witnesses.clocks(as_of);
  const bool may_step = witnesses.settled();
  nodes_ = std::ssize(nodes);
  // A pause between the readings would count as every clock's lead.
  if (Read().ts > as_of + kClockGrain) return;
  HearNodes(nodes);

  std::vector<Lead> votes(nodes.size());
  std::ranges::transform(nodes, votes.begin(), &NodeClock::lead);
  // Fewer than three clocks cannot outvote a wrong one. So the store's votes too, and sides with
  // this node's if it may be the same.
  if (const Lead own = votes.front(); votes.size() < 3) {
    votes.push_back(Hull(own, StoreLead()) == StoreLead() ? own : StoreLead());
  }
  const Lead most = Median(std::move(votes));
  const Duration most_slew =
      std::min(Elapsed(std::exchange(followed_at_, Now()), Now()) / kSlewDivisor, kClockGrain);
  if (may_step && most.least > kClockTolerance) {
    REACHED("clock.majority_step");
    Step(most.least, /*leap=*/most.least - std::clamp(began_behind_, {}, most.least));
  } else {
    // Of the times that most clocks allow, this node's is the one that is known to a microsecond.
    const WallReading wall = WallReading::Take();
    const Duration own = wall.date - At(wall.at);
    const Duration wanted = std::chrono::abs(own) <= kClockGrain ? own : 0s;
    const Duration least = most.least - std::max(At(wall.at) - as_of, {});
    Adjust(std::clamp(std::clamp(wanted, least, most.most), -most_slew, most_slew));
  }
  if (may_step) began_behind_ = {};
}

Lead ClusterClock::StoreLead() const {
  return dater_.store_lead() + Lead{-origin_.gained, -origin_.gained};
}

void ClusterClock::HearNodes(const std::vector<NodeClock>& nodes) {
  const Lead store = StoreLead();
  const Timestamp now = Read().ts;
  Timestamp after = now;
  std::vector<Lead> leads;
  for (const NodeClock& node : nodes) {
    if (node.heard_ts < now - kLatelyHeard) continue;
    leads.push_back(node.lead);
    after = std::min(after, node.heard_ts);
  }
  if (leads.empty()) return;
  // The store's readings are up to a second old, and the steady clock may have drifted since.
  if (leads.size() == 2) leads.push_back(store + Lead{-2 * kClockGrain, 2 * kClockGrain});
  Lead lead = Median(leads);
  // A lone clock that is behind both the store's and the cluster's is outvoted by them.
  if (leads.size() == 1) {
    lead = {std::max(lead.least, std::min(store.least, {})),
            std::max(lead.most, std::min(store.most, {}))};
  } else {
    const Duration own = nodes.front().lead.most;
    readings_.HearNodes(lead + Lead{-own, -own}, now - after, WallReading::Take());
  }
  dater_.HearNodes(lead + Lead{origin_.gained, origin_.gained}, after);
}

std::optional<Stamping> ClusterClock::ReadWall(const std::vector<Verdict>& verdicts) {
  const WallReading wall = WallReading::Take();
  last_ = std::max(At(wall.at), last_ + 1us);
  const auto commit = std::ranges::find_if(
      verdicts, [this](const Verdict& verdict) { return verdict.receipt.ts > stamped_; });
  stamped_ = last_;
  return readings_.Close(commit == verdicts.end() ? last_ : commit->receipt.ts, last_, wall);
}

void ClusterClock::OnConfirmed(ClusterTime closed, bool last) {
  const Timestamp date = DateOf(store_);  // First, so that a pause here only widens the reading.
  dater_.HearStore(date, closed, Read(), last);
  const WallReading wall = WallReading::Take();
  readings_.HearStore(date, Resolution(store_) + RoundingDoubt(store_), wall);
  if (last) readings_.Confirm(wall);
  held_.clear();
}

void ClusterClock::OnHeld(ClusterTime closed) {
  held_.emplace_back(closed, readings_.Confirm(WallReading::Take()));
}

void ClusterClock::OnRecorded(Timestamp closed) {
  while (!held_.empty() && held_.front().first.ts < closed) held_.pop_front();
  if (held_.empty() || held_.front().first.ts > closed) return;
  const auto [after, asked] = held_.front();
  held_.pop_front();
  const Timestamp date = DateOf(store_);
  dater_.HearStore(date, after, Read());
  readings_.HearStore(date, Resolution(store_) + RoundingDoubt(store_), asked, WallReading::Take());
}

void ClusterClock::OnFrozen() {
  REACHED("clock.stood_still");
  Step({}, /*leap=*/kMaxLag);
  frozen_ts_ = span_from_.ts;
}

bool ClusterClock::Settle(bool last, ClusterState& state) {
  Timeline& timeline = state.timeline;
  const bool stepped = timeline.stepped.ts != stepped_.ts;
  if (stepped) {
    REACHED("clock.stepped");
    const Duration lead = DateOf(store_) + Resolution(store_) - Read().ts;
    state.lead_at_step = std::min(lead, UndatedLead(state, store_));
    timeline.stepped = stepped_;
  }
  if (!listing_.empty()) return stepped;
  const bool bounds_moved = dater_.Settle(Read(), !last, timeline);
  const bool lines_moved = readings_.Settle(timeline.dated_ts(), state.calendar);
  if (bounds_moved) {
    const Timestamp belied_ts = timeline.belied_ts();
    for (Calendar::Line& line : state.calendar.lines) line.disputed |= line.from <= belied_ts;
  }
  const Timeline::Span& span = timeline.spans.back();
  const bool far_off = bounds_moved && span.from >= origin_.ts &&
                       (span.date.least < -kClockTolerance || span.date.most > kClockTolerance);
  if ((far_off || readings_.disputed_for() > kLongDispute) &&
      Now() >= warned_at_ + kWarningInterval) {
    warned_at_ = Now();
    const Lead all = Hull(span.date, span.store);
    spdlog::warn(
        "the clocks of the nodes and the store are {} to {} ms ahead of the cluster's. Reads by "
        "date are refused near any write while those disagree",
        all.least / 1ms, all.most / 1ms);
  }
  return stepped || bounds_moved || lines_moved;
}

void ClusterClock::Adjust(Duration change, Duration leap) {
  dater_.Close(span_from_, Next(), leap);
  origin_.ts = origin_.ts + change;
  origin_.gained += std::max(change, Duration{});
  span_from_ = Next();
}

void ClusterClock::Step(Duration change, Duration leap) {
  Adjust(change, leap);
  stepped_ = span_from_;
}

}  // namespace varve
