#include "cluster/upstream.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/counter.h"
#include "base/hooks.h"
#include "cluster/complaints.h"

namespace varve {
namespace {

Counter probes_sent("probes_sent", "Probes that this node has sent to a leader");

// Keeps the lag low, and the leader told of what this node holds, when no read asks for a probe.
constexpr Duration kIdleProbeInterval = 100ms;
// A read need not wait for an earlier probe's reply, which on a slow link would double its wait.
constexpr Duration kOverlapSpacing = 1ms;
constexpr size_t kMaxUnanswered = 16;
constexpr size_t kMaxUncredited = 256;
// Records and replies come several times a second, so a link this quiet is dead.
constexpr Duration kSilenceLimit = 2s;

}  // namespace

Upstream::Upstream(NodeContext& node, std::function<void()> on_trouble)
    : node_(node), on_trouble_(std::move(on_trouble)), replied_at_(Now()) {
  const std::string& address = node.replica.view().leadership->peer_address;
  if (!address.empty() && address != node.shared.self.peer_address) tasks_.Spawn(DialLoop(address));
}

Upstream::~Upstream() { node_.forwarder.Disconnect(); }

Task<> Upstream::DialLoop(std::string address) {
  const Backoff first_pauses(2ms, 200ms);
  for (Backoff backoff = first_pauses;; co_await backoff.Wait()) {
    const Instant dialled_at = Now();
    heard_at_ = dialled_at;
    link_ = node_.shared.environment.transport->Dial(address, PeerService::kLeader);
    link_->Start({.on_message = [this](const Bytes& message) { OnMessage(message); },
                  .on_close = [this] { Break(); }});
    Send(Hello{node_.shared.self, node_.replica.tailer().next().slot});
    co_await ProbeUntilBroken();
    if (replied_at_ > dialled_at) backoff = first_pauses;
  }
}

Task<> Upstream::ProbeUntilBroken() {
  ProbeDemand& demand = node_.shared.probe_demand;
  probed_at_ = kLongAgo;
  while (link_) {
    const Instant now = Now();
    if (now >= heard_at_ + kSilenceLimit) {
      PROBE("upstream.silent_link");
      Break();
    } else if (link_->queued_bytes() > node_.shared.tuning.queue_bytes + kMaxPeerMessageBytes) {
      // More than all the undecided writes, so it is clogged with expired ones (W7).
      Break();
    } else if (const Instant due = NextProbeTime(); now < due) {
      co_await demand.signal().WaitUntil(std::min(due, heard_at_ + kSilenceLimit));
    } else {
      probed_at_ = now;
      demand.OnProbeSent(now);
      if (unanswered_.size() == kMaxUnanswered) unanswered_.pop_back();
      unanswered_.push_back({++last_probe_id_, now});
      probes_sent.Add();
      Send(Probe{last_probe_id_, node_.holds(), Executor::Current().WallTime()});
    }
  }
}

Instant Upstream::NextProbeTime() const {
  const Instant idle = probed_at_ + kIdleProbeInterval;
  const Instant arrived = node_.shared.probe_demand.newest();
  if (arrived == kLongAgo || unanswered_.size() == kMaxUnanswered) return idle;
  const Duration spacing =
      unanswered_.empty() ? probe_spacing_ : std::max(probe_spacing_, kOverlapSpacing);
  return std::min(idle, std::max(probed_at_ + spacing, std::min(arrived, Now()) + 1ns));
}

void Upstream::Send(const ToLeader& message) { link_->Send(Encode(message)); }

void Upstream::Break() {
  link_.reset();
  unanswered_.clear();
  node_.forwarder.Disconnect();
  node_.shared.probe_demand.signal().Notify();
  if (std::exchange(established_, false)) on_trouble_();
}

void Upstream::OnMessage(const Bytes& message) {
  heard_at_ = Now();
  const Result<ToFollower> decoded = DecodeToFollower(message);
  if (!decoded.ok()) {
    spdlog::warn("the leader sent a malformed message");
    Break();
    return;
  }
  std::visit([this](const auto& body) { this->On(body); }, *decoded);
}

bool Upstream::pushed_steadily() const {
  return Now() < pushed_at_ + kComplaintInterval &&
         pushed_at_ >= pushed_since_ + kComplaintInterval;
}

void Upstream::On(const Push& push) {
  if (heard_at_ >= pushed_at_ + kComplaintInterval) pushed_since_ = heard_at_;
  pushed_at_ = heard_at_;
  if (node_.replica.full()) {
    PROBE("upstream.push_dropped");
    return;
  }
  Result<Record> record =
      UnsealRecord(node_.shared.environment.storage.cluster, push.position, push.object);
  if (!record.ok()) {
    spdlog::warn("the leader pushed a damaged record: {}", record.error());
    Break();
    return;
  }
  Tailer& tailer = node_.replica.tailer();
  tailer.Offer(*std::move(record));
  CreditReplies();
  if (tailer.has_gap() || tailer.tail().handover) on_trouble_();
}

void Upstream::On(const ProbeReply& reply) {
  const auto probe = std::ranges::find(unanswered_, reply.id, &SentProbe::id);
  if (probe == unanswered_.end()) return;
  replied_at_ = heard_at_;
  probe_spacing_ = reply.spacing;
  if (uncredited_.size() == kMaxUncredited) uncredited_.pop_back();
  uncredited_.push_back(
      {PLANTED_BUG("lag_runs_from_reply") ? replied_at_ : probe->at, reply.confirmed});
  unanswered_.erase(unanswered_.begin(), probe + 1);

  Freshness& freshness = node_.replica.freshness();
  freshness.clock = reply.clock;
  freshness.clock_at = replied_at_;
  CreditReplies();
  // Only now is the cluster's clock known well enough to set deadlines by.
  if (!std::exchange(established_, true)) {
    node_.replica.Publish();
    node_.forwarder.Connect([this](Forward forward) { Send(std::move(forward)); });
  }
  if (node_.shared.probe_demand.newest() != kLongAgo) node_.shared.probe_demand.signal().Notify();
}

void Upstream::On(const Roster& roster) { node_.shared.SetMembers(roster.members); }

void Upstream::CreditReplies() {
  Freshness& freshness = node_.replica.freshness();
  const Instant before = freshness.vouched_at;
  while (!uncredited_.empty() && uncredited_.front().confirmed <= node_.replica.applied_slot()) {
    freshness.vouched_at = std::max(freshness.vouched_at, uncredited_.front().sent_at);
    uncredited_.pop_front();
  }
  if (freshness.vouched_at == before) return;
  freshness.fresh_at = std::max(freshness.fresh_at, freshness.vouched_at);
  node_.replica.Publish();
}

}  // namespace varve
