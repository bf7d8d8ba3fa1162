// How the leader lets its followers stage a large record before it confirms that (F14).
#include <algorithm>

#include "base/codec.h"
#include "base/counter.h"
#include "base/hooks.h"
#include "cluster/leading/downstream.h"

namespace varve {
namespace {

Counter late_previews("late_previews", "Records that were confirmed before all had staged them");

}  // namespace

// The followers of a durable panel have had the record's batches already.
Future<Done> Downstream::Preview(const Confirmation& confirmation) {
  const Record& record = confirmation.record;
  if (record.bytes() < tuning_.previews.least_bytes || (record.panel && record.panel->durable)) {
    return Future<Done>::Ready({});
  }
  const Slot slot = record.position.slot;
  std::optional<Bytes> message;
  for (Peer& peer : peers_) {
    if (!peer.subscribed || peer.withheld_from || !peer.report || !peer.report->wants_previews) {
      continue;
    }
    if (!message)
      message = Encode(ToFollower(varve::Preview{{record.position, confirmation.object}}));
    std::erase_if(peer.previews, [this](Slot old) { return old <= node_.replica.applied_slot(); });
    peer.previews.push_back(peer.previewed = slot);
    Send(peer, *message);
  }
  return Start(tasks_, AwaitStaging(slot));
}

Task<Done> Downstream::AwaitStaging(Slot slot) {
  const auto is_awaited = [slot](const Peer& peer) {
    return peer.link && !peer.stages_late && peer.staged < slot &&
           std::ranges::count(peer.previews, slot) > 0;
  };
  const Instant end = Now() + tuning_.previews.patience;
  while (std::ranges::any_of(peers_, is_awaited)) {
    if (Now() < end) {
      co_await staged_.Wait().OrAt(end, {});
      continue;
    }
    REACHED("downstream.preview_outwaited");
    late_previews.Add();
    for (Peer& peer : peers_) peer.stages_late |= is_awaited(peer);
  }
  co_return Done{};
}

void Downstream::On(Peer& peer, Staged staged) {
  peer.staged = staged.slot;
  peer.stages_late &= peer.staged < peer.previewed;
  staged_.Notify();
}

// Fresh reads wait from the moment that the View has the record, so the release leaves at once.
bool Downstream::SendRelease(Peer& peer, Slot slot) {
  if (std::erase(peer.previews, slot) == 0) return false;
  Send(peer, Encode(ToFollower(Release{slot})));
  if (peer.link) peer.link->Flush();
  return true;
}

}  // namespace varve
