#include "cluster/leading/proof_desk.h"

#include <algorithm>

#include "base/codec.h"
#include "base/counter.h"
#include "base/hooks.h"

namespace varve {
namespace {

Counter lead_checks("lead_checks",
                    "Requests by which this node has made sure, for reads, that it still leads");

// A follower asks several times a second, but a machine that dies closes nothing.
constexpr Duration kLongestIdle = 10s;
// Far more than a follower that reads its answers can be owed.
constexpr size_t kMostUnreadBytes = 1 * kMiB;
// While the newest look has not found the gate open, the next is at least this much later.
constexpr Duration kLeastSpacing = 100us;
constexpr Duration kMostSpacing = 50ms;
// Looks at the store cost requests, of which the log needs its share. So one overlaps another only
// if that has been under way for this long (journal/spacing-looks.md).
constexpr Duration kLeastStoreSpacing = 3ms;
// A look that has not proved anything by then has failed, or is stuck.
constexpr Duration kLookPatience = 100ms;

}  // namespace

ProofDesk::ProofDesk(NodeShared& shared, Gate& gate, DueWrites& due_writes, Promise<Error> deposed)
    : shared_(shared),
      tuning_(shared.tuning.proofs),
      gate_(gate),
      due_writes_(due_writes),
      deposed_(std::move(deposed)),
      proved_at_(shared.views.Load()->freshness.proved_at) {
  tasks_.Spawn(WatchOwnReads());
  tasks_.Spawn(LookLoop());
}

void ProofDesk::Accept(std::unique_ptr<Link> link) {
  askers_.remove_if([](const Asker& old) { return Now() > old.heard_at + kLongestIdle; });
  const auto asker = askers_.insert(askers_.end(), {std::move(link), Now()});
  const auto drop = [this, asker] { askers_.erase(asker); };
  const auto take = [this, asker, drop](const Bytes& message) {
    const Result<ProofQuestion> question = Decode<ProofQuestion>(message);
    const bool sound = question.ok() && question->epoch == gate_.epoch() &&
                       asker->link->queued_bytes() <= kMostUnreadBytes;
    sound ? OnQuestion(*asker, *question) : drop();
  };
  asker->link->Start({.on_message = take, .on_close = drop});
}

void ProofDesk::OnQuestion(Asker& asker, const ProofQuestion& question) {
  shared_.freezes.CheckHostClock();
  // The leader publishes each record before anyone else can learn that it is confirmed.
  const ViewPtr view = shared_.views.Load();
  // The node may follow a later epoch before this desk hears of its end, and those proofs say
  // nothing of this epoch's slots.
  if (view->leadership->epoch != gate_.epoch()) return;
  const Freshness& freshness = view->freshness;
  const Instant now = asker.heard_at = Now();
  // A later proof covers the one that is forgotten.
  if (asker.open.size() > tuning_.most_open) asker.open.pop_back();
  asker.open.push_back({question.tag, now, {view->last_batch.slot, view->applied_ts()}});

  if ((shared_.freezes.counted() && now < freshness.promise.until) ||
      PLANTED_BUG("question_proved_without_lease")) {
    Answer(asker, Instant::max(), freshness.StoreDateAt(now));
  } else if (question.for_read) {
    Want(now);
  } else if (!Answer(asker, freshness.proved_at, freshness.store_date)) {
    // With no read waiting, the look that follows the next record will do.
    Send(asker, {});
  }
}

bool ProofDesk::Answer(Asker& asker, Instant proved_at, Timestamp store_date) {
  std::optional<Question> newest;
  for (; !asker.open.empty() && asker.open.front().arrived < proved_at; asker.open.pop_front()) {
    newest = asker.open.front();
  }
  if (!newest) return false;
  const DueWrites::Reach late = due_writes_.late_reach();
  Send(asker, {.tag = newest->tag,
               .confirmed = std::max(newest->confirmed.slot, late.slot),
               .store_date = store_date,
               .confirmed_ts = std::max(newest->confirmed.ts, late.ts)});
  return true;
}

void ProofDesk::Send(Asker& asker, ProofAnswer answer) const {
  answer.spacing = tuning_.spacing_per_follower * std::ssize(askers_);
  answer.awaits_date = shared_.reads_await_date();
  asker.link->Send(Encode(answer));
}

Task<> ProofDesk::WatchOwnReads() {
  for (Instant covered = proved_at_;; covered += 1ns) {
    co_await shared_.proof_demand.Beyond(covered);
    covered = shared_.proof_demand.newest();
    Want(covered);
  }
}

void ProofDesk::Want(Instant arrived) {
  wanted_ = std::max(wanted_, arrived);
  wake_.Notify();
}

Instant ProofDesk::NextLookTime() const {
  if (wanted_ == kLongAgo || wanted_ < proved_at_ || looks_ > tuning_.overlapping_looks * 3 / 2) {
    return Instant::max();
  }
  if (wanted_ < sent_at_) return sent_at_ + std::max(kLookPatience, 2 * look_time_);
  if (sent_at_ <= proved_at_) return wanted_ + 1ns;
  // Looks are spread evenly, so that a read waits little longer than one takes.
  const Duration spacing = look_time_ / tuning_.overlapping_looks;
  const Duration least = asked_store_ ? kLeastStoreSpacing : kLeastSpacing;
  return std::max(wanted_ + 1ns, sent_at_ + std::clamp(spacing, least, kMostSpacing));
}

Task<> ProofDesk::LookLoop() {
  for (;;) {
    if (const Instant due = NextLookTime(); Now() < due) {
      co_await wake_.WaitUntil(due);
    } else {
      tasks_.Spawn(Look());
    }
  }
}

Task<> ProofDesk::Look() {
  REACHED("prover.looked_for_reads");
  lead_checks.Add();
  const Instant sent_at = sent_at_ = Now();
  ++looks_;
  // Deputies may have been frozen with this machine, so only the store shows a deadline's passing.
  const bool needs_date = !shared_.freezes.counted() && !due_writes_.AllowsUndatedProof();
  if (needs_date) shared_.NoteReadsAwaitDate();
  asked_store_ = needs_date || !gate_.deputies().sitting();
  const Status open = co_await (needs_date ? gate_.LookInStore() : gate_.Look());
  --looks_;
  wake_.Notify();
  if (open.Is(ErrorCode::kExists)) deposed_.Set(open.error());
  if (!open.ok() && !PLANTED_BUG("closed_gate_taken_for_proof")) co_return;

  look_time_ = Elapsed(sent_at, Now());
  const Instant moment = PLANTED_BUG("look_proves_later_reads") ? Now() : sent_at;
  const Proof proof = due_writes_.Limit({.moment = moment, .store_date = gate_.ProofDate()});
  proved_at_ = std::max(proved_at_, std::min(sent_at, proof.moment));
  shared_.views.Prove(proof.moment, proof.store_date);
  for (Asker& asker : askers_) Answer(asker, proof.moment, proof.store_date);
}

}  // namespace varve
