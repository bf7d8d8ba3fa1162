#include "cluster/leading/side_answers.h"

#include "base/codec.h"
#include "cluster/messages/messages.h"

namespace varve {
namespace {

// A follower closes its side link when it is done, but a machine that dies closes nothing.
constexpr Duration kLongestIdle = 10s;

}  // namespace

SideAnswers::SideAnswers(NodeContext& node) : node_(node) {
  node_.shared.environment.transport->OnAccept(
      PeerService::kSide, [this](std::unique_ptr<Link> link) { Accept(std::move(link)); });
}

SideAnswers::~SideAnswers() {
  node_.shared.environment.transport->OnAccept(PeerService::kSide, nullptr);
}

void SideAnswers::Accept(std::unique_ptr<Link> link) {
  askers_.remove_if([](const Asker& old) { return Now() > old.asked_at + kLongestIdle; });
  const auto asker = askers_.emplace(askers_.end());
  asker->link = std::move(link);
  asker->asked_at = Now();
  const auto drop = [this, asker] { askers_.erase(asker); };
  const auto take = [this, asker, drop](const Bytes& message) {
    const Result<Epoch> epoch = Decode<Epoch>(message);
    if (!epoch.ok() || *epoch != node_.replica.view().leadership->epoch || asker->waiting) {
      return drop();
    }
    asker->asked_at = Now();
    asker->waiting = true;
    asker->tasks.Spawn(Answer(*asker));
  };
  asker->link->Start({.on_message = take, .on_close = drop});
}

Task<> SideAnswers::Answer(Asker& asker) const {
  ViewCell& views = node_.shared.views;
  node_.shared.probe_demand.Request(asker.asked_at);
  for (uint64_t seen = views.version(); views.Load()->freshness.proved_at <= asker.asked_at;
       seen = views.version()) {
    co_await views.Changed(seen);
  }
  asker.waiting = false;
  asker.link->Send(
      Encode(SideAnswer{node_.replica.applied_slot(), views.Load()->freshness.store_date}));
}

}  // namespace varve
