#include "sim/run/stage.h"

#include "base/limits.h"

namespace varve::sim {
namespace {

// The longest lease that a run sets, on the slowest clock.
constexpr Duration kLeaseAfterThaw = 3100ms;

bool HasSmallWindow(const Plan& plan) {
  return std::ranges::any_of(plan.nodes, [](const NodeOptions& node) {
    return node.tuning.window_spare_bytes < Tuning{}.window_spare_bytes;
  });
}

bool DoubtsTime(std::string_view branch) {
  return branch == "clock.majority_step" || branch == "clock.at_odds" ||
         branch == "clock.stood_still";
}

// The cluster's clock loses what its leaders' monotonic clocks lose, and follows the wall clocks.
// One that is wrong can outvote the store only on a leader that has no other peer.
bool MayDoubtTime(const History& history, const Plan& plan, WorldTime now) {
  const auto has_led = [&](const std::string& node) {
    return std::ranges::any_of(history.candidacies,
                               [&](const auto& entry) { return entry.second.node == node; });
  };
  std::vector<Duration> wall_errors = {0s};
  int64_t drift_ppm = 0;
  for (size_t i = 0; i < plan.nodes.size(); ++i) {
    const bool led = has_led(NodeName(i));
    wall_errors.insert(wall_errors.end(), led ? 2 : 1, history.worst_wall_errors.at(NodeName(i)));
    drift_ppm = std::max(drift_ppm, std::abs(plan.nodes[i].clock.drift_ppm));
  }
  std::ranges::sort(wall_errors, std::greater());
  WorldTime error = wall_errors.at(1) + now / 1'000'000 * drift_ppm;
  for (const StoppedClock& freeze : history.stopped_clocks) {
    if (has_led(freeze.node)) error += std::min(freeze.to, now) - freeze.from;
  }
  return error >= kClockTolerance / 2;
}

}  // namespace

Stage::Stage(uint64_t seed, Plan drawn)
    : Deployment(seed, drawn.settings, drawn.store.may_misplace), plan(std::move(drawn)) {
  history.first_settings = plan.settings;
  store().conditions() = plan.store;
  network().conditions() = plan.network;
  store().SetTap(std::bind_front(&StoreRecorder::Watch, &recorder));
  hooks().WatchStalls([this](Process& process, std::string_view point, Duration stall) {
    // The task sleeps by its node's clock, which drifts.
    const WorldTime length = process.TrueTimeOf(process.Now() + stall) - world().now();
    Note(Harm::kTaskHeld, process.name(), length, std::string(point));
  });
  hooks().WatchBranches(std::bind_front(&Stage::NoteBranch, this));
  network().WatchCacheTraffic(
      [this](const std::string& asker, Duration time) { Note(Harm::kAsking, asker, time); });
  // The first start is like any other after a long stop.
  history.troubles.push_back({Harm::kDown, "", "", -kForever, world().now()});
  for (const NodeOptions& options : plan.nodes) {
    machines.emplace_back(*this, NodeName(machines.size()), options).Start();
  }
}

Machine& Stage::CurrentMachine() {
  return *std::ranges::find(machines, Process::Current().name(), &Machine::name);
}

void Stage::NoteBranch(std::string_view branch) {
  // A node may learn better between two looks.
  if (branch.starts_with("read.leaves_out_") && CurrentMachine().serving()) {
    NoteHolds(*CurrentMachine().view());
  }
  if (branch == "cache.fill_awaits_pace") ++paced_fills_[&Process::Current()];
  if (branch == "cache.fill_goes_on") --paced_fills_[&Process::Current()];
  if (branch == "clock.stepped") history.step_times.push_back(world().now());
  // Slow answers alone can leave a date in doubt, but they excuse the refusal of no age.
  if (branch == "clock.undated" && MayDoubtTime(history, plan, world().now())) {
    Note(Harm::kTimeInDoubt, "", kForever);
  }
  if (DoubtsTime(branch)) {
    Note(Harm::kTimeInDoubt, "", kForever);
    if (!MayDoubtTime(history, plan, world().now())) {
      history.Violate("{} was reached at {} ns with no faulty clock", branch,
                      world().now().count());
    }
  }
  // A small window may let only one commit go in each round trip.
  if (const Duration latency = network().conditions().most_latency;
      branch == "forwarder.window_full" && latency > plan.network.most_latency &&
      HasSmallWindow(plan)) {
    Note(Harm::kWindowFull, Process::Current().name(), 2 * latency);
  }
  if (branch == "rescue.from_root" || branch == "pickup.jumped")
    NoteRescue(branch == "pickup.jumped");
  // A tiny ingest can fill and be pruned between two looks.
  if (branch == "follower.ingest_full")
    Note(Harm::kIngestFull, Process::Current().name(), kLongestLook);
}

Machine& Stage::Leader() {
  Machine* leader = &AnyMachine();
  int64_t epoch = 0;
  for (Machine& machine : machines) {
    if (!machine.serving()) continue;
    if (const ViewPtr view = machine.view();
        view->leading && view->leadership->epoch.number > epoch) {
      epoch = view->leadership->epoch.number;
      leader = &machine;
    }
  }
  return *leader;
}

void Stage::Note(Harm harm, std::string node, WorldTime length, std::string subject) {
  history.troubles.push_back(
      {harm, std::move(node), std::move(subject), world().now(), world().now() + length});
}

void Stage::NoteRescue(bool jumped) {
  const Machine& machine = CurrentMachine();
  if (!machine.serving()) return;
  const ViewPtr view = machine.view();
  if (!jumped) {
    rescued_from_[&Process::Current()] = view->applied_ts();
  } else if (const auto from = rescued_from_.extract(&Process::Current());
             from && from.mapped() < view->checkpoint->cut_ts()) {
    Note(Harm::kOutrun, machine.name(), 0s);
  }
}

Task<> Stage::Watch() {
  Random looks = world().Stream("looks");
  while (history.violations.empty()) {
    int leases = 0;
    for (Machine& machine : machines) {
      if (!machine.serving()) {
        // A start takes longer with many roots to search. Recovery checks that it ends.
        if (recorder.IsAsking(machine.name())) Note(Harm::kDown, machine.name(), 0s);
        continue;
      }
      Inspect(machine);
      // A thawed leader's lease runs on by its own clock. CheckReads shows that no read relies on
      // it.
      const auto thawing = [&](const StoppedClock& freeze) {
        return freeze.led && freeze.node == machine.name() &&
               world().now() <= freeze.to + kLeaseAfterThaw;
      };
      const Instant now = machine.process().Now();
      if (machine.view()->freshness.serving_until <= now) continue;
      if (std::ranges::any_of(history.stopped_clocks, thawing)) continue;
      history.clocks.push_back({world().now(), machine.view()->EstimateTime(now).ts});
      if (machine.view()->freshness.promise.until > now) ++leases;
    }
    if (leases > 1) {
      history.Violate("{} nodes hold a lease at {} ns", leases, world().now().count());
    }
    co_await Sleep(looks.Between(1ms, kLongestLook));
  }
}

void Stage::NoteHolds(const View& view) {
  const auto hold = [this](Timestamp first, Timestamp until) {
    Timestamp& known = history.holds[first - 1us];
    known = std::max(known, until);
  };
  for (const LateBatches::Entry& entry : view.late.entries()) {
    history.readings.emplace(entry.last, entry.gained);
    // No age reads past what is applied, and the next leader's clock may say those times again.
    if (!entry.IsPrompt()) hold(entry.first, std::min(entry.earliest, view.applied_ts()));
  }
  const ClusterState& state = *view.state;
  for (const Calendar::Line& line : state.calendar.lines) {
    if (line.blur > 0s) {
      Doubt& doubt =
          history.doubts.try_emplace(line.from, Doubt{.seen = world().now()}).first->second;
      doubt.until = std::max(doubt.until, line.until + line.blur);
    }
    if (line.held == 0s || line.blur > 0s) continue;
    const Timestamp until = state.calendar.LateUntil(line, view.dated_ts);
    hold(line.from, line.anchor + line.held);
    if (line.disputed) continue;
    LateRun& run = history.late_runs[line.anchor];
    run = {std::max(run.until, until), line.held};
  }
}

void Stage::InspectTimeline(const View& view) {
  history.gains.emplace(view.applied.ts,
                        Lead{-view.state->timeline.spans.back().steady.most, view.applied.gained});
  history.steps.emplace(view.state->timeline.stepped.ts, world().now());
  for (const ClusterTime time : {view.applied, view.state->timeline.stepped}) {
    history.readings.emplace(time.ts, time.gained);
  }
  NoteHolds(view);
  if (view.dated_ts > std::exchange(dated_ts_, std::max(dated_ts_, view.dated_ts))) {
    for (Duration ago = 500ms; ago < 1min; ago = ago * 5 / 4) {
      const Duration when = std::chrono::floor<Duration>(world().now()) - ago;
      const Result<Timestamp> ts = view.AtDate(World::kGenesis + when);
      if (ts.ok() && (*ts > view.dated_ts || *ts < view.horizon())) continue;
      Lead hidden;
      for (const auto& [error, until] : history.walls_wrong_until) {
        if (std::chrono::abs(error) <= 2 * kClockTolerance && when - 2 * kClockTolerance <= until) {
          hidden = Hull(hidden, {error, error});
        }
      }
      history.dates.push_back({when, ts.ok() ? std::optional(*ts) : std::nullopt, hidden});
    }
  }
}

void Stage::Inspect(Machine& machine) {
  const ViewPtr view = machine.view();
  history.longest_lease = std::max(history.longest_lease, view->state->settings.lease);
  const auto garbled = [&](const Trouble& trouble) {
    return trouble.harm == Harm::kGarbled && trouble.node == machine.name();
  };
  if (view->damage && std::ranges::none_of(history.troubles, garbled)) {
    history.Violate("{} sees damage: {}", machine.name(), *view->damage);
  }
  if (const Instant alarm = machine.node().freezes().long_noticed_at();
      alarm != kLongAgo && alarm != std::exchange(alarms_[&machine.process()], alarm)) {
    history.troubles.push_back(
        {Harm::kAlarmed, machine.name(), "", world().now() - kLongestLook, world().now()});
  }
  // A reader that joins such a fill waits with it, for seconds at the slowest pace that is drawn.
  if (paced_fills_[&machine.process()] > 0)
    Note(Harm::kFetching, machine.name(), kLongestLook, "tables/");
  // From here a leader slows writes.
  if (const Tuning& tuning = machine.options().tuning;
      view->generations.size() > 1 &&
      2 * view->ingest_bytes() >= tuning.ingest_bytes + tuning.generation_bytes) {
    Note(Harm::kIngestFull, machine.name(), kLongestLook);
  }
  // A follower stops reading the log even if all of it is in one generation (W7).
  if (!view->leading && view->checkpoint->id() < view->committed_checkpoint.id &&
      view->ingest_bytes() >= machine.options().tuning.ingest_bytes) {
    Note(Harm::kIngestFull, machine.name(), kLongestLook);
  }
  if (view->horizon() < std::exchange(horizons_[&machine.process()], view->horizon())) {
    history.Violate("the horizon of {} moved back to {}", machine.name(), view->horizon());
  }
  if (history.horizons.empty() || view->horizon() > history.horizons.back().horizon) {
    history.horizons.push_back({world().now(), view->horizon()});
  }
  InspectTimeline(*view);
  const Checkpoint& checkpoint = *view->checkpoint;
  const int64_t epoch = view->leadership->epoch.number;
  auto& [followed, joined_with] =
      joined_.try_emplace(&machine.process(), epoch, std::nullopt).first->second;
  if (std::exchange(followed, epoch) != epoch) joined_with = checkpoint.id();
  // A node that learns of a leader from its checkpoint has not been able to tell it anything.
  const bool is_unknown =
      joined_with == checkpoint.id() && checkpoint.manifest().cut.leadership.epoch.number == epoch;
  if (!is_unknown && !store().Read(ManifestName(checkpoint.manifest().ref))) {
    history.stranded.emplace(std::pair(machine.name(), checkpoint.id()), world().now());
  }
  if (!history.cuts.empty() && checkpoint.id() < history.cuts.rbegin()->first) {
    Note(Harm::kOutdated, machine.name(), kLongestLook);
  }
  if (history.cuts.emplace(checkpoint.id(), checkpoint.cut_ts()).first->second !=
      checkpoint.cut_ts()) {
    history.Violate("there are two checkpoints numbered {}", checkpoint.id());
  }
}

}  // namespace varve::sim
