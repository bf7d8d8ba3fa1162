#include "cluster/forwarding/forwarder.h"

#include "base/counter.h"
#include "base/hooks.h"

namespace varve {
namespace {

Counter shed_writes("shed_writes", "Writes refused early because the cluster was overloaded");

// The leader's deadline is this much earlier, so that its refusal is back before ours.
constexpr Duration kVerdictTime = 600ms;
constexpr Duration kExpiryInterval = 100ms;
// A commit with this long left is always sent, since the leader's queue may have drained.
constexpr Duration kMostTimeToJudge = 300ms;
// While others are missing their deadlines, a commit needs twice the last one's time, up to this.
constexpr Duration kMostTimeAfterMiss = 1s;
constexpr Duration kMissMemory = 1s;
// Longer than probes take on a full link, and shorter than a held write outlasts a default lease.
constexpr Duration kOutOfTouchTime = 1500ms;
// So that probes and other connections' writes get turns on the link.
constexpr size_t kMessageBytes = 1 * kMiB;

Error Unknown(std::string_view why) {
  return MakeError(ErrorCode::kUnknown,
                   "{}; the write may or may not commit. Send it again with its TOKEN", why);
}

Error Overloaded(std::string_view why) {
  return MakeError(ErrorCode::kOverloaded, "{}; nothing was applied. Send it again later", why);
}

}  // namespace

Forwarder::Forwarder(const ViewCell& views, const Freezes& freezes, const Tuning& tuning)
    : views_(views),
      freezes_(freezes),
      limit_bytes_(tuning.queue_bytes),
      most_share_(static_cast<int64_t>(tuning.window_spare_bytes)),
      origin_(Executor::Current().Random()),
      window_(tuning),
      link_window_(tuning) {
  tasks_.Spawn(ExpireLoop());
  tasks_.Spawn(PaceLoop());
}

void Forwarder::Submit(std::vector<Submission> submissions) {
  const uint64_t first_sequence = last_sequence_ + 1;
  const Instant now = Now();
  for (Submission& submission : submissions) {
    if (held_bytes_ + pending_bytes_ >= limit_bytes_) {
      REACHED("forwarder.full");
      submission.answer.Set(Overloaded("this node's queue of writes is full"));
      continue;
    }
    const size_t bytes = submission.proposal.bytes();
    Pending pending{.submission = std::move(submission), .bytes = bytes, .submitted_at = now};
    if (std::holds_alternative<Commit>(pending.submission.proposal.command)) {
      held_bytes_ += bytes;
      held_.push_back(std::move(pending));
    } else {
      Number(std::move(pending));
    }
  }
  SendFrom(first_sequence);
  submitted_.Notify();
}

void Forwarder::Connect(Channel channel, Route route) {
  channel_ = std::move(channel);
  route_ = route;
  connected_at_ = Now();
  push_delay_ = {};
  share_ = 0;
  leader_backed_up_ = false;
  for (const Decided& decided : std::exchange(decided_, {})) window_used_ -= decided.bytes;
  window_.OnNewLink();
  link_window_.OnNewLink();
  link_window_.OnSent(pending_bytes_);
  SendFrom(0);
}

void Forwarder::AddShare(size_t bytes) {
  share_ += static_cast<int64_t>(bytes);
  if (!held_.empty()) SendFrom(last_sequence_ + 1);
  share_ = std::min(share_, most_share_);
}

void Forwarder::OnCarried(uint64_t mark, Duration least_round_trip) {
  link_window_.OnCarried(mark, least_round_trip, Now());
  if (!held_.empty()) SendFrom(last_sequence_ + 1);
}

void Forwarder::OnPushed(Slot slot, Duration probe_delay) {
  pushed_ = std::max(pushed_, slot);
  if (!decided_.empty()) MakeRoom(probe_delay);
}

void Forwarder::MakeRoom(Duration probe_delay) {
  const Instant now = Now();
  for (; !decided_.empty(); decided_.pop_front()) {
    Decided& decided = decided_.front();
    if (route_ == Route::kLink && decided.slot > pushed_) break;
    if (leader_backed_up_) {
      decided.trip.verdict_to_push = Elapsed(decided.at, now);
      decided.trip.probe_delay = probe_delay;
    } else {
      decided.trip.to_verdict += Elapsed(decided.at, now);
    }
    window_.OnVerdict(decided.trip, now);
    window_used_ -= decided.bytes;
  }
  if (!held_.empty()) SendFrom(last_sequence_ + 1);
}

Instant Forwarder::Deadline(const Pending& pending) const {
  const Submission& submission = pending.submission;
  return submission.arrived <= freezes_.long_noticed_at() ? submission.arrived
                                                          : submission.deadline;
}

void Forwarder::Number(Pending pending) {
  pending.submission.proposal.id = {origin_, ++last_sequence_};
  pending_bytes_ += pending.bytes;
  link_window_.OnSent(pending.bytes);
  if (pending.in_window) pending.bytes_ahead = window_used_ += pending.bytes;
  pending_.emplace_hint(pending_.end(), last_sequence_, std::move(pending));
}

bool Forwarder::WillBeParked(const Proposal& next) {
  // Evidence that has only grown stale is soon gathered again, and is common under overload.
  if (NeedsEvidence(std::get<Commit>(next.command)) && next.evidence.as_of == Timestamp{}) {
    lookups_[next.session] = last_sequence_ + 1;
  }
  return lookups_.contains(next.session);
}

bool Forwarder::HasRoom(Instant now) const {
  return window_used_ < window_.bytes() &&
         (route_ == Route::kLocal || (link_window_.has_room() && now >= window_.open_at()));
}

bool Forwarder::IsLate(const Pending& held, Instant now) const {
  const Duration needed = now < missed_at_ + kMissMemory
                              ? std::min(2 * window_.last_to_judge(), kMostTimeAfterMiss)
                              : std::min(window_.time_to_judge(), kMostTimeToJudge);
  return now + needed >= Deadline(held) - kVerdictTime;
}

void Forwarder::Admit(Pending held, bool fits, Instant now) {
  if (route_ == Route::kLink) window_.Pace(held.bytes, now);
  if (!fits) {
    REACHED("forwarder.sent_on_leaders_share");
    share_ -= static_cast<int64_t>(held.bytes);
  }
  held_bytes_ -= held.bytes;
  held.in_window = !WillBeParked(held.submission.proposal) && fits;
  Number(std::move(held));
}

void Forwarder::FillWindow() {
  const Instant now = Now();
  for (; !held_.empty(); held_.pop_front()) {
    Pending& next = held_.front();
    if (now >= Deadline(next) - kVerdictTime) {
      REACHED("forwarder.held_too_long");
      missed_at_ = now;
      Refuse(next, TooLate(next));
    } else if (next.submission.surplus && window_.Sheds(Elapsed(next.submitted_at, now), now)) {
      REACHED("forwarder.surplus_shed");
      shed_writes.Add();
      Refuse(next, Overloaded("the cluster is offered more writes than it can take"));
      if (PLANTED_BUG("shed_write_sent_anyway")) Number(std::move(next));
    } else if (IsLate(next, now) && !IsLate(held_.back(), now)) {
      REACHED("forwarder.passed_over");
      missed_at_ = now;
      passed_over_.push_back(std::move(next));
    } else if (const bool fits = HasRoom(now); fits || share_ > 0) {
      Admit(std::move(next), fits, now);
    } else {
      REACHED("forwarder.window_full");
      if (route_ == Route::kLink && !link_window_.has_room()) REACHED("forwarder.link_window_full");
      if (now < window_.open_at()) paced_.Notify();
      return;
    }
  }
}

void Forwarder::SendFrom(uint64_t sequence) {
  if (!channel_) return;
  FillWindow();
  const ViewPtr view = views_.Load();
  const Instant now = Now();
  const ClusterTime time = view->EstimateTime(now);
  for (auto next = pending_.lower_bound(sequence); next != pending_.end();) {
    Forward forward{view->leadership->epoch};
    for (size_t bytes = 0; next != pending_.end() && bytes < kMessageBytes; ++next) {
      Pending& pending = next->second;
      const Duration left = Elapsed(now, Deadline(pending)) - kVerdictTime;
      // One that was sent before goes again however late, to be refused in its place in the order.
      if (left <= 0s && !pending.sent) continue;
      if (pending.sent) REACHED("forwarder.resent_in_epoch");
      pending.sent = true;
      pending.sent_at = now;
      pending.sent_ts = time.ts;
      pending.earlier_to_judge = window_.last_to_judge();
      pending.submission.proposal.steady_deadline = time.steady() + left;
      forward.proposals.push_back(pending.submission.proposal);
      bytes += pending.bytes;
    }
    if (!forward.proposals.empty()) channel_(std::move(forward));
  }
}

void Forwarder::OnVerdicts(const std::vector<Verdict>& verdicts, Slot slot) {
  if (pending_.empty()) return;
  const Instant now = Now();
  const Timestamp closed = views_.Load()->applied_ts();
  for (const Verdict& verdict : verdicts) {
    if (verdict.id.origin != origin_) continue;
    const auto pending = pending_.find(verdict.id.sequence);
    if (pending == pending_.end()) continue;
    if (Pending& decided = pending->second; std::exchange(decided.in_window, false)) {
      decided_.push_back(
          {.slot = slot,
           .at = now,
           .bytes = decided.bytes,
           .trip = {.bytes_ahead = decided.bytes_ahead,
                    .held = Elapsed(decided.submitted_at, decided.sent_at),
                    .to_judge = (verdict.refusal ? closed : verdict.receipt.ts) - decided.sent_ts,
                    .to_verdict = Elapsed(decided.sent_at, now),
                    .push_delay = push_delay_,
                    .earlier_to_judge = decided.earlier_to_judge}});
    }
    if (verdict.refusal && verdict.refusal->code == ErrorCode::kOverloaded) missed_at_ = now;
    Answer(pending, verdict.refusal ? Result<Receipt>(*verdict.refusal) : verdict.receipt);
  }
  MakeRoom(0s);
}

void Forwarder::OnFence() {
  Disconnect();
  for (auto& [sequence, pending] : pending_) {
    if (std::exchange(pending.sent, false)) REACHED("forwarder.fenced_before_verdict");
  }
}

void Forwarder::OnSkip() {
  Disconnect();
  for (auto next = pending_.begin(); next != pending_.end();) {
    if (next->second.sent && !PLANTED_BUG("resent_after_skip")) {
      REACHED("forwarder.verdict_skipped");
      next = Answer(next, Unknown("this node fell behind and skipped part of the log"));
    } else {
      ++next;
    }
  }
}

Forwarder::PendingMap::iterator Forwarder::Answer(PendingMap::iterator pending,
                                                  Result<Receipt> answer) {
  const auto& [sequence, answered] = *pending;
  answered.submission.answer.Set(std::move(answer));
  pending_bytes_ -= answered.bytes;
  if (answered.in_window) window_used_ -= answered.bytes;
  const auto lookup = lookups_.find(answered.submission.proposal.session);
  if (lookup != lookups_.end() && lookup->second == sequence) lookups_.erase(lookup);
  return pending_.erase(pending);
}

void Forwarder::Refuse(const Pending& held, Error error) {
  held.submission.answer.Set(std::move(error));
  held_bytes_ -= held.bytes;
}

Error Forwarder::TooLate(const Pending& unsent) const {
  if (unsent.submission.arrived <= freezes_.long_noticed_at()) {
    return {ErrorCode::kLagging,
            "the write may have waited through a long pause of this machine; nothing was applied, "
            "so send it again"};
  }
  const ViewPtr view = views_.Load();
  // A link can stay up though the leader cannot hear this node, or has lost the store.
  const bool in_touch = Now() < view->freshness.vouched_at + kOutOfTouchTime;
  if (channel_ && connected_at_ <= unsent.submitted_at && in_touch) {
    return Overloaded("the leader was too busy to be sent the write in time");
  }
  return view->damage.value_or(
      Error{ErrorCode::kNoLeader,
            "this node could not reach a leader in time; nothing was applied. Send it again, to "
            "any node"});
}

void Forwarder::Expire(std::deque<Pending>& unsent, Instant due_by) {
  std::erase_if(unsent, [&](const Pending& held) {
    if (Deadline(held) <= due_by) Refuse(held, TooLate(held));
    return Deadline(held) <= due_by;
  });
}

Task<> Forwarder::PaceLoop() {
  for (;;) {
    while (held_.empty() || Now() >= window_.open_at()) co_await paced_.Wait();
    co_await Sleep(WriteWindow::kPaceStep);
    SendFrom(last_sequence_ + 1);
  }
}

Task<> Forwarder::ExpireLoop() {
  for (;;) {
    while (pending_.empty() && held_bytes_ == 0) co_await submitted_.Wait();
    co_await Sleep(kExpiryInterval);
    const Instant now = Now();
    for (auto next = pending_.begin(); next != pending_.end();) {
      if (now < Deadline(next->second)) {
        ++next;
      } else if (next->second.sent) {
        next = Answer(next, Unknown("the leader's verdict did not arrive in time"));
      } else {
        next = Answer(next, TooLate(next->second));
      }
    }
    Expire(held_, now);
    Expire(passed_over_, now + kVerdictTime);
    SendFrom(last_sequence_ + 1);
  }
}

}  // namespace varve
