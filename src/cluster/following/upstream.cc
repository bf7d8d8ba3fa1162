#include "cluster/following/upstream.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/hooks.h"
#include "cluster/following/same_store.h"
#include "cluster/messages/complaints.h"

namespace varve {
namespace {

// A link's task that wakes this late has been paused.
constexpr Duration kLeastPause = 250ms;

}  // namespace

Upstream::Upstream(NodeContext& node, std::function<void()> on_trouble)
    : node_(node),
      tuning_(node.shared.tuning),
      on_trouble_(std::move(on_trouble)),
      prober_(node),
      replied_at_(Now()) {
  const std::string& address = node.replica.view().leadership->peer_address;
  if (!address.empty() && address != node.shared.self.peer_address) tasks_.Spawn(DialLoop(address));
}

Upstream::~Upstream() { node_.forwarder.Disconnect(); }

Task<> Upstream::DialLoop(std::string address) {
  const Epoch epoch = node_.replica.view().leadership->epoch;
  if (!node_.shares_store) {
    elsewhere_ = !co_await LeaderUsesSameStore(node_, address, [this] { replied_at_ = Now(); });
    if (elsewhere_) co_return on_trouble_();
    node_.shares_store = true;
    replied_at_ = Now();
  }
  proof_link_.emplace(node_, address, [this] { OnBehind(); });
  const Backoff first_pauses(2ms, tuning_.upstream.longest_redial_pause);
  bool first_dial = true;
  for (Backoff backoff = first_pauses;; co_await backoff.Wait()) {
    const Instant dialled_at = Now();
    heard_at_ = awake_at_ = dialled_at;
    lost_before_link_ = node_.shared.freezes.lost();
    link_ = node_.shared.environment.transport->Dial(address, PeerService::kLeader);
    link_->Start(
        {.on_message = [this](const Bytes& message) { OnMessage(message); },
         .on_close = [this] { Break(); },
         .on_opening = [this, first = std::exchange(first_dial, false)] { OnOpening(first); }});
    feed_ = std::make_unique<Feed>(
        node_, Feed::Handlers{.send = [this](const ToLeader& message) { Send(message); },
                              .on_push = [this] { OnPush(); }});
    Send(Hello{node_.shared.self, node_.replica.tailer().next().slot, epoch});
    co_await SendUntilBroken();
    if (replied_at_ > dialled_at) backoff = first_pauses;
  }
}

Task<> Upstream::SendUntilBroken() {
  const Duration silence_limit = tuning_.upstream.silence_limit;
  while (link_) {
    const Instant now = Now();
    if (BreakIfStale()) break;
    awake_at_ = now;
    if (link_->queued_bytes() > tuning_.queue_bytes + kMaxPeerMessageBytes) {
      // That is more than all undecided writes can take, so the link is clogged with expired ones
      // (W7).
      Break();
    } else if (const Instant due = NextSendTime(); now < due) {
      co_await wake_.WaitUntil(std::min(due, heard_at_ + silence_limit));
    } else {
      SendForwards();
      if (NextProbeTime() <= now + tuning_.probes.earliness) Send(prober_.Next());
    }
  }
}

// A reply that has waited through a pause tells an old time, and writes would get deadlines that
// have passed. Earlier replies show for how long it has waited, but only after a short pause.
// After a freeze the last reply's time is as old, since this node's clock did not carry it forward.
bool Upstream::BreakIfStale() {
  const Instant now = Now();
  if (now >= heard_at_ + tuning_.upstream.silence_limit) {
    REACHED("upstream.silent_link");
  } else if (established_ && node_.shared.freezes.lost() >= lost_before_link_ + kLeastPause) {
    REACHED("upstream.link_from_before_freeze");
  } else if (established_ || now < awake_at_ + tuning_.probes.idle_interval + kLeastPause) {
    return false;
  }
  Break();
  return true;
}

Instant Upstream::NextProbeTime() const {
  return prober_.Due(behind() ||
                     (feed_->relayed() && Now() < forwarded_at_ + tuning_.probes.verdict_time));
}

Instant Upstream::NextSendTime() const {
  if (held_forwards_.empty()) return NextProbeTime();
  return std::min(NextProbeTime(), forwarded_at_ + node_.forwarder.gate().spacing());
}

void Upstream::SendForwards() {
  if (!held_forwards_.empty()) forwarded_at_ = Now();
  for (Bytes& message : held_forwards_) link_->Send(std::move(message));
  held_forwards_.clear();
}

void Upstream::Hold(Forward forward) {
  held_forwards_.push_back(Encode(ToLeader(std::move(forward))));
  wake_.Notify();
}

void Upstream::Send(const ToLeader& message) { link_->Send(Encode(message)); }

void Upstream::Break() {
  link_.reset();
  feed_.reset();
  held_forwards_.clear();
  prober_.OnLinkBroken();
  node_.forwarder.Disconnect();
  wake_.Notify();
  if (std::exchange(established_, false)) on_trouble_();
}

// A distant leader is no cause for complaint while its first link opens. One whose links open and
// bring no reply is (F5).
void Upstream::OnOpening(bool first_link) {
  heard_at_ = Now();
  if (first_link) replied_at_ = heard_at_;
}

void Upstream::OnMessage(const Bytes& message) {
  if (BreakIfStale()) return;
  heard_at_ = Now();
  const Result<ToFollower> decoded = DecodeToFollower(message);
  if (const Status handled = decoded.ok() ? Handle(*decoded, message) : decoded.error();
      !handled.ok()) {
    spdlog::warn("the leader sent a damaged message: {}", handled.error());
    Break();
  }
}

Status Upstream::Handle(const ToFollower& decoded, const Bytes& message) {
  if (const auto* push = std::get_if<Push>(&decoded)) return feed_->OnPush(*push, message);
  if (const auto* held = std::get_if<HeldBatch>(&decoded)) return feed_->OnPush(*held, message);
  if (const auto* preview = std::get_if<Preview>(&decoded)) return feed_->OnPreview(*preview);
  if (const auto* release = std::get_if<Release>(&decoded)) return feed_->OnRelease(*release);
  if (const auto* reply = std::get_if<ProbeReply>(&decoded)) OnReply(*reply);
  if (const auto* move = std::get_if<UseRelay>(&decoded)) feed_->OnMove(*move);
  if (const auto* roster = std::get_if<Roster>(&decoded)) node_.shared.SetMembers(roster->members);
  return kOk;
}

// The records are nearly always on their way. A probe shows whether they are withheld, or held up
// by a relay. If probes are stuck too, the store is quicker.
void Upstream::OnBehind() {
  if (probes_are_late()) {
    REACHED("upstream.proof_overtook_probes");
    on_trouble_();
  }
  wake_.Notify();
}

bool Upstream::pushed_steadily() const {
  return Now() < pushed_at_ + kComplaintInterval &&
         pushed_at_ >= pushed_since_ + kComplaintInterval;
}

void Upstream::OnPush() {
  const Instant now = Now();
  if (now >= pushed_at_ + kComplaintInterval) pushed_since_ = now;
  pushed_at_ = now;
  prober_.CreditLink(feed_->newest());
  const Tailer& tailer = node_.replica.tailer();
  if (tailer.has_gap() || tailer.tail().handover) on_trouble_();
}

void Upstream::OnReply(const ProbeReply& reply) {
  const std::optional<Duration> round_trip = prober_.OnReply(reply);
  if (!round_trip) return;
  replied_at_ = heard_at_;
  // With no relay, the pushes that the reply names came before it on the same link.
  prober_.CreditLink(feed_->relayed() ? feed_->newest() : reply.confirmed);
  feed_->Expect(reply, *round_trip);
  withheld_ = !feed_->relayed() && reply.confirmed > node_.replica.applied_slot();
  if (withheld_) on_trouble_();
  // Only now is the cluster's clock known well enough to set deadlines by.
  if (!std::exchange(established_, true)) {
    node_.replica.Publish();
    node_.forwarder.Connect([this](Forward forward) { Hold(std::move(forward)); },
                            WriteGate::Route::kLink);
  }
}

}  // namespace varve
