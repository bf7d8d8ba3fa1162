#include "cluster/following/side_link.h"

#include <algorithm>

#include "base/codec.h"
#include "base/hooks.h"
#include "cluster/context/ask.h"

namespace varve {
namespace {

// With a failover's wait before it, this still leaves time to be current within the limit on lag.
constexpr Duration kLateAfter = 750ms;
// Between an answer and the next question. An idle leader spends a get on each.
constexpr Duration kSpacing = 50ms;

}  // namespace

SideLink::SideLink(NodeContext& node, Prober& prober, std::string address,
                   std::function<void()> on_behind)
    : node_(node),
      prober_(prober),
      address_(std::move(address)),
      epoch_(node.replica.view().leadership->epoch),
      on_behind_(std::move(on_behind)) {
  tasks_.Spawn(Run());
}

Task<> SideLink::Run() {
  for (const Instant began = Now();;) {
    if (const Instant due = std::max(began, prober_.credited_at()) + kLateAfter; Now() < due) {
      link_.reset();
      co_await SleepUntil(due);
    } else if (co_await Ask()) {
      co_await Sleep(kSpacing);
    } else {
      link_.reset();
      co_await Sleep(node_.shared.tuning.upstream.longest_redial_pause);
    }
  }
}

Task<bool> SideLink::Ask() {
  if (!link_) {
    link_ = node_.shared.environment.transport->Dial(address_, PeerService::kSide);
    link_->Start(
        {.on_message = [this](const Bytes& message) { answer_.Set(Decode<Slot>(message)); },
         .on_close =
             [this] {
               link_.reset();
               answer_.Set(TimedOut());
             },
         .on_opening = [this] { restart_patience_(); }});
  }
  answer_ = {};
  const Instant asked_at = Now();
  link_->Send(Encode(epoch_));
  restart_patience_ =
      GiveUpAfter<Result<Slot>>(node_.shared.tuning.upstream.silence_limit, answer_, TimedOut());
  const Result<Slot> confirmed = co_await answer_.future();
  if (!confirmed.ok()) co_return false;
  confirmed_ = *confirmed;
  if (behind()) on_behind_();
  while (behind()) co_await applied_.Wait();
  REACHED("side_link.vouched");
  prober_.Vouch(asked_at, asked_at);
  co_return true;
}

}  // namespace varve
