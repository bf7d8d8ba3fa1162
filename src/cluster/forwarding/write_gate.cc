#include "cluster/forwarding/write_gate.h"

#include <algorithm>

#include "base/counter.h"
#include "base/hooks.h"

namespace varve {
namespace {

Counter shed_writes("shed_writes", "Writes refused early because the cluster was overloaded");

Error Overloaded(std::string_view why) {
  return MakeError(ErrorCode::kOverloaded, "{}; nothing was applied. Send it again later", why);
}

}  // namespace

// The first rung that applies decides.
WriteGate::Ruling WriteGate::Decide(const Entry& oldest, Instant now) const {
  // 1. The leader would refuse it anyway, or its client may have timed out while it waited here.
  if (now >= oldest.submission.JudgeBy(freezes_) ||
      oldest.submission.ClosedSince(oldest.submitted_at)) {
    return Ruling::kRefuseAsTooLate;
  }

  // 2. The overload has lasted, and this commit's connection does not slow down when it waits.
  if (oldest.submission.surplus && window_.Sheds(Elapsed(oldest.submitted_at, now), now)) {
    return Ruling::kRefuseAsSurplus;
  }

  // 3. It would only take the place of a newer commit that can still be in time. If none can, it
  //    goes on down, since only a verdict can show that the leader has become quicker.
  if (WouldBeLate(oldest, now) && !WouldBeLate(held_.back(), now)) return Ruling::kPassOver;

  // 4. Neither the leader nor the link to it has much of this node's work queued.
  if (HasRoom(now)) return Ruling::kSend;

  // 5. This node leads, and has sent less than its followers have.
  if (share_ > 0) return Ruling::kSendOnShare;

  return Ruling::kHold;
}

bool WriteGate::WouldBeLate(const Entry& held, Instant now) const {
  const LatenessTuning& lateness = tuning_.lateness;
  const Duration needed = now < missed_at_ + lateness.miss_memory
                              ? std::min(2 * window_.last_to_judge(), lateness.most_time_after_miss)
                              : std::min(window_.time_to_judge(), lateness.most_time_to_judge);
  return now + needed >= held.submission.JudgeBy(freezes_);
}

bool WriteGate::HasRoom(Instant now) const {
  return window_used_ < window_.bytes() &&
         (route_ == Route::kLocal || (link_window_.has_room() && now >= window_.open_at()));
}

WriteGate::WriteGate(const Freezes& freezes, const Tuning& tuning, Handlers handlers)
    : freezes_(freezes),
      tuning_(tuning),
      handlers_(std::move(handlers)),
      window_(tuning),
      link_window_(tuning) {
  tasks_.Spawn(PaceLoop());
}

void WriteGate::Add(Submission submission, Instant now) {
  // Other commands are small, and a connection has one at a time, so they need no bound here.
  const bool commits = std::holds_alternative<Commit>(submission.proposal.command);
  if (commits && held_bytes_ + passed_bytes_ >= tuning_.queue_bytes) {
    REACHED("forwarder.full");
    submission.answer.Set(Overloaded("this node's queue of writes is full"));
    return;
  }
  const size_t bytes = submission.proposal.bytes();
  Entry entry{.submission = std::move(submission), .bytes = bytes, .submitted_at = now};
  if (commits) {
    entry.order = ++last_order_;
    held_bytes_ += bytes;
    held_.push_back(std::move(entry));
  } else {
    Pass(std::move(entry), now);
  }
}

void WriteGate::Release() {
  for (const Instant now = Now(); !held_.empty(); held_.pop_front()) {
    Entry& oldest = held_.front();
    switch (Decide(oldest, now)) {
      case Ruling::kSend:
        Send(std::move(oldest), /*takes_room=*/true, now);
        break;
      case Ruling::kSendOnShare:
        REACHED("forwarder.sent_on_leaders_share");
        share_ -= static_cast<int64_t>(oldest.bytes);
        Send(std::move(oldest), /*takes_room=*/false, now);
        break;
      case Ruling::kHold:
        REACHED("forwarder.window_full");
        if (route_ == Route::kLink && !link_window_.has_room()) {
          REACHED("forwarder.link_window_full");
        }
        if (now < window_.open_at()) paced_.Notify();
        return;
      case Ruling::kRefuseAsTooLate:
        REACHED("forwarder.held_too_long");
        missed_at_ = now;
        Refuse(oldest, handlers_.too_late(oldest));
        break;
      case Ruling::kRefuseAsSurplus:
        REACHED("forwarder.surplus_shed");
        shed_writes.Add();
        window_.OnShed(now);
        Refuse(oldest, Overloaded("the cluster is offered more writes than it can take"));
        if (PLANTED_BUG("shed_write_sent_anyway")) Pass(std::move(oldest), now);
        break;
      case Ruling::kPassOver:
        REACHED("forwarder.passed_over");
        missed_at_ = now;
        passed_over_.push_back(std::move(oldest));
        break;
    }
  }
}

void WriteGate::Send(Entry held, bool takes_room, Instant now) {
  if (route_ == Route::kLink) window_.Pace(held.bytes, now);
  held_bytes_ -= held.bytes;
  if (!passed_over_.empty()) last_sent_[held.submission.proposal.session] = held.order;
  held.in_window = !WillBeParked(held) && takes_room;
  if (held.in_window) held.bytes_ahead = window_used_ += held.bytes;
  Pass(std::move(held), now);
}

bool WriteGate::WillBeParked(const Entry& entry) {
  const Proposal& next = entry.submission.proposal;
  // Evidence that has only grown stale is soon gathered again, and is common under overload.
  if (NeedsEvidence(std::get<Commit>(next.command)) && next.evidence.as_of == Timestamp{}) {
    lookups_[next.session] = entry.order;
  }
  return lookups_.contains(next.session);
}

void WriteGate::Pass(Entry entry, Instant now) {
  passed_bytes_ += entry.bytes;
  link_window_.OnSent(entry.bytes, now);
  handlers_.pass(std::move(entry));
}

void WriteGate::Refuse(const Entry& held, Error error) {
  held.submission.answer.Set(std::move(error));
  held_bytes_ -= held.bytes;
}

void WriteGate::Expire(Instant now) {
  RefuseDue(held_, now);
  RefuseDue(passed_over_, now + Submission::kVerdictTime);
  if (held_.empty()) Reconsider(now);
  if (passed_over_.empty()) last_sent_.clear();
}

void WriteGate::Reconsider(Instant now) {
  for (Entry& entry : std::exchange(passed_over_, {})) {
    const auto sent = last_sent_.find(entry.submission.proposal.session);
    const bool overtaken = sent != last_sent_.end() && sent->second > entry.order;
    (overtaken || WouldBeLate(entry, now) ? passed_over_ : held_).push_back(std::move(entry));
  }
  std::ranges::sort(held_, {}, &Entry::order);
  if (!held_.empty()) REACHED("forwarder.reconsidered");
}

void WriteGate::RefuseDue(std::deque<Entry>& entries, Instant due_by) {
  std::erase_if(entries, [&](const Entry& held) {
    const bool due = held.submission.AnswerBy(freezes_) <= due_by;
    if (due) Refuse(held, handlers_.too_late(held));
    return due;
  });
}

void WriteGate::OnConnected(Route route) {
  route_ = route;
  push_delay_ = {};
  share_ = 0;
  leader_backed_up_ = false;
  for (const Decided& decided : std::exchange(decided_, {})) window_used_ -= decided.bytes;
  window_.OnNewLink();
  link_window_.OnNewLink();
  link_window_.OnSent(passed_bytes_, Now());
}

void WriteGate::OnSent(Entry& entry, Instant now, Timestamp cluster_now) const {
  entry.sent_at = now;
  entry.sent_ts = cluster_now;
  entry.earlier_to_judge = window_.last_to_judge();
}

void WriteGate::OnJudged(Entry& entry, Timestamp judged_ts, bool overloaded, Slot slot,
                         Instant now) {
  if (overloaded) missed_at_ = now;
  if (!std::exchange(entry.in_window, false)) return;
  decided_.push_back({.slot = slot,
                      .at = now,
                      .bytes = entry.bytes,
                      .trip = {.bytes_ahead = entry.bytes_ahead,
                               .held = Elapsed(entry.submitted_at, entry.sent_at),
                               .to_judge = judged_ts - entry.sent_ts,
                               .to_verdict = Elapsed(entry.sent_at, now),
                               .push_delay = push_delay_,
                               .earlier_to_judge = entry.earlier_to_judge}});
}

void WriteGate::OnAnswered(const Entry& entry) {
  passed_bytes_ -= entry.bytes;
  if (entry.in_window) window_used_ -= entry.bytes;
  const auto lookup = lookups_.find(entry.submission.proposal.session);
  if (lookup != lookups_.end() && lookup->second == entry.order) lookups_.erase(lookup);
}

void WriteGate::AddShare(size_t bytes) {
  share_ += static_cast<int64_t>(bytes);
  OfferRoom();
  share_ = std::min(share_, static_cast<int64_t>(tuning_.window_spare_bytes));
}

void WriteGate::OnCarried(uint64_t mark, Duration least_round_trip) {
  link_window_.OnCarried(mark, least_round_trip, Now());
  OfferRoom();
}

void WriteGate::OnPushed(Slot slot, Duration probe_delay) {
  pushed_ = std::max(pushed_, slot);
  if (!decided_.empty()) MakeRoom(probe_delay);
}

void WriteGate::MakeRoom(Duration probe_delay) {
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
  OfferRoom();
}

void WriteGate::OfferRoom() const {
  if (!held_.empty()) handlers_.on_room();
}

Task<> WriteGate::PaceLoop() {
  for (;;) {
    while (held_.empty() || Now() >= window_.open_at()) co_await paced_.Wait();
    co_await Sleep(tuning_.window.pace_step);
    OfferRoom();
  }
}

}  // namespace varve
