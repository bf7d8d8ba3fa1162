#include "cluster/deputies/deputies.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/counter.h"
#include "base/hooks.h"
#include "cluster/deputies/deputy.h"

namespace varve {
namespace {

Counter vouches("vouches", "Times this node's deputies have vouched that it still leads");
Counter late_vouches("late_vouches", "Times the store was asked because a deputy was late");
Counter panels_named("panels_named", "Times this node has named deputies as leader");

constexpr Duration kTick = 50ms;
constexpr Duration kGateInterval = 500ms;
constexpr Duration kLedgerPause = 500ms;
constexpr Duration kQuietTime = 10s;
constexpr Duration kWarningInterval = 10min;

Task<Status> LookIn(const Storage& storage, GateId gate) {
  return LookAtGate(*storage.store, storage.cluster, gate);
}

}  // namespace

Deputies::Deputies(NodeShared& node, GateId gate)
    : node_(node),
      gate_(gate),
      looks_(std::make_shared<StoreLooks>(std::bind_front(LookIn, node.environment.storage, gate),
                                          (node.tuning.proofs.overlapping_looks + 1) / 2)) {}

size_t Deputies::wanted() const {
  return gate_closed_ ? 0 : node_.views.Load()->state->settings.deputies;
}

std::optional<Panel> Deputies::OnSend(Slot slot, bool last) {
  const std::lock_guard lock(mutex_);
  return deputation_.OnSend(slot, last);
}

void Deputies::OnConfirmed(Slot slot) {
  const std::lock_guard lock(mutex_);
  const bool sat = deputation_.sitting() != nullptr;
  deputation_.OnConfirmed(slot);
  if (const Panel* panel = deputation_.sitting(); panel != nullptr && !sat) {
    panels_named.Add();
    spdlog::info("the deputies are {}{}", NamesOf(std::span(panel->seats).subspan(1)),
                 panel->durable ? ", and keep the log's tail" : "");
  }
}

std::optional<PanelId> Deputies::Entrust(Slot slot) {
  const std::lock_guard lock(mutex_);
  return deputation_.Entrust(slot);
}

bool Deputies::sitting() const {
  const std::lock_guard lock(mutex_);
  return deputation_.sitting() != nullptr;
}

bool Deputies::dismissed() const {
  const std::lock_guard lock(mutex_);
  return deputation_.dismissed();
}

Task<Done> Deputies::RunUntil(Promise<Done> ended) {
  const absl::Cleanup close_links = [this] {
    holds_.Cancel();
    own_log_.reset();
    seating_.Clear();
  };
  TaskScope scope;
  std::ignore = Start(scope, own_log_.emplace(node_).Enter(Now()));
  scope.Spawn(TakeOwnSeat());
  scope.Spawn(KeepEnlisted());
  scope.Spawn(WatchGate());
  co_return co_await ended.future();
}

// After a reboot every member's disk must speak, the leader's too (D4).
Task<> Deputies::TakeOwnSeat() {
  while (!(own_seat_ = co_await EnterLedger(node_)).ok()) co_await Sleep(kLedgerPause);
  changed_.Notify();
  co_await StayInLedger(node_);
}

Task<Status> Deputies::Look() {
  const StoreLooks::Question question = looks_->Ask();
  auto sitting = Sitting();
  if (sitting && !node_.oath.Vouches(sitting->first) && !PLANTED_BUG("dismissed_leader_vouches")) {
    OnRefused(sitting->first);
    sitting.reset();
  }
  if (!sitting) {
    looks_->LookFor(question.number);
    co_return co_await question.answer;
  }

  const auto& [panel, links] = *sitting;
  std::vector<Future<std::optional<bool>>> answers;
  Instant late_at = Instant::max();
  for (DeputyLink* link : links) {
    late_at = std::min(late_at, link->late_at());
    answers.push_back(link->Ask(panel));
  }
  seating_.Rehearse(panel);
  const Promise<bool> in_time;
  TaskScope scope;
  Future<bool> vouched = Start(scope, Gather(panel, std::move(answers), question.number, in_time));
  if (co_await in_time.future().OrAt(late_at, false)) co_return kOk;
  // Either may still be first, since the store may have stalled.
  REACHED("deputies.store_asked_too");
  late_vouches.Add();
  looks_->LookFor(question.number);
  const Status open = co_await question.answer;
  if (!open.Is(ErrorCode::kUnavailable)) co_return open;
  if (co_await std::move(vouched).OrAt(Now() + kTick, false)) co_return kOk;
  co_return open;
}

void Deputies::Hold(PanelId panel, Slot confirmed, std::vector<SeatEntry> entries,
                    Promise<bool> held) {
  auto sitting = Sitting();
  if (!own_log_ || !sitting || sitting->first != panel) {
    OnBroken(panel);
    return held.Set(false);
  }
  {
    const std::lock_guard lock(mutex_);
    entries.back().synced = deputation_.SyncedBy(panel);
  }
  holds_.Spawn(AwaitSeats(*own_log_, {++holds_sent_, panel, confirmed, std::move(entries)},
                          std::move(sitting->second), std::move(held)));
}

Task<> Deputies::AwaitSeats(OwnSeat& own, HoldEntries request, std::vector<DeputyLink*> links,
                            Promise<bool> held) {
  TaskScope scope;
  const Future<bool> synced =
      Start(scope, own.Hold(request.panel, request.confirmed, request.entries));
  const Bytes message = Encode(ToDeputy(request));
  std::vector<Future<std::optional<bool>>> answers;
  answers.reserve(links.size());
  for (DeputyLink* link : links) answers.push_back(link->Hold(request.number, message));
  std::optional<bool> yes = PLANTED_BUG("leaders_seat_not_awaited") || co_await synced;
  for (const auto& answer : answers) {
    if (yes != true) break;
    yes = co_await answer;
    if (PLANTED_BUG("one_seat_is_enough")) break;
  }
  if (yes == false) OnBroken(request.panel);
  if (yes == true) {
    const std::lock_guard lock(mutex_);
    deputation_.OnSynced(request.panel, request.entries.back().number);
  }
  held.Set(yes == true && IsAwake());
}

std::optional<std::pair<PanelId, std::vector<DeputyLink*>>> Deputies::Sitting() {
  const std::lock_guard lock(mutex_);
  const Panel* const panel = deputation_.sitting();
  if (panel == nullptr || gate_closed_) return std::nullopt;
  std::vector<DeputyLink*> links;
  for (const Panel::Seat& seat : std::span(panel->seats).subspan(1)) {
    DeputyLink* const link = seating_.LinkTo(seat);
    if (link == nullptr) return std::nullopt;
    links.push_back(link);
    if (PLANTED_BUG("one_deputy_is_enough")) break;
  }
  return std::pair(panel->id, std::move(links));
}

Task<bool> Deputies::Gather(PanelId panel, std::vector<Future<std::optional<bool>>> answers,
                            int64_t question, Promise<bool> all) {
  std::optional<bool> yes;
  for (const auto& answer : answers) {
    yes = co_await answer;
    if (yes != true) break;
  }
  if (yes == false) OnRefused(panel);
  const bool vouched = IsAwake() && yes == true;
  all.Set(vouched);
  if (!vouched) co_return false;
  REACHED("deputies.vouched");
  vouches.Add();
  looks_->Answer(question, kOk);
  co_return true;
}

// The deputies' machines may have stood still together with this one.
bool Deputies::IsAwake() {
  node_.freezes.CheckHostClock();
  return node_.freezes.long_noticed_at() <= gate_open_at_;
}

void Deputies::OnBroken(PanelId panel) {
  REACHED("deputies.batch_not_held");
  const std::lock_guard lock(mutex_);
  deputation_.OnBroken(panel);
}

// Only the gate says whether the candidate went on to claim. If not, a new panel soon sits.
void Deputies::OnRefused(PanelId panel) {
  REACHED("deputies.refused");
  const std::lock_guard lock(mutex_);
  deputation_.OnDismissed(panel);
}

Task<> Deputies::KeepEnlisted() {
  warn_at_ = Now() + kQuietTime;
  for (Instant tick = Now();; co_await changed_.WaitUntil(tick)) {
    if (Now() >= tick) {
      tick = Now() + kTick;
      seating_.Tick();
    }
    Review();
  }
}

void Deputies::Review() {
  const bool wants_logs =
      IsDurable(node_.views.Load()->state->settings) && own_log_ && own_log_->is_fit();
  std::vector<Panel::Seat> seats = seating_.Review(wanted(), wants_logs, node_.members());
  WarnIfShort(seats.size());
  if (seats.size() < wanted() || !own_seat_.ok()) seats.clear();
  const Member& self = node_.self;
  if (!seats.empty())
    seats.insert(seats.begin(), {node_.oath.process(), self.name, self.peer_address});
  const std::lock_guard lock(mutex_);
  deputation_.Appoint(std::move(seats), wants_logs && seating_.keep_logs());
  seating_.CloseUnnamed(deputation_);
}

void Deputies::WarnIfShort(size_t enlisted) {
  // A cluster that is too small for a panel is not at fault.
  if ((enlisted >= wanted() && own_seat_.ok()) || wanted() == 0 ||
      node_.members().size() <= wanted()) {
    warn_at_ = Now() + kQuietTime;
  }
  if (Now() < warn_at_) return;
  warn_at_ = Now() + kWarningInterval;
  const std::string why =
      own_seat_.ok() ? fmt::format("only {} followers can serve. Their logs say why", enlisted)
                     : "this leader cannot sit with them: " + own_seat_.error().message;
  spdlog::warn("fresh reads wait for the store. The cluster is to have {} deputies, but {}",
               wanted(), why);
}

// The panel vouches only while these looks succeed (D5). They also end the epoch if its gate was
// closed with no word to the panel, as by a takeover or by a candidate that dismissed an earlier
// panel.
Task<> Deputies::WatchGate() {
  while (!gate_closed_) {
    co_await Sleep(kGateInterval);
    if (!sitting()) continue;
    const Instant began = Now();
    seating_.ForEachLink(&DeputyLink::BeforeLook);
    const Status open = co_await LookIn(node_.environment.storage, gate_);
    gate_closed_ = open.Is(ErrorCode::kExists);
    if (!open.ok()) continue;
    gate_open_at_ = began;
    seating_.ForEachLink(&DeputyLink::OnGateOpen);
  }
  changed_.Notify();
}

}  // namespace varve
