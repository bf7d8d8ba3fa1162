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

Task<bool> Dismissal::Await(Panel panel) {
  if (PLANTED_BUG("panel_not_dismissed")) co_return true;
  if (panel_ != panel.id) {
    requests_.Cancel();
    asked_.clear();
    panel_ = panel.id;
    dismissed_ = false;
    began_ = Now();
  }
  for (size_t seat = panel.seats.size() + 1; seat-- > 0 && !dismissed_;) {
    if (asked_.insert(seat).second) requests_.Spawn(Ask(panel, seat));
  }
  if (!dismissed_) co_await answered_.WaitUntil(Now() + kLongestWait);
  if (!dismissed_) Complain(panel);
  co_return dismissed_;
}

Task<> Dismissal::Ask(Panel panel, size_t seat) {
  Task<bool> request = seat < panel.seats.size() ? AskPeer(panel, panel.seats[seat].peer_address)
                                                 : DismissHere(node_.shared, panel);
  const bool yes = co_await request;
  asked_.erase(seat);
  dismissed_ |= yes;
  if (yes) answered_.Notify();
}

Task<bool> Dismissal::AskPeer(Panel panel, std::string address) const {
  if (address == node_.shared.self.peer_address) co_return false;
  const std::optional<Bytes> message = co_await AskOnce(
      *node_.shared.environment.transport, std::move(address), PeerService::kDeputy,
      Encode(ToDeputy(DismissPanel{std::move(panel)})), kAskPatience);
  if (!message) co_return false;
  const Result<DeputyAnswer> answer = Decode<DeputyAnswer>(*message);
  co_return answer.ok() && answer->yes;
}

void Dismissal::Complain(const Panel& panel) {
  REACHED("deputies.none_reached");
  if (Now() < began_ + kQuietTime) return;
  node_.shared.NoteAwaited(NamesOf(panel.seats, ","));
  if (Now() < warned_at_ + kWarningInterval) return;
  warned_at_ = Now();
  spdlog::warn("{}", WhyNoTakeover(NamesOf(panel.seats)));
}

}  // namespace varve
