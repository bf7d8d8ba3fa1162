#include "cluster/forwarder.h"

#include "base/hooks.h"

namespace varve {
namespace {

// The leader's deadline is this much earlier, so that its refusal is back before ours.
constexpr Duration kVerdictTime = 600ms;
constexpr Duration kExpiryInterval = 100ms;
// So that probes and other connections' writes get turns on the link.
constexpr size_t kMessageBytes = 1 * kMiB;

Error Unknown(std::string_view why) {
  return MakeError(ErrorCode::kUnknown,
                   "{}; the write may or may not commit. Send it again with its TOKEN", why);
}

}  // namespace

Forwarder::Forwarder(const ViewCell& views, size_t limit_bytes)
    : views_(views), limit_bytes_(limit_bytes), origin_(Executor::Current().Random()) {
  tasks_.Spawn(ExpireLoop());
}

void Forwarder::Submit(std::vector<Submission> submissions) {
  const uint64_t first_sequence = last_sequence_ + 1;
  for (Submission& submission : submissions) {
    if (bytes_ >= limit_bytes_) {
      PROBE("forwarder.full");
      submission.answer.Set(
          Error{ErrorCode::kOverloaded,
                "this node's queue of writes is full; nothing was applied. Send it again later"});
      continue;
    }
    submission.proposal.id = {origin_, ++last_sequence_};
    const size_t bytes = submission.proposal.bytes();
    bytes_ += bytes;
    pending_.emplace_hint(pending_.end(), last_sequence_, Pending{std::move(submission), bytes});
  }
  Send(pending_.lower_bound(first_sequence));
  submitted_.Notify();
}

void Forwarder::Connect(Channel channel) {
  channel_ = std::move(channel);
  Send(pending_.begin());
}

void Forwarder::Send(PendingMap::iterator first) {
  if (!channel_) return;
  const ViewPtr view = views_.Load();
  const Instant now = Now();
  for (auto next = first; next != pending_.end();) {
    Forward forward{view->leadership->epoch};
    for (size_t bytes = 0; next != pending_.end() && bytes < kMessageBytes; ++next) {
      Pending& pending = next->second;
      const Duration left = Elapsed(now, pending.submission.deadline) - kVerdictTime;
      // One that was sent before goes again however late, to be refused in its place in the order.
      if (left <= 0s && !pending.sent) continue;
      if (pending.sent) PROBE("forwarder.resent_in_epoch");
      pending.sent = true;
      pending.submission.proposal.deadline = view->EstimateTime(now).ts + left;
      forward.proposals.push_back(pending.submission.proposal);
      bytes += pending.bytes;
    }
    if (!forward.proposals.empty()) channel_(std::move(forward));
  }
}

void Forwarder::OnVerdicts(const std::vector<Verdict>& verdicts) {
  for (const Verdict& verdict : verdicts) {
    if (verdict.id.origin != origin_) continue;
    const auto pending = pending_.find(verdict.id.sequence);
    if (pending == pending_.end()) continue;
    Answer(pending, verdict.refusal ? Result<Receipt>(*verdict.refusal) : verdict.receipt);
  }
}

void Forwarder::OnFence() {
  Disconnect();
  for (auto& [sequence, pending] : pending_) {
    if (std::exchange(pending.sent, false)) PROBE("forwarder.fenced_before_verdict");
  }
}

void Forwarder::OnSkip() {
  Disconnect();
  for (auto next = pending_.begin(); next != pending_.end();) {
    if (next->second.sent && !PLANTED_BUG("resent_after_skip")) {
      PROBE("forwarder.verdict_skipped");
      next = Answer(next, Unknown("this node fell behind and skipped part of the log"));
    } else {
      ++next;
    }
  }
}

Forwarder::PendingMap::iterator Forwarder::Answer(PendingMap::iterator pending,
                                                  Result<Receipt> answer) {
  pending->second.submission.answer.Set(std::move(answer));
  bytes_ -= pending->second.bytes;
  return pending_.erase(pending);
}

Task<> Forwarder::ExpireLoop() {
  for (;;) {
    while (pending_.empty()) co_await submitted_.Wait();
    co_await Sleep(kExpiryInterval);
    const Instant now = Now();
    for (auto next = pending_.begin(); next != pending_.end();) {
      if (now < next->second.submission.deadline) {
        ++next;
      } else if (next->second.sent) {
        next = Answer(next, Unknown("the leader's verdict did not arrive in time"));
      } else {
        next = Answer(next, views_.Load()->damage.value_or(
                                Error{ErrorCode::kNoLeader,
                                      "this node could not reach a leader in time; nothing was "
                                      "applied. Send it again, to any node"}));
      }
    }
  }
}

}  // namespace varve
