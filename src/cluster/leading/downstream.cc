#include "cluster/leading/downstream.h"

#include <algorithm>
#include <set>

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/counter.h"
#include "base/hooks.h"
#include "base/limits.h"

namespace varve {
namespace {

Counter pushed_bytes("pushed_bytes", "Bytes that this node has sent to followers");
Counter forwarded_bytes("peer_received_bytes", "Bytes that this node has received from followers");
Counter pushes_withheld("pushes_withheld",
                        "Times this node stopped pushing to a follower whose link stayed full");

// A follower that has been silent for this long is not live. They probe several times a second.
constexpr Duration kLiveWithin = 1s;
// Long enough for live nodes to find a new leader.
constexpr Duration kSettleTime = 2s;
// A push of this size may fill links that were empty at the last look.
constexpr size_t kLargePushBytes = 32 * kKiB;
// However small the queues are, a link may hold this much. A roster, a few replies and a small
// record are no sign of a slow follower, and a new link would be sent them again.
constexpr Duration kOldNodeMemory = 10s;
constexpr size_t kLeastQueueBytes = 1 * kKiB;

Error NotSettled() {
  return {ErrorCode::kNoLeader, "the leader is new, and has not yet heard from every node"};
}

Status CheckReads(const Member& member, FormatNumber format) {
  if (format <= member.newest_format) return kOk;
  return MakeError(ErrorCode::kInvalid, "{} reads up to format {}, not {}. Upgrade it first",
                   member.name, member.newest_format, format);
}

}  // namespace

Downstream::Downstream(NodeContext& node, Handlers handlers)
    : node_(node), tuning_(node.shared.tuning), handlers_(std::move(handlers)), began_at_(Now()) {
  node_.shared.environment.transport->OnAccept(
      PeerService::kLeader, [this](std::unique_ptr<Link> link) { Accept(std::move(link)); });
  tasks_.Spawn(RosterLoop());
}

Downstream::~Downstream() {
  node_.shared.environment.transport->OnAccept(PeerService::kLeader, nullptr);
}

void Downstream::Push(const Confirmation& confirmation) {
  has_pushed_ = true;
  const LogPosition position = confirmation.record.position;
  const Bytes message = Encode(ToFollower(varve::Push{position, confirmation.object}));
  const Bytes pushed = AbridgedPush(confirmation.record).value_or(message);
  for (; !held_.empty() && held_.front().slot <= position.slot; held_.pop_front()) {
    held_bytes_ -= held_.front().message.size();
  }
  Broadcast({position.slot, pushed});
  for (Peer& peer : peers_) {
    if (peer.wants_record && *peer.wants_record <= position.slot) {
      peer.wants_record.reset();
      joining_until_ = Now() + kSettleTime;
      Send(peer, Encode(ToFollower(NewRecord{position})));
    }
  }
  backlog_.push_back({position.slot, message});
  backlog_bytes_ += message.size() + sizeof(Pushed);
  while (backlog_bytes_ > tuning_.backlog_bytes) {
    backlog_bytes_ -= backlog_.front().message.size() + sizeof(Pushed);
    backlog_.pop_front();
  }
  Pace(pushed.size());
}

std::optional<Bytes> Downstream::AbridgedPush(const Record& record) {
  const bool ends_batch = std::get<BatchPart>(record.body).last;
  const bool begins_batch = std::exchange(ended_batch_, ends_batch);
  if (!begins_batch || !ends_batch || held_.empty()) return std::nullopt;
  const auto [abridged, closed] = Abridge(record);
  if (closed > held_.back().held_ts) return std::nullopt;
  REACHED("downstream.record_abridged");
  const Bytes object = SealRecord(node_.shared.environment.storage.cluster, abridged);
  return Encode(ToFollower(varve::Push{record.position, object, {}, closed}));
}

void Downstream::Push(const HeldBatch& batch) {
  const bool compresses = std::ssize(peers_) + 1 >= tuning_.compress_from_nodes;
  const Bytes message = Encode(ToFollower(compresses ? Compressed(batch) : batch));
  held_.push_back({batch.end.slot, message, batch.closed});
  held_bytes_ += held_.back().message.size();
  Broadcast(held_.back());
  Pace(held_.back().message.size());
}

void Downstream::Broadcast(const Pushed& pushed) {
  for (Peer& peer : peers_) {
    if (!peer.subscribed || peer.withheld_from) continue;
    peer.held_ts = std::max(peer.held_ts, pushed.held_ts);
    if (pushed.held_ts != Timestamp{} || !SendRelease(peer, pushed.slot))
      Send(peer, pushed.message);
  }
  // A reply that denied the queue behind this record would make a child leave a sound relay.
  if (pushed.message.size() >= kLargePushBytes) looked_at_ = kLongAgo;
  for (Peer& peer : peers_) {
    if (peer.awaits_reply) Reply(peer);
  }
}

void Downstream::Pace(size_t bytes) {
  for (Peer& peer : peers_) PacePushes(peer);
  const FanOut::Signs signs{full_since_ && narrow_at_ >= *full_since_, Queues()};
  if (fan_out_.OnRecord(Now(), bytes, tree_.size(), signs)) membership_.Notify();
}

LeaderTime Downstream::TimeAt(Instant instant) const {
  return {node_.replica.view().leadership->epoch, Elapsed(began_at_, instant)};
}

void Downstream::Accept(std::unique_ptr<Link> link) {
  Peer& peer = peers_.emplace_back(Peer{.link = std::move(link), .heard_at = Now()});
  peer.link->Start({.on_message = [this, &peer](const Bytes& message) { OnMessage(peer, message); },
                    .on_close = [this, &peer] { Drop(peer); }});
}

void Downstream::OnMessage(Peer& peer, const Bytes& message) {
  forwarded_bytes.Add(message.size());
  Result<ToLeader> decoded = DecodeToLeader(message);
  const bool opens = decoded.ok() && (std::holds_alternative<Hello>(*decoded) ||
                                      std::holds_alternative<WantRecord>(*decoded));
  if (!decoded.ok() || opens == peer.member.has_value()) {
    spdlog::warn("a follower sent a malformed message");
    Drop(peer);
    return;
  }
  peer.heard_at = Now();
  std::visit([&](auto& body) { this->On(peer, std::move(body)); }, *decoded);
}

void Downstream::On(Peer& peer, WantRecord /*want*/) {
  joining_until_ = Now() + kSettleTime;
  peer.wants_record = handlers_.write_soon();
}

void Downstream::On(Peer& peer, Hello hello) {
  if (hello.epoch != node_.replica.view().leadership->epoch &&
      !PLANTED_BUG("forward_crosses_epochs")) {
    REACHED("downstream.follower_of_other_epoch");
    Drop(peer);
    return;
  }
  // The node's earlier links are dead, and what it reported on them is out of date.
  peers_.remove_if([&](const Peer& other) {
    return other.member && other.member->peer_address == hello.member.peer_address;
  });
  peer.member = std::move(hello.member);
  tree_.Add(peer.member->peer_address, peer.member->zone);
  roster_ = {};
  peer.subscribed = true;
  peer.withheld_from = hello.next_slot;
  peer.piece_bytes = tuning_.pushes.least_piece_bytes;
  SendPiece(peer);
}

void Downstream::On(Peer& peer, Subscribe subscribe) {
  peer.subscribed = true;
  peer.withheld_from.reset();
  peer.full_since.reset();
  for (auto pushed = std::ranges::lower_bound(backlog_, subscribe.next_slot, {}, &Pushed::slot);
       pushed != backlog_.end(); ++pushed) {
    Send(peer, pushed->message);
  }
  peer.held_ts = {};
  SendHeld(peer, SIZE_MAX);
}

bool Downstream::SendHeld(Peer& peer, size_t bytes) {
  auto pushed = std::ranges::upper_bound(held_, peer.held_ts, {}, &Pushed::held_ts);
  for (size_t sent = 0; pushed != held_.end() && sent < bytes; ++pushed) {
    sent += pushed->message.size();
    peer.held_ts = pushed->held_ts;
    Send(peer, pushed->message);
  }
  return pushed == held_.end();
}

void Downstream::On(Peer& peer, Unsubscribe /*unsubscribe*/) { peer.subscribed = false; }

void Downstream::On(Peer& peer, const RelayFailed& failed) {
  if (peer.member) tree_.OnLeft(peer.member->peer_address, failed.address, Now());
}

void Downstream::On(Peer& peer, const Probe& probe) {
  if (!peer.report) membership_.Notify();
  peer.report = probe;
  PacePushes(peer);
  Reply(peer);
}

void Downstream::On(Peer& /*peer*/, Forward forward) const {
  handlers_.on_forward(std::move(forward));
}

void Downstream::PacePushes(Peer& peer) {
  if (!peer.link || !peer.subscribed) return;
  const Instant now = Now();
  if (now < peer.looked_at + tuning_.pushes.withhold_spacing) return;
  peer.looked_at = now;
  if (!peer.link->backed_up()) {
    peer.full_since.reset();
    SendPiece(peer);
  } else if (!peer.full_since) {
    peer.full_since = now;
  } else if (now >= *peer.full_since + tuning_.pushes.longest_full) {
    peer.piece_bytes = tuning_.pushes.least_piece_bytes;
    // If most links are full, it is the leader's own that is narrow. Keep pushing then, since the
    // queue is what slows the writers.
    if (peer.withheld_from || BackedUp()) return;
    REACHED("downstream.pushes_withheld");
    pushes_withheld.Add();
    peer.withheld_from = node_.replica.applied_slot() + 1;
  }
}

void Downstream::SendPiece(Peer& peer) {
  if (!peer.withheld_from) return;
  auto pushed = std::ranges::lower_bound(backlog_, *peer.withheld_from, {}, &Pushed::slot);
  for (size_t bytes = 0; pushed != backlog_.end(); ++pushed) {
    if (peer.report && pushed->slot <= peer.report->applied) continue;
    if (bytes >= peer.piece_bytes) {
      peer.withheld_from = pushed->slot;
      peer.piece_bytes *= 2;
      return;
    }
    bytes += pushed->message.size();
    Send(peer, pushed->message);
  }
  if (SendHeld(peer, peer.piece_bytes)) return peer.withheld_from.reset();
  peer.withheld_from = node_.replica.applied_slot() + 1;
  peer.piece_bytes *= 2;
}

void Downstream::Reply(Peer& peer) {
  node_.shared.freezes.CheckHostClock();
  const ViewPtr view = node_.shared.views.Load();
  const Instant now = Now();
  peer.awaits_reply = now >= view->freshness.serving_until || !has_pushed_;
  if (peer.awaits_reply || !peer.report) {
    REACHED("downstream.probe_waits_for_store");
    return;
  }
  Send(peer, Encode(ToFollower(ProbeReply{peer.report->id,
                                          node_.replica.applied_slot(),
                                          view->EstimateTime(now),
                                          TimeAt(now),
                                          BackedUp(),
                                          {},
                                          Elapsed(handlers_.settled_until(now), now),
                                          held_.empty() ? Timestamp{} : held_.back().held_ts})));
}

void Downstream::LookAtLinks() {
  const Instant now = Now();
  if (now < looked_at_ + tuning_.pushes.look_spacing) return;
  looked_at_ = now;
  size_t links = 0;
  size_t full = 0;
  for (const Peer& peer : peers_) {
    if (!peer.subscribed || !IsLive(peer)) continue;
    ++links;
    if (peer.withheld_from || peer.link->backed_up()) ++full;
  }
  if (full < 2 || 2 * full <= links) return full_since_.reset();
  full_at_ = now;
  if (!full_since_) full_since_ = now;
  if (now >= *full_since_ + tuning_.queue_time / 2) narrow_at_ = now;
}

bool Downstream::BackedUp() {
  LookAtLinks();
  return Now() < full_at_ + tuning_.pushes.backed_up_memory;
}

void Downstream::Send(Peer& peer, const Bytes& message) {
  if (!peer.link) return;
  // A new link is sent the backlog and the held batches, which is no sign of a slow follower.
  const size_t limit =
      std::max(tuning_.backlog_bytes + tuning_.queue_bytes, kLeastQueueBytes) + held_bytes_;
  if (peer.link->queued_bytes() > limit) {
    REACHED("downstream.slow_follower_dropped");
    peer.dropped_as_slow = true;
    Drop(peer);
    return;
  }
  pushed_bytes.Add(message.size());
  peer.link->Send(message);
}

void Downstream::Drop(Peer& peer) {
  peer.link.reset();
  if (peer.member) tree_.Remove(peer.member->peer_address);
  membership_.Notify();
}

bool Downstream::IsLive(const Peer& peer) const {
  return peer.link && peer.report && Now() < peer.heard_at + kLiveWithin;
}

void Downstream::MendTree() {
  for (const RelayTree::Move& move : tree_.Mend(fan_out_.For(tree_.size()), Now())) {
    for (Peer& peer : peers_) {
      if (!peer.member || peer.member->peer_address != move.node) continue;
      Send(peer, Encode(ToFollower(UseRelay{move.relay})));
    }
  }
}

Task<> Downstream::RosterLoop() {
  const Duration patience = std::max(tuning_.retire_patience, kSettleTime);
  for (;;) {
    peers_.remove_if([&](Peer& peer) {
      const bool gone = (!peer.link && !peer.member) || Now() >= peer.heard_at + patience;
      if (gone) Drop(peer);
      return gone;
    });
    MendTree();
    std::vector<Member> members = live_followers();
    members.push_back(node_.shared.self);
    std::ranges::sort(members, {}, &Member::name);
    if (Bytes roster = Encode(ToFollower(Roster{members})); roster != roster_) {
      roster_ = std::move(roster);
      node_.shared.SetMembers(std::move(members));
      for (Peer& peer : peers_) {
        if (peer.member) Send(peer, roster_);
      }
      co_await Sleep(tuning_.pushes.roster_spacing_per_follower * std::ssize(peers_));
    } else {
      co_await membership_.WaitUntil(Now() + kLiveWithin / 2);
    }
  }
}

std::vector<Member> Downstream::live_followers(bool or_dropped) const {
  std::vector<Member> members;
  for (const Peer& peer : peers_) {
    const bool dropped = or_dropped && peer.dropped_as_slow && Now() < peer.heard_at + kLiveWithin;
    if (peer.member && (IsLive(peer) || dropped)) members.push_back(*peer.member);
  }
  return members;
}

Duration Downstream::PushDelay() {
  std::vector<Duration> delays;
  for (const Peer& peer : peers_) {
    if (peer.subscribed && peer.report && IsLive(peer)) delays.push_back(peer.report->queued);
  }
  if (delays.size() < 2) return 0s;
  std::ranges::sort(delays);
  Duration delay = delays[(delays.size() - 1) / 2];
  if (const Instant now = Now(); BackedUp() && now < narrow_at_ + tuning_.pushes.narrow_memory) {
    // Report at least the queue time, which stops the leader's write window growing, and more the
    // longer the links stay full, which shrinks it.
    const Duration full_for = Elapsed(full_since_.value_or(now), now);
    delay = std::max(delay, tuning_.queue_time + tuning_.pushes.full_link_overload * full_for);
  }
  return std::clamp<Duration>(delay, 0s, kMaxLag);
}

bool Downstream::Queues() const {
  const Duration long_queue = tuning_.queue_time / 2;
  size_t live = 0;
  size_t late = 0;
  for (const Peer& peer : peers_) {
    if (!peer.report || !IsLive(peer)) continue;
    ++live;
    if (peer.report->queued > long_queue) ++late;
  }
  return late >= 2 && 2 * late >= live;
}

bool Downstream::settled() const { return Now() >= began_at_ + kSettleTime; }

std::string Downstream::Unscrubbed(CheckpointId purge) const {
  if (!settled() || Now() < joining_until_) return "a node that is starting";
  if (node_.scrubber.scrubbed() < purge) return "node " + node_.shared.self.name;
  for (const Peer& peer : peers_) {
    if (peer.member && (!peer.report || peer.report->scrubbed < purge)) {
      return "node " + peer.member->name;
    }
  }
  return "";
}

Holds Downstream::holds() const {
  if (!settled() || Now() < joining_until_) return {};
  Holds oldest = node_.holds();
  for (const Peer& peer : peers_) {
    if (!peer.report) continue;
    oldest.oldest_checkpoint =
        std::min(oldest.oldest_checkpoint, peer.report->holds.oldest_checkpoint);
    oldest.oldest_blob_ticket =
        std::min(oldest.oldest_blob_ticket, peer.report->holds.oldest_blob_ticket);
    oldest.uploads_fail |= peer.report->holds.uploads_fail;
  }
  return oldest;
}

std::vector<NodeClock> Downstream::clocks(Timestamp now) const {
  const Duration own = Executor::Current().WallTime() - now;
  std::vector<NodeClock> leads = {{{own, own}, now}};
  std::set<std::string_view> voters = {node_.shared.self.name};
  for (const Peer& peer : peers_) {
    if (!peer.report || !peer.member) continue;
    // A node that has lately gone quiet abstains. It may be back under another name or address. But
    // it still counts, or the clock of a leader that is cut off would be a majority by itself.
    if (!IsLive(peer) || !voters.insert(peer.member->name).second) {
      leads.push_back({kUnknownLead});
      continue;
    }
    const Timestamp wall_time = peer.report->wall_time;
    leads.push_back({{.least = wall_time + Elapsed(peer.heard_at, Now()) - now,
                      .most = wall_time - peer.report->cluster_time},
                     peer.report->heard_ts});
  }
  return leads;
}

Result<std::string> Downstream::ChooseSuccessor(const std::string& name) const {
  // A successor must read the whole log before it can seal it, and nobody leads meanwhile.
  const auto rank = [this](const Peer& peer) {
    return std::tuple(IsLive(peer), peer.report ? peer.report->applied : Slot{}, peer.heard_at);
  };
  const Peer* best = nullptr;
  for (const Peer& peer : peers_) {
    if (!peer.member || !peer.member->may_lead) continue;
    if (peer.report && peer.report->lost_store) continue;
    // A node may be between two links, and needs none to take over. But one that has closed its own
    // may be dead, so it must be named.
    const bool wanted =
        name.empty() ? peer.link || peer.dropped_as_slow : name == peer.member->name;
    if (!wanted || Now() >= peer.heard_at + kLiveWithin) continue;
    if (best == nullptr || rank(peer) > rank(*best)) best = &peer;
  }
  if (best != nullptr && best->member) return best->member->name;
  if (!settled()) return NotSettled();
  if (name.empty())
    return Error{ErrorCode::kInvalid, "no other live node may lead and reaches the store"};
  return MakeError(
      ErrorCode::kInvalid,
      "no live node named {} may lead and reaches the store; NODES lists the live ones",
      Quoted(name));
}

Status Downstream::CheckAllRead(FormatNumber format) const {
  RETURN_IF_ERROR(CheckReads(node_.shared.self, format));
  for (const Peer& peer : peers_) {
    if (peer.member) RETURN_IF_ERROR(CheckReads(*peer.member, format));
  }
  // A node that fell silent under the leader before has not greeted this one.
  if (Now() < began_at_ + kOldNodeMemory) {
    for (const Member& member : node_.shared.recent_members()) {
      RETURN_IF_ERROR(CheckReads(member, format));
    }
  }
  if (!settled()) return NotSettled();
  return kOk;
}

}  // namespace varve
