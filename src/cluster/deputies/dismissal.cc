#include "cluster/deputies/dismissal.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/hooks.h"
#include "cluster/context/ask.h"
#include "cluster/deputies/deputy.h"

namespace varve {
namespace {

constexpr Duration kLongestWait = 50ms;
constexpr Duration kAskPatience = 2s;
constexpr Duration kQuietTime = 2s;
constexpr Duration kWarningInterval = 10s;

}  // namespace

Task<bool> Dismissal::BeforeClaim(Panel panel) {
  co_await AskAll(std::move(panel));
  co_return IsOver() || (ended_ == Ended::kProbably && !gate_closed_at_);
}

Task<bool> Dismissal::BehindClosedGate(Panel panel) {
  co_await AskAll(std::move(panel));
  if (!gate_closed_at_) gate_closed_at_ = Now();
  co_return IsOver();
}

bool Dismissal::IsOver() const {
  if (ended_ == Ended::kCertainly || PLANTED_BUG("panel_not_dismissed")) return true;
  return ended_ == Ended::kProbably && gate_closed_at_ &&
         Now() >= *gate_closed_at_ + kTimeToOutwait;
}

Task<> Dismissal::AskAll(Panel panel) {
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
  Task<DeputyAnswer> request = seat < panel.seats.size()
                                   ? AskPeer(panel, panel.seats[seat].peer_address)
                                   : DismissHere(node_.shared, panel);
  const DeputyAnswer answer = co_await request;
  asked_.erase(seat);
  if (answer.yes) {
    ended_ = Ended::kCertainly;
    co_return answered_.Notify();
  }
  if (!panel.lapses_after) co_return;
  // One disk may be the image of a member that is suspended, whose clock will not count the wait.
  const auto is_back = [this](ProcessId process) { return disks_back_.contains(process); };
  disks_back_.insert(answer.disks_of.begin(), answer.disks_of.end());
  if (std::ranges::all_of(panel.seats, is_back, &Panel::Seat::process)) {
    ended_ = std::max(ended_, Ended::kProbably);
  }
}

Task<DeputyAnswer> Dismissal::AskPeer(Panel panel, std::string address) const {
  if (address == node_.shared.self.peer_address) co_return {};
  const std::optional<Bytes> message = co_await AskOnce(
      *node_.shared.environment.transport, std::move(address), PeerService::kDeputy,
      Encode(ToDeputy(DismissPanel{std::move(panel)})), kAskPatience);
  if (!message) co_return {};
  const Result<DeputyAnswer> answer = Decode<DeputyAnswer>(*message);
  co_return answer.ok() ? *answer : DeputyAnswer{};
}

void Dismissal::Complain(const Panel& panel) {
  REACHED("deputies.none_reached");
  if (Now() < began_ + kQuietTime) return;
  if (ended_ == Ended::kUnknown) node_.shared.NoteAwaited(NamesOf(panel.seats, ","));
  if (Now() < warned_at_ + kWarningInterval) return;
  warned_at_ = Now();
  if (ended_ == Ended::kUnknown) return spdlog::warn("{}", WhyNoTakeover(NamesOf(panel.seats)));
  spdlog::warn(
      "the last leader and its deputies ({}) do not answer. Their disks are back after a reboot "
      "or a move, but may be images, so the next leader waits {:.0f} s in all before it begins",
      NamesOf(panel.seats), kTimeToOutwait / 1.0s);
}

}  // namespace varve
