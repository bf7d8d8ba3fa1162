#include "sim/run/nemesis.h"

#include <spdlog/spdlog.h>

#include "base/limits.h"
#include "log/record.h"
#include "sim/run/seat_faults.h"

namespace varve::sim {
namespace {

void Announce(std::string_view fault, const Machine& victim, Duration length) {
  spdlog::info("FAULT: {} ({}, {} ms)", fault, victim.name(), length / 1ms);
}

Task<bool> Catches(const SimStore::Trap& trap, Duration within) {
  for (const Instant deadline = Now() + within; trap.caught().empty(); co_await Sleep(1ms)) {
    if (Now() > deadline) co_return false;
  }
  co_return true;
}

}  // namespace

Nemesis::Nemesis(Stage& stage)
    : stage_(stage),
      kinds_(Skewed<Fault>(
          schedule_,
          {&Nemesis::Kill,          &Nemesis::Terminate,       &Nemesis::Freeze,
           &Nemesis::Freeze,        &Nemesis::FreezeWithClock, &Nemesis::Isolate,
           &Nemesis::SplitNetwork,  &Nemesis::BreakLinks,      &Nemesis::SlowNetwork,
           &Nemesis::StepClocks,    &Nemesis::CutOffFromStore, &Nemesis::StallStore,
           &Nemesis::DegradeStore,  &Nemesis::TrapRequests,    &Nemesis::TrapRequests,
           &Nemesis::GarbleReads,   &Nemesis::CutPower,        &Nemesis::FillStore,
           &Nemesis::FreezeInARace, &Nemesis::HideNewest,      &Nemesis::FreezeBehindARoot})) {
  if (stage.plan.store.may_misplace) {
    kinds_.insert(kinds_.end(), kinds_.size() / 4 + 1, &Nemesis::FreezeInARace);
    kinds_.insert(kinds_.end(), kinds_.size() / 4 + 1, &Nemesis::TakeDrivesInTurn);
  }
  if (stage.plan.settings.deputies > 0) kinds_.push_back(&Nemesis::FreezeThePanel);
  if (IsDurable(stage.plan.settings)) {
    const size_t share = kinds_.size() / 6 + 1;
    for (const Fault kind :
         {&Nemesis::FailSeat, &Nemesis::CutSeatsPower, &Nemesis::KillBehindAStall}) {
      kinds_.insert(kinds_.end(), share, kind);
    }
  }
  stage.hooks().SetStalls([this](Process& process) { return AtPausePoint(process); });
  NoteClockErrors();
  if (striking_) scope_.Spawn(Run());
}

Nemesis::~Nemesis() { stage_.hooks().SetStalls({}); }

Task<> Nemesis::Run() {
  const Plan& plan = stage_.plan;
  while (true) {
    co_await Sleep(schedule_.Chance(0.2) ? schedule_.Spread(100us, 1s)
                                         : schedule_.Between(0s, plan.fault_gap));
    if (stage_.world().now() >= plan.duration) break;
    Strike(schedule_.Chance(0.5) ? stage_.Leader() : schedule_.Pick(stage_.machines), schedule_);
  }
  striking_ = false;
}

void Nemesis::Strike(Machine& victim, Random& random) {
  if (!striking_) return;
  ++faults_;
  const Duration longest = stage_.plan.longest_fault;
  const Duration length =
      random.Chance(0.5) ? random.Spread(1ms, longest) : random.Between(0s, longest);
  scope_.Spawn((this->*random.Pick(kinds_))(victim, length));
}

Duration Nemesis::AtPausePoint(Process& process) {
  if (!striking_ || !stalls_.Chance(stage_.plan.stall_rate)) return 0s;
  if (stalls_.Chance(0.1)) {
    Machine& victim = *std::ranges::find(stage_.machines, process.name(), &Machine::name);
    stage_.outside().executor().Post([this, &victim] { Strike(victim, stalls_); });
  }
  return stalls_.Spread(100us, std::min<Duration>(stage_.plan.longest_fault, 8s));
}

void Nemesis::NoteClockErrors() {
  auto& wrong_until = stage_.history.walls_wrong_until;
  for (auto& [error, until] : wrong_until) until = std::min(until, stage_.world().now());
  for (Machine& machine : stage_.machines) {
    Duration& worst = stage_.history.worst_wall_errors[machine.name()];
    const Duration error = machine.options().clock.wall_offset;
    worst = std::max(worst, std::chrono::abs(error));
    if (error != 0s) wrong_until[error] = WorldTime::max();
  }
}

Task<> Nemesis::Kill(Machine& victim, Duration length) {
  Announce("kill", victim, length);
  victim.Kill();
  co_await Sleep(length);
  if (!victim.running()) victim.Start();
}

Task<> Nemesis::Terminate(Machine& victim, Duration length) {
  Announce("terminate", victim, length);
  victim.Terminate();
  stage_.Note(Harm::kDown, victim.name(), length);
  co_await Sleep(length);
  co_await Kill(victim, 0s);
}

Task<> Nemesis::Freeze(Machine& victim, Duration length) {
  // The longest outlast a token.
  if (stage_.plan.longest_fault >= kTokenLifetime) length = length * 3 / 2;
  Announce("freeze", victim, length);
  Process& process = victim.process();
  if (victim.running()) stage_.Note(Harm::kFrozen, victim.name(), kForever);
  process.Pause();
  co_await Sleep(length);
  Thaw(victim, process);
}

// It also ends any other freeze of that process.
void Nemesis::Thaw(Machine& victim, Process& process) {
  if (&victim.process() == &process) stage_.history.Thaw(victim.name(), stage_.world().now());
  process.Resume();
}

Task<> Nemesis::FreezeWithClock(Machine& victim, Duration length) {
  if (!victim.serving() || victim.process().paused()) co_return;
  // A node cannot tell a shorter freeze from drift, or with no host clock from a slow link. The
  // longest outlast a token.
  const bool blind = !victim.options().host_clock;
  length = std::max<Duration>(length * 3 / 2, blind ? 3s : 2ms);
  Announce("freeze with its clock", victim, length);
  Process& process = victim.process();
  const WorldTime now = stage_.world().now();
  stage_.Note(Harm::kFrozen, victim.name(), kForever);
  stage_.history.stopped_clocks.push_back({victim.name(), now, kForever, victim.view()->leading});
  process.PauseWithClock();
  co_await Sleep(length);
  Thaw(victim, process);
}

// Its members stand still together, as on one host. The victim is left out, unless it leads.
Task<> Nemesis::FreezeThePanel(Machine& victim, Duration length) {
  Machine& leader = stage_.Leader();
  if (!leader.serving() || !leader.view()->panel) co_return;
  const ViewPtr view = leader.view();
  for (Machine& machine : stage_.machines) {
    const bool sits =
        std::ranges::count(view->panel->seats, machine.name(), &Panel::Seat::name) > 0;
    if (sits && (&machine != &victim || &machine == &leader)) {
      scope_.Spawn(FreezeWithClock(machine, length));
    }
  }
}

// A leader is frozen with a record on its way. One step of its rivals' campaigns is held until they
// can all take it together, just before or after that record lands. Faults that are drawn one by
// one almost never line up so.
Task<> Nemesis::FreezeInARace(Machine& victim, Duration length) {
  if (!victim.serving() || !victim.view()->leading) co_return;
  Announce("hold a record and its rivals", victim, length);
  SimStore::Trap record(stage_.store(), {StoreOp::kCreate, "log/", victim.name(), 1}, Fate::kHold);
  if (!co_await Catches(record, 1s)) co_return;
  const std::optional<LogPosition> slot = ParseRecordName(record.caught().front());
  if (!slot) co_return;
  const auto step = random_.OneOf({ClaimName, ClaimName, DoorName, StartName});
  SimStore::Trap rivals(stage_.store(),
                        {StoreOp::kCreate, step(stage_.cluster_id(), slot->epoch.number + 1)},
                        Fate::kHold);
  const SimStore::Trap next_record(
      stage_.store(), {StoreOp::kCreate, RecordName({slot->epoch, slot->slot + 1}), victim.name()},
      Fate::kFail);
  co_await FreezeWithClock(victim, std::max(length, stage_.plan.settings.lease));
  co_await Catches(rivals, 10s);
  const Duration last_moments = random_.Between(0s, 8 * stage_.plan.store.most_latency);
  scope_.Spawn(Isolate(victim, last_moments));
  if (random_.Chance(0.5)) rivals.Release();
  record.Release();
  co_await Sleep(last_moments);
  scope_.Spawn(Kill(victim, length));
}

// A leader is frozen with a root on its way, which lands as its successor writes the same number.
Task<> Nemesis::FreezeBehindARoot(Machine& victim, Duration length) {
  if (!victim.serving() || !victim.view()->leading) co_return;
  Announce("hold a root and its rival", victim, length);
  SimStore::Trap root(stage_.store(), {StoreOp::kCreate, "roots/", victim.name(), 1}, Fate::kHold);
  if (!co_await Catches(root, 5s)) co_return;
  SimStore::Trap rival(stage_.store(), {StoreOp::kCreate, root.caught().front()}, Fate::kHold);
  co_await FreezeWithClock(victim, std::max(length, stage_.plan.settings.lease));
  co_await Catches(rival, 10s);
  (random_.Chance(0.5) ? root : rival).Release();
  co_await Sleep(random_.Between(0s, 8 * stage_.plan.store.most_latency));
}

// As on a failing drive, gets and listings say that an object is not there.
Task<> Nemesis::HideNewest(Machine& victim, Duration length) {
  const auto names = stage_.store().Names(random_.OneOf({"log/", "log/", "epochs/", "roots/"}));
  if (names.empty()) co_return;
  Announce("hide " + names.back(), victim, length);
  stage_.store().SetUnreadable(names.back(), true);
  if (random_.Chance(0.5)) scope_.Spawn(Kill(victim, length / 2));
  co_await Sleep(length);
  stage_.store().SetUnreadable(names.back(), false);
}

// Some drives are away while the victim is down, and then others are. No request finds what was
// written without the first, or some share of it, until all are back.
Task<> Nemesis::TakeDrivesInTurn(Machine& victim, Duration length) {
  Announce("take drives away in turn", victim, length);
  SimStore& store = stage_.store();
  // Read errors hide old objects too.
  const auto spared = random_.Chance(0.25) ? std::vector<std::string>() : store.Names();
  const Duration first = std::max(length, 2 * stage_.plan.settings.lease);
  const Fault stop = random_.OneOf({&Nemesis::FreezeWithClock, &Nemesis::Freeze, &Nemesis::Kill});
  scope_.Spawn((this->*stop)(victim, first + 1ms));
  co_await Sleep(first);
  std::vector<std::string> hidden = store.Names();
  const double share = random_.OneOf({1.0, 1.0, 0.5, 0.1});
  // A node that misses these gets no further, and so would never meet the other misses.
  std::vector<std::string_view> shown;
  if (random_.Chance(0.7)) shown = {"cluster", "manifests/", "deltas/"};
  if (random_.Chance(0.5)) shown.push_back(kLatchPrefix);
  std::erase_if(hidden, [&](const std::string& name) {
    const auto begins = [&name](std::string_view prefix) { return name.starts_with(prefix); };
    return std::ranges::any_of(shown, begins) || std::ranges::binary_search(spared, name) ||
           !random_.Chance(share);
  });
  spdlog::info("{} objects are out of sight", hidden.size());
  for (const std::string& name : hidden) store.Hide(name);
  for (Machine& other : stage_.machines) {
    if (&other != &victim && random_.Chance(0.5)) scope_.Spawn(Kill(other, length / 2));
  }
  co_await Sleep(first);
  for (const std::string& name : hidden) store.Show(name);
}

Task<> Nemesis::Partition(std::vector<std::pair<std::string, std::string>> blocks,
                          Duration length) {
  for (const auto& [from, to] : blocks) {
    stage_.network().Block(from, to);
    stage_.Note(Harm::kLinkCut, from, length, to);
  }
  co_await Sleep(length);
  stage_.network().Unblock(blocks);
}

Task<> Nemesis::Isolate(Machine& victim, Duration length) {
  const bool mute = random_.Chance(0.7);
  const bool deaf = !mute || random_.Chance(0.6);
  Announce(fmt::format("isolate, mute {}, deaf {}", mute, deaf), victim, length);
  std::vector<std::pair<std::string, std::string>> blocks;
  for (const Machine& peer : stage_.machines) {
    if (mute) blocks.emplace_back(victim.name(), peer.name());
    if (deaf) blocks.emplace_back(peer.name(), victim.name());
  }
  return Partition(std::move(blocks), length);
}

Task<> Nemesis::SplitNetwork(Machine& victim, Duration length) {
  Announce("split the network", victim, length);
  std::array<std::vector<std::string>, 2> sides;
  for (const Machine& machine : stage_.machines) random_.Pick(sides).push_back(machine.name());
  const bool both_ways = random_.Chance(0.5);
  std::vector<std::pair<std::string, std::string>> blocks;
  for (const std::string& from : sides[0]) {
    for (const std::string& to : sides[1]) {
      blocks.emplace_back(from, to);
      if (both_ways) blocks.emplace_back(to, from);
    }
  }
  return Partition(std::move(blocks), length);
}

Task<> Nemesis::BreakLinks(Machine& victim, Duration length) {
  Announce("break links", victim, length);
  for (size_t left = random_.Between(1, 8); left > 0; --left) {
    stage_.network().BreakLinks(victim.name());
    stage_.Note(Harm::kLinkCut, victim.name(), 0s);
    co_await Sleep(length / 8);
  }
}

Task<> Nemesis::SlowNetwork(Machine& victim, Duration length) {
  Announce("slow the network", victim, length);
  const Duration latency = random_.Spread(10ms, 2s);
  stage_.network().conditions().most_latency = latency;
  // Dialling a leader and writing through it take about ten trips, and the dial alone three.
  if (10 * latency > 1s) stage_.Note(Harm::kLinkCut, "", length + 3 * latency);
  co_await Sleep(length);
  stage_.network().conditions() = stage_.plan.network;
}

Task<> Nemesis::StepClocks(Machine& victim, Duration length) {
  const Duration step = random_.Spread(10ms, 24h) * random_.OneOf({-1, 1});
  const bool everywhere = random_.Chance(0.5);
  Announce(fmt::format("step {} by {} ms", everywhere ? "all clocks" : "a clock", step / 1ms),
           victim, length);
  const auto step_by = [&](Duration amount) {
    for (Machine& machine : stage_.machines) {
      if (everywhere || &machine == &victim) machine.StepWallClock(amount);
    }
    NoteClockErrors();
  };
  step_by(step);
  co_await Sleep(length);
  if (random_.Chance(0.5)) step_by(-step);
}

Task<> Nemesis::CutOffFromStore(Machine& victim, Duration length) {
  Announce("cut off from the store", victim, length);
  stage_.store().SetCutOff(victim.name(), true);
  co_await Sleep(length);
  stage_.store().SetCutOff(victim.name(), false);
}

Task<> Nemesis::StallStore(Machine& victim, Duration length) {
  Announce("stall the store", victim, length);
  stage_.store().SetStalled(true);
  co_await Sleep(length);
  stage_.store().SetStalled(false);
}

Task<> Nemesis::DegradeStore(Machine& victim, Duration length) {
  StoreConditions& store = stage_.store().conditions();
  store.full = random_.Chance(0.2);
  store.fault_rate = random_.OneOf({0.0, 0.1, 0.5});
  store.most_latency = stage_.plan.store.most_latency * random_.OneOf({1, 1, 20});
  store.stalled_share = random_.OneOf({0.0, 0.0, 0.1, 0.3});
  store.throttled_share = random_.OneOf({0.0, 0.0, 0.1, 0.5});
  Announce(fmt::format(
               "degrade the store: full {}, fault rate {}, latency {} ms, stalled {}, throttled {}",
               store.full, store.fault_rate, store.most_latency / 1ms, store.stalled_share,
               store.throttled_share),
           victim, length);
  co_await Sleep(length);
  store = stage_.plan.store;
}

// Somebody else takes the free room, and perhaps part of what the cluster gives up.
Task<> Nemesis::FillStore(Machine& victim, Duration length) {
  SimStore& store = stage_.store();
  const uint64_t capacity = store.UsedBytes() * random_.Between(70, 105) / 100;
  Announce(fmt::format("limit the store to {} bytes", capacity), victim, length);
  stage_.Note(Harm::kStoreFull, "", length);
  store.SetCapacity(capacity);
  co_await Sleep(length);
  store.SetCapacity(UINT64_MAX);
}

// Requests for anything but the log are too few for the store's fault rate to hit them often.
Task<> Nemesis::TrapRequests(Machine& victim, Duration length) {
  const StoreFilter filter{
      random_.OneOf({StoreOp::kCreate, StoreOp::kCreate, StoreOp::kCreate, StoreOp::kGet,
                     StoreOp::kGet, StoreOp::kList, StoreOp::kDelete}),
      random_.OneOf(
          {"", "log/", "log/", "epochs/", "roots/", "manifests/", "deltas/", "tables/", "blobs/"}),
      random_.Chance(0.5) ? victim.name() : "", random_.OneOf<size_t>({1, 3, SIZE_MAX})};
  const Fate fate = random_.OneOf({Fate::kFail, Fate::kLoseReply, Fate::kLandLate, Fate::kLandTwice,
                                   Fate::kHold, Fate::kHoldSync, Fate::kHoldReply});
  Announce(fmt::format("trap op {} on '{}' from '{}' with fate {}", static_cast<int>(*filter.op),
                       filter.prefix, filter.process, static_cast<int>(fate)),
           victim, length);
  const SimStore::Trap trap(stage_.store(), filter, fate);
  co_await Sleep(length);
  if (fate == Fate::kHoldSync && random_.Chance(0.5)) scope_.Spawn(CutPower(victim, 10ms));
}

Task<> Nemesis::GarbleReads(Machine& victim, Duration length) {
  const StoreFilter filter{
      StoreOp::kGet,
      random_.OneOf({"", "log/", "epochs/", "manifests/", "deltas/", "tables/", "blobs/"}),
      victim.name(), random_.Spread(1, 1000)};
  Announce(fmt::format("garble reads of '{}'", filter.prefix), victim, length);
  const SimStore::Trap trap(stage_.store(), filter, Fate::kGarble);
  co_await Sleep(length);
}

Task<> Nemesis::CutPower(Machine& victim, Duration length) {
  const bool nodes_too = random_.Chance(0.7);
  Announce(nodes_too ? "cut all power" : "cut the store's power", victim, length);
  for (Machine& machine : stage_.machines) {
    if (!nodes_too) break;
    if (IsDurable(stage_.plan.settings)) CutPowerOf(stage_, machine, random_);
    scope_.Spawn(Kill(machine, random_.Between(0s, length)));
  }
  stage_.store().CutPower(random_.OneOf({0.5, 1.0}));
  co_return;
}

Task<> Nemesis::FailSeat(Machine& victim, Duration length) {
  SeatDrive::Conditions& drive = victim.seat_drive().conditions();
  const uint64_t kind = random_.Below(3);
  drive = {.most_latency = kind == 0 ? random_.Spread(1ms, 100ms) : drive.most_latency,
           .failing = kind == 1,
           .full = kind == 2};
  Announce(fmt::format("the seat's disk takes {} ms, failing {}, full {}", drive.most_latency / 1ms,
                       drive.failing, drive.full),
           victim, length);
  co_await Sleep(length);
  drive = {};
}

// The victim loses its power, and so do some or all of the others.
Task<> Nemesis::CutSeatsPower(Machine& victim, Duration length) {
  const double share = random_.OneOf({0.0, 0.5, 1.0, 1.0});
  for (Machine& machine : stage_.machines) {
    if (&machine != &victim && !random_.Chance(share)) continue;
    CutPowerOf(stage_, machine, random_);
    scope_.Spawn(Kill(machine, random_.Between(0s, length)));
  }
  co_return;
}

// The panel commits while the leader's records hang, so that its seats have a long tail. Those
// records land at any step of the election, or never.
Task<> Nemesis::KillBehindAStall(Machine& victim, Duration length) {
  Announce("hold its records, and then strike", victim, length);
  const SimStore::Trap records(stage_.store(), {StoreOp::kCreate, "log/", victim.name()},
                               random_.OneOf({Fate::kHold, Fate::kFail, Fate::kLandLate}));
  co_await Sleep(random_.Between(0s, length));
  const Fault strike =
      random_.OneOf({&Nemesis::Kill, &Nemesis::CutSeatsPower, &Nemesis::Freeze, &Nemesis::Isolate});
  scope_.Spawn((this->*strike)(victim, length));
  co_await Sleep(random_.Spread(1ms, 3s));
}

}  // namespace varve::sim
