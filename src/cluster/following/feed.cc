#include "cluster/following/feed.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/counter.h"
#include "base/hooks.h"

namespace varve {
namespace {

Counter relays_left("relays_left", "Times this node gave up a relay that was gone or late");

}  // namespace

Feed::Feed(NodeContext& node, Handlers handlers)
    : node_(node),
      tuning_(node.shared.tuning.relays),
      handlers_(std::move(handlers)),
      children_(*node.shared.environment.transport, node.shared.tuning.queue_bytes) {
  tasks_.Spawn(WatchRelay());
}

Status Feed::OnPush(const Push& push, const Bytes& message) {
  if (push.position.slot > newest_) children_.Pass(message);
  RETURN_IF_ERROR(Take(push));
  TakeFromRelay();
  return kOk;
}

Status Feed::OnPush(const HeldBatch& batch, const Bytes& message) {
  if (batch.closed > newest_held_) children_.Pass(message);
  return Take(batch);
}

Status Feed::OnRelease(const Release& release) {
  if (const std::optional<Push> push = previews_.Find(release.slot)) {
    return OnPush(*push, children_.empty() ? Bytes() : Encode(ToFollower(*push)));
  }
  // A relay may have been quicker.
  if (release.slot <= newest_) return kOk;
  return Error{ErrorCode::kCorrupt, "a record was released that had not been previewed"};
}

Status Feed::Take(const HeldBatch& batch) {
  if (node_.replica.full()) {
    dropped_ = true;
  } else {
    if (std::exchange(dropped_, false)) AskAgain();
    ASSIGN_OR_RETURN(HeldBatch expanded, Expanded(batch));
    RETURN_IF_ERROR(node_.replica.OfferHeld(std::move(expanded)));
  }
  node_.replica.tailer().NoteHeldBatch(batch.end.epoch);
  newest_held_ = std::max(newest_held_, batch.closed);
  OnTaken();
  return kOk;
}

bool Feed::HasGot(Slot slot, Timestamp held_ts) const {
  return slot <= newest_ && held_ts <= std::max(newest_held_, node_.replica.view().applied_ts());
}

void Feed::OnTaken() {
  if (relayed_ && debt_ && HasGot(debt_->slot, debt_->held_ts)) debt_.reset();
  handlers_.on_push();
}

bool Feed::LacksBatchesOf(const Push& push) const {
  return node_.replica.view().applied_ts() < push.abridged_until &&
         !PLANTED_BUG("abridged_record_always_taken");
}

Status Feed::Take(const Push& push) {
  const Slot slot = push.position.slot;
  if (node_.replica.full()) {
    REACHED("feed.push_dropped");
    dropped_ = true;
  } else if (slot > node_.replica.applied_slot()) {
    if (std::exchange(dropped_, false)) AskAgain();
    // The whole record then comes as one that was withheld does.
    if (LacksBatchesOf(push)) {
      REACHED("feed.abridged_record_of_no_use");
      return kOk;
    }
    ASSIGN_OR_RETURN(Record record, previews_.Unseal(push));
    node_.replica.tailer().Offer(std::move(record), node_.replica.spare_ingest());
  }
  // Only now that the record is known to be sound, or a damaged one would never be asked for again.
  newest_ = std::max(newest_, slot);
  previews_.ForgetUpTo(slot);
  OnTaken();
  return kOk;
}

void Feed::AskAgain() const {
  REACHED("feed.asked_again");
  handlers_.send(Subscribe{node_.replica.applied_slot() + 1});
  if (relayed_) handlers_.send(Unsubscribe{});
}

void Feed::OnMove(const UseRelay& move) {
  LeaveRelay();
  if (move.address.empty()) return;
  relay_address_ = move.address;
  relay_ = node_.shared.environment.transport->Dial(move.address, PeerService::kRelay);
  relay_->Start({.on_message = [this](const Bytes& message) { OnRelayMessage(message); },
                 .on_close = [this] { AbandonRelay(); }});
  debt_ = {.due = Now() + tuning_.trial_patience};
  debt_changed_.Notify();
}

void Feed::OnRelayMessage(const Bytes& message) {
  const Result<ToFollower> decoded = DecodeToFollower(message);
  if (const auto* held = decoded.ok() ? std::get_if<HeldBatch>(&*decoded) : nullptr) {
    if (!Take(*held).ok()) OnRelayDamage();
    return;
  }
  const Push* const push = decoded.ok() ? std::get_if<Push>(&*decoded) : nullptr;
  if (push == nullptr) return OnRelayDamage();
  // It has passed its trial, however long the changeover takes.
  if (!relayed_) debt_.reset();
  from_relay_.push_back(*push);
  from_relay_bytes_ += push->object.size();
  while (from_relay_.size() > 1 && from_relay_bytes_ > node_.shared.tuning.queue_bytes) {
    PopFromRelay();
  }
  TakeFromRelay();
}

void Feed::TakeFromRelay() {
  if (from_relay_.empty()) return;
  if (!relayed_) {
    // The records or batches before it are still on their way from the leader.
    const Push& first = from_relay_.front();
    if (first.position.slot > needed() || LacksBatchesOf(first)) return;
    REACHED("feed.relayed");
    relayed_ = true;
    handlers_.send(Unsubscribe{});
  }
  while (!from_relay_.empty()) {
    const Push push = PopFromRelay();
    // The relay has skipped records that the leader withheld from it. Go back to the leader for
    // them, since this node may be unable to read the store.
    if (push.position.slot > needed()) return AbandonRelay();
    if (!Take(push).ok()) return OnRelayDamage();
  }
}

Push Feed::PopFromRelay() {
  Push push = std::move(from_relay_.front());
  from_relay_.pop_front();
  from_relay_bytes_ -= push.object.size();
  return push;
}

void Feed::OnRelayDamage() {
  spdlog::warn("the relay at {} sent a damaged record", relay_address_);
  AbandonRelay();
}

void Feed::Expect(const ProbeReply& reply, Duration round_trip) {
  if (!relayed_ || HasGot(reply.confirmed, reply.held_ts)) return;
  const Duration usual = std::min(tuning_.least_patience + 2 * round_trip, tuning_.most_patience);
  const Instant due = Now() + (reply.backed_up ? tuning_.backed_up_patience : usual);
  if (debt_ && debt_->due <= due) return;
  if (!debt_) debt_ = {reply.confirmed, reply.held_ts};
  debt_->due = due;
  debt_changed_.Notify();
}

Task<> Feed::WatchRelay() {
  for (;;) {
    co_await debt_changed_.WaitUntil(debt_ ? debt_->due : Instant::max());
    if (!debt_ || Now() < debt_->due) continue;
    REACHED(relayed_ ? "feed.relay_late" : "feed.relay_never_worked");
    AbandonRelay();
  }
}

void Feed::AbandonRelay() {
  relays_left.Add();
  handlers_.send(RelayFailed{relay_address_});
  LeaveRelay();
}

void Feed::LeaveRelay() {
  relay_.reset();
  from_relay_.clear();
  from_relay_bytes_ = 0;
  debt_.reset();
  if (std::exchange(relayed_, false)) handlers_.send(Subscribe{needed()});
}

}  // namespace varve
