#include "cluster/forwarding/forwarder.h"

#include <algorithm>

#include "base/hooks.h"

namespace varve {
namespace {

// How late an answer may be after a command's deadline.
constexpr Duration kExpiryInterval = 100ms;
// A write that runs out of time gets NOLEADER rather than OVERLOADED if the leader has been silent
// for this long. Probes take less even on a full link.
constexpr Duration kOutOfTouchTime = 1500ms;

Error Unknown(std::string_view why) {
  return MakeError(ErrorCode::kUnknown,
                   "{}; the write may or may not commit. Send it again with its TOKEN", why);
}

// A leader with deputies outlasts that, and could only pile up refusals that it cannot log.
bool LeaderHasStalled(const View& view) { return view.panel && view.LogHasStalled(Now()); }

WrittenNumbers NumbersIn(const Verdict& verdict) {
  WrittenNumbers numbers;
  for (const Mutation& mutation : verdict.mutations) {
    const RowView row = mutation.At(verdict.receipt.ts);
    if (mutation.space != Space::kRows || IsPointer(row.kind)) continue;
    if (const auto number = ParseInteger(row.body())) numbers.emplace(row.key, *number);
  }
  return numbers;
}

}  // namespace

Error NoLeaderInTime() {
  return {ErrorCode::kNoLeader,
          "this node could not reach a leader in time; nothing was applied. Send it again, to any "
          "node"};
}

Forwarder::Forwarder(const ViewCell& views, const Freezes& freezes, const Tuning& tuning)
    : views_(views),
      freezes_(freezes),
      message_bytes_(tuning.window.message_bytes),
      origin_(Executor::Current().Random()),
      gate_(freezes, tuning,
            {.pass = std::bind_front(&Forwarder::Number, this),
             .on_room = [this] { SendNew(); },
             .too_late = std::bind_front(&Forwarder::TooLate, this)}) {
  tasks_.Spawn(ExpireLoop());
}

void Forwarder::Submit(std::vector<Submission> submissions) {
  const uint64_t first_sequence = last_sequence_ + 1;
  const Instant now = Now();
  for (Submission& submission : submissions) gate_.Add(std::move(submission), now);
  SendFrom(first_sequence);
  submitted_.Notify();
}

void Forwarder::Connect(Channel channel, WriteGate::Route route) {
  channel_ = std::move(channel);
  connected_at_ = Now();
  served_since_connected_ = false;
  ++connections_;
  gate_.OnConnected(route);
  SendFrom(0);
}

void Forwarder::Number(WriteGate::Entry entry) {
  entry.submission.proposal.id = {origin_, ++last_sequence_};
  pending_.emplace_hint(pending_.end(), last_sequence_, Pending{std::move(entry)});
}

void Forwarder::SendFrom(uint64_t sequence) {
  if (!channel_) return;
  gate_.Release();
  const ViewPtr view = views_.Load();
  sequence = std::min(sequence, std::exchange(withheld_from_, {}).value_or(sequence));
  if (LeaderHasStalled(*view)) {
    withheld_from_ = sequence;
    return;
  }
  const Instant now = Now();
  const ClusterTime time = view->EstimateTime(now);
  // A newer record may have made up for the delay of the last news, so it is not simply added.
  const Timestamp steady = view->EstimateTime(now + view->heard.delay).steady();
  for (auto next = pending_.lower_bound(sequence); next != pending_.end();) {
    Forward forward{view->leadership->epoch};
    for (size_t bytes = 0; next != pending_.end() && bytes < message_bytes_;) {
      auto& [entry, sent] = next->second;
      if (const auto& wait = entry.submission.client_wait; wait && connections_ > 1) {
        wait->NoteReconnection(connected_at_);
      }
      const Duration left = Elapsed(now, entry.submission.JudgeBy(freezes_));
      // One that was sent before goes again however late, to be refused in its place in the order.
      if (left <= 0s && !sent) {
        next = Answer(next, TooLate(entry));
        continue;
      }
      if (std::exchange(sent, true)) REACHED("forwarder.resent_in_epoch");
      gate_.OnSent(entry, now, time.ts);
      Proposal& proposal = entry.submission.proposal;
      proposal.steady_deadline = steady + left;
      forward.proposals.push_back(proposal);
      bytes += entry.bytes;
      ++next;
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
    served_since_connected_ = true;
    const std::optional<Error>& refusal = verdict.refusal;
    gate_.OnJudged(pending->second.entry, refusal ? closed : verdict.receipt.ts,
                   refusal && refusal->code == ErrorCode::kOverloaded, slot, now);
    if (const auto& numbers = pending->second.entry.submission.numbers)
      *numbers = NumbersIn(verdict);
    Answer(pending, refusal ? Result<Receipt>(*refusal) : verdict.receipt);
  }
  gate_.OnRecordApplied();
}

void Forwarder::OnNewEpoch() {
  Disconnect();
  for (auto& [sequence, pending] : pending_) {
    if (std::exchange(pending.sent, false)) REACHED("forwarder.sealed_before_verdict");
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
  const WriteGate::Entry& entry = pending->second.entry;
  entry.submission.answer.Set(std::move(answer));
  gate_.OnAnswered(entry);
  return pending_.erase(pending);
}

Error Forwarder::TooLate(const WriteGate::Entry& unsent) const {
  if (unsent.submission.MayBeStale(freezes_)) {
    return {ErrorCode::kLagging,
            "the write may have waited through a long pause of this machine; nothing was applied, "
            "so send it again"};
  }
  const ViewPtr view = views_.Load();
  // A link can stay up though the leader cannot hear this node, or has lost the store.
  const bool in_touch =
      Now() < view->freshness.vouched_at + kOutOfTouchTime && !LeaderHasStalled(*view);
  const bool had_a_leader = served_since_connected_ || connected_at_ <= unsent.submitted_at;
  if (channel_ && had_a_leader && in_touch) {
    return {ErrorCode::kOverloaded,
            "the leader was too busy to be sent the write in time; nothing was applied. Send it "
            "again later"};
  }
  return view->damage.value_or(NoLeaderInTime());
}

Task<> Forwarder::ExpireLoop() {
  for (;;) {
    while (gate_.empty()) co_await submitted_.Wait();
    co_await Sleep(kExpiryInterval);
    const Instant now = Now();
    for (auto next = pending_.begin(); next != pending_.end();) {
      const Pending& pending = next->second;
      if (now < pending.entry.submission.AnswerBy(freezes_)) {
        ++next;
      } else if (pending.sent) {
        next = Answer(next, Unknown("the leader's verdict did not arrive in time"));
      } else {
        next = Answer(next, TooLate(pending.entry));
      }
    }
    gate_.Expire(now);
    SendNew();
  }
}

}  // namespace varve
