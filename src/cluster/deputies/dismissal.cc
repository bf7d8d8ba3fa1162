#include "cluster/deputies/dismissal.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/hooks.h"
#include "cluster/context/ask.h"
#include "cluster/deputies/deputy.h"
#include "log/rebuilt_tail.h"

namespace varve {
namespace {

constexpr Duration kLongestWait = 50ms;
constexpr Duration kAskPatience = 2s;
constexpr Duration kQuietTime = 2s;
constexpr Duration kWarningInterval = 10s;

}  // namespace

Task<bool> Dismissal::BeforeClaim(Panel panel, LogPosition end) {
  if (panel.durable) SearchFrom(panel, end);
  co_await AskAll(std::move(panel));
  co_return IsOver() || (HasTail() && ended_ == Ended::kProbably && !gate_closed_at_);
}

Task<bool> Dismissal::BehindClosedGate(Panel panel) {
  co_await AskAll(std::move(panel));
  if (!gate_closed_at_) gate_closed_at_ = Now();
  co_return IsOver();
}

Task<Result<std::optional<Campaign::Recovered>>> Dismissal::Recover(Panel panel, LogPosition end) {
  SearchFrom(panel, end);
  const bool over = co_await BehindClosedGate(std::move(panel));
  if (!over || !search_) co_return std::nullopt;
  if (!search_->longest().empty()) {
    spdlog::info("the seats hold the log up to slot {}, and the store up to {}",
                 search_->longest().back().slot, end.slot - 1);
  }
  co_return Campaign::Recovered{search_->longest()};
}

// Answers for another end are of no use, since they begin elsewhere.
void Dismissal::SearchFrom(const Panel& panel, LogPosition end) {
  if (search_ && end_ == end) return;
  requests_.Cancel();
  asked_.clear();
  search_.emplace(panel, end.slot - 1);
  end_ = end;
  deposited_ = false;
}

bool Dismissal::IsOver() const {
  if (!HasTail()) return false;
  if (ended_ == Ended::kCertainly || PLANTED_BUG("panel_not_dismissed")) return true;
  return ended_ == Ended::kProbably && gate_closed_at_ &&
         Now() >= *gate_closed_at_ + kTimeToOutwait;
}

Task<> Dismissal::AskAll(Panel panel) {
  if (!panel.durable) search_.reset();
  if (panel_ != panel.id) {
    requests_.Cancel();
    asked_.clear();
    disks_back_.clear();
    panel_ = panel.id;
    ended_ = Ended::kUnknown;
    gate_closed_at_.reset();
    began_ = Now();
  }
  for (size_t seat = panel.seats.size() + 1; seat-- > 0 && !IsOver();) {
    if (asked_.insert(seat).second) requests_.Spawn(Ask(panel, seat));
  }
  if (!IsOver()) co_await answered_.WaitUntil(Now() + kLongestWait);
  if (!IsOver()) Complain(panel);
}

Task<> Dismissal::Ask(Panel panel, size_t seat) {
  const DeputyAnswer answer = co_await AskNode(panel, seat);
  asked_.erase(seat);
  if (search_ && answer.tail) {
    search_->Hear(*answer.tail);
    if (search_->by_disks()) ended_ = std::max(ended_, Ended::kProbably);
    const bool is_own = seat == panel.seats.size() && !answer.tail->seats.empty();
    if (is_own && !HasTail() && Now() >= began_ + kQuietTime && !std::exchange(deposited_, true)) {
      requests_.Spawn(Deposit(*answer.tail));
    }
  }
  if (answer.yes) ended_ = Ended::kCertainly;
  if (IsOver()) co_return answered_.Notify();
  if (!panel.lapses_after) co_return;
  // One disk may be the image of a member that is suspended, whose clock will not count the wait.
  const auto is_back = [this](ProcessId process) { return disks_back_.contains(process); };
  disks_back_.insert(answer.disks_of.begin(), answer.disks_of.end());
  if (std::ranges::all_of(panel.seats, is_back, &Panel::Seat::process)) {
    ended_ = std::max(ended_, Ended::kProbably);
  }
}

Task<DeputyAnswer> Dismissal::AskNode(Panel panel, size_t seat) const {
  DismissPanel request{.panel = panel, .tail_after = end_.slot - 1};
  if (seat == panel.seats.size()) co_return co_await DismissHere(node_.shared, request, SIZE_MAX);
  const std::string address = panel.seats[seat].peer_address;
  DeputyAnswer whole = co_await AskPeer(request, address);
  while (whole.tail && whole.tail->entries.size() < whole.tail_entries) {
    std::vector<SeatEntry>& entries = whole.tail->entries;
    request.entries_known = entries.size();
    DeputyAnswer page = co_await AskPeer(request, address);
    if (page.process == whole.process && page.tail_entries == whole.tail_entries && page.tail &&
        !page.tail->entries.empty()) {
      std::ranges::move(page.tail->entries, std::back_inserter(entries));
    } else {
      whole.tail.reset();
    }
  }
  co_return whole;
}

Task<> Dismissal::Deposit(SeatTail own) {
  const Storage& storage = node_.shared.environment.storage;
  while (!(co_await DepositTail(*storage.store, storage.cluster, end_, own)).ok()) {
    co_await Sleep(kQuietTime);
  }
}

Task<DeputyAnswer> Dismissal::AskPeer(DismissPanel request, std::string address) const {
  if (address == node_.shared.self.peer_address) co_return {};
  const std::optional<Bytes> message =
      co_await AskOnce(*node_.shared.environment.transport, std::move(address),
                       PeerService::kDeputy, Encode(ToDeputy(std::move(request))), kAskPatience);
  if (!message) co_return {};
  const Result<DeputyAnswer> answer = Decode<DeputyAnswer>(*message);
  co_return answer.ok() ? *answer : DeputyAnswer{};
}

void Dismissal::Complain(const Panel& panel) {
  REACHED("deputies.none_reached");
  if (Now() < began_ + kQuietTime) return;
  if (ended_ == Ended::kUnknown || !HasTail()) node_.shared.NoteAwaited(NamesOf(panel.seats, ","));
  if (Now() < warned_at_ + kWarningInterval) return;
  warned_at_ = Now();
  if (search_ && !HasTail()) {
    return spdlog::warn(
        "no node can take over, because the last leader and its deputies ({}) may hold writes that "
        "the store lacks, and {}. Bring back one that is still running, or all their disks. If "
        "that cannot be done, see `varve takeover --accept-loss`",
        NamesOf(panel.seats), search_->WhatIsMissing());
  }
  if (ended_ == Ended::kUnknown) return spdlog::warn("{}", WhyNoTakeover(NamesOf(panel.seats)));
  spdlog::warn(
      "the last leader and its deputies ({}) do not answer. Their disks are back after a reboot "
      "or a move, but may be images, so the next leader waits {:.0f} s in all before it begins",
      NamesOf(panel.seats), kTimeToOutwait / 1.0s);
}

}  // namespace varve
