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

SideLink::SideLink(NodeContext& node, std::string address, std::function<void()> on_behind)
    : node_(node),
      address_(std::move(address)),
      epoch_(node.replica.view().leadership->epoch),
      on_behind_(std::move(on_behind)) {
  tasks_.Spawn(Run());
}

Task<> SideLink::Run() {
  for (Instant probed_at = Now();;) {
    const Instant vouched_at = node_.replica.view().freshness.vouched_at;
    if (vouched_at > proved_at_) probed_at = std::max(probed_at, vouched_at);
    if (const Instant due = probed_at + kLateAfter; Now() < due) {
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
        {.on_message = [this](const Bytes& message) { answer_.Set(Decode<SideAnswer>(message)); },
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
  restart_patience_ = GiveUpAfter<Result<SideAnswer>>(node_.shared.tuning.upstream.silence_limit,
                                                      answer_, TimedOut());
  const Result<SideAnswer> answer = co_await answer_.future();
  if (!answer.ok()) co_return false;
  confirmed_ = answer->confirmed;
  if (behind()) on_behind_();
  while (behind()) co_await applied_.Wait();
  REACHED("side_link.vouched");
  proved_at_ = asked_at;
  node_.replica.Prove({Proof::Source::kLeader, asked_at, confirmed_, answer->store_date});
  co_return true;
}

}  // namespace varve
