#include "sequencer/sequencer.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/counter.h"
#include "base/hooks.h"
#include "base/limits.h"
#include "base/quantities.h"
#include "sequencer/retention.h"
#include "store/date.h"

namespace varve {
namespace {

Counter commits("commits", "Commands that this node has accepted as leader");
Counter refusals("refusals", "Commands that this node has refused as leader");
Counter held_batches("held_batches", "Batches that this node has confirmed by its panel's disks");

// A leader whose log has stalled for this long beyond its lease steps down.
constexpr Duration kStallPatience = 5s;
constexpr size_t kMostStalledBytes = 64 * kMiB;
// A record that has been on its way for this long shows a stall, and no queue.
constexpr Duration kStalledAfter = 1s;
constexpr Duration kWarningInterval = 10s;
// The judge's index of recent writes is sized for a few full records of small rows.
constexpr size_t kRecordBytesPerBucket = 48;

}  // namespace

Sequencer::Sequencer(const Storage& storage, Executor& background, const ViewCell& views,
                     const Census& census, Reserve& reserve, const Tuning& tuning,
                     LogPosition first, StorePace pace, std::optional<Latches> latches,
                     Handlers handlers)
    : store_(*storage.store),
      views_(views),
      census_(census),
      reserve_(reserve),
      tuning_(tuning),
      epoch_(first.epoch),
      handlers_(std::move(handlers)),
      clock_(*storage.store, *views.Load()),
      state_(*views.Load()->state),
      judge_(views.Load()->applied_ts(), 1 + (tuning.record_bytes / kRecordBytesPerBucket),
             [this](const Verdict& verdict) { return reserve_.Admit(verdict); }),
      throttle_(tuning),
      batches_(tuning, pace.least()),
      tail_(tuning.sequencer, first.slot - 1, views.Load()->applied_ts(),
            {.entrust = handlers_.entrust,
             .hold = handlers_.hold,
             .on_held = [this] { ConfirmHeld(); }}),
      admission_(
          *storage.store, views, tuning.queue_bytes,
          {.refuse = [this](WriteId id,
                            Error error) { AddVerdict({.id = id, .refusal = std::move(error)}); },
           .on_ready = [this] { Wake(); },
           .ask_deputies = handlers_.ask_deputies}),
      writer_(
          *storage.store, storage.cluster, first,
          {.record_bytes = tuning.record_bytes,
           .records_in_flight = tuning.records_in_flight,
           .compresses = [this] { return clock_.nodes() >= tuning_.compress_from_nodes; },
           .pace = pace,
           .latches = std::move(latches),
           .background = &background,
           .look_at_gate = handlers_.look_at_gate,
           .name_panel = handlers_.name_panel,
           .on_stored = [this](const Confirmation& stored) { OnStored(stored); },
           .on_passed = handlers_.on_passed,
           .on_confirmed = [this](const Confirmation& confirmation) { OnConfirmed(confirmation); },
           .make_room = [this](uint64_t bytes) { return reserve_.MakeRoom(bytes); },
           .on_deposed = [this](const Error& why) { OnDeposed(why); }}),
      reaper_(views, background,
              {.read_clock = [this] { return clock_.Read(); },
               .propose = [this](Proposal proposal) { Propose(std::move(proposal)); },
               .write_soon = [this] { WriteSoon(); }}) {
  const ViewPtr view = views.Load();
  Timeline::Span& inherited = state_.timeline.spans.back();
  inherited.until = std::max(inherited.until, view->dated_ts);
  // Before the first batch there is no history for a step to put at risk.
  const Duration gained = clock_.Read().gained;
  if (view->last_batch.slot == Slot{}) inherited.steady = {-gained, -gained};
  lost_time_.Inherit(Now(), state_.timeline, UndatedLead(state_, store_));
  HearStore();
  BeginReign({view->leadership->epoch.nonce, view->applied_ts()}, clock_.Read().ts, state_);
  state_.residence.reset();
  if (storage.site) state_.Reside(epoch_.number, *storage.site);
  state_changed_ = true;
}

Task<std::string> Sequencer::Run() {
  while (!ending_) {
    const Instant admit_time = Admit();
    handlers_.on_not_afters_wait(admission_.holds_not_after());
    const Instant seal_time = SealTime();
    const Instant record_time = RecordTime();
    // A slow store may take 1 s over each request.
    const Duration patience =
        state_.settings.lease + kStallPatience + (StorePace::RequestsInACreate(store_) - 1) * 2s;
    // Refusals pile up in the open batch meanwhile.
    const Instant of_use_at = batches_.open_bytes() < kMostStalledBytes ? vouched_at_ : kLongAgo;
    const Instant give_up_time =
        std::max(writer_.oldest_attempt().value_or(Now()), of_use_at) + patience;
    if (Now() >= give_up_time) {
      REACHED("sequencer.log_stalled");
      co_return fmt::format("the store took no record for {}", FormatDuration(patience));
    }
    if (Now() >= seal_time) {
      Seal();
    } else if (Now() >= record_time) {
      SendRecord();
    } else {
      co_await wake_.WaitUntil(std::min({admit_time, seal_time, record_time, give_up_time}));
    }
  }
  co_return *ending_;
}

void Sequencer::OnDeposed(const Error& why) {
  // A successor that is quick closes the gate before the handover has been confirmed.
  ending_ = sealed_last_ && why.code == ErrorCode::kExists ? "it handed over" : why.message;
  Wake();
}

// A leader that is too far from the store serves nobody, so that complaints move the lead (F5).
Duration Sequencer::ServingTime() const {
  const Duration create = writer_.pace().least();
  const Duration setting = state_.settings.lease;
  return StorePace::IsTooSlow(store_, create, setting) ? 0s : LongestStandstill(setting, create);
}

void Sequencer::WarnIfTooSlow() {
  if (ServingTime() > 0s || Now() < warned_at_ + kWarningInterval) return;
  warned_at_ = Now();
  const Duration create = writer_.pace().least();
  spdlog::warn(
      "the store takes {} ms over a request, which is too long for a lease of {}, so this leader "
      "does not answer its followers. If it is as slow for all nodes, send this one `CONFIG SET "
      "lease {}`",
      create / StorePace::RequestsInACreate(store_) / 1ms, FormatDuration(state_.settings.lease),
      FormatDuration(
          std::min<Duration>(std::chrono::ceil<std::chrono::seconds>(4 * create), kLongestLease)));
}

void Sequencer::Propose(Proposal proposal) {
  if (successor_) return;  // Its origin will send it to the next leader.
  const Deadline deadline = DeadlineOf(proposal.command);
  if (deadline.needs_store()) handlers_.on_not_afters_wait(true);
  const Admission::Witness witness = WitnessFor(deadline);
  // Only commits are queued, so that a pin can be renewed while ingest is full.
  if (std::holds_alternative<Commit>(proposal.command)) {
    // Commits that a panel confirms must not wait for the store behind this one.
    const bool stands_aside = witness == Admission::Witness::kStore && IsHeld();
    admission_.Add(std::move(proposal), witness, stands_aside);
  } else if (witness != Admission::Witness::kNone) {
    admission_.AddUndated(std::move(proposal), witness);
  } else {
    AddVerdict(DecideOther(proposal, Now()));
  }
  Wake();
}

Admission::Witness Sequencer::WitnessFor(Deadline deadline) const {
  using enum Admission::Witness;
  if (!deadline.ts || !handlers_.may_have_thawed()) return kNone;
  if (deadline.needs_store() || !handlers_.has_deputies()) return kStore;
  REACHED("sequencer.deadline_left_to_deputies");
  return kDeputies;
}

void Sequencer::Announce(CheckpointRef checkpoint) {
  batches_.open().checkpoint = checkpoint;
  Wake();
}

Slot Sequencer::WriteSoon() {
  batches_.WantSoon();
  Wake();
  return writer_.next_slot();
}

Timestamp Sequencer::AskForCut() {
  cuts_.Ask(clock_.Read().ts);
  WriteSoon();
  return cuts_.asked_ts();
}

void Sequencer::HandOver(Successor successor) {
  if (!successor_) successor_ = std::move(successor);
  Wake();
}

void Sequencer::OnLayersChanged() {
  throttle_.Reset();
  Wake();
}

Verdict Sequencer::DecideOther(const Proposal& proposal, Instant arrived) {
  if (proposal.steady_deadline < clock_.Read().steady()) {
    return {.id = proposal.id,
            .refusal = Error{
                ErrorCode::kOverloaded,
                "the command reached the leader too late; nothing was applied. Send it again"}};
  }
  const Result<Receipt> receipt = Administer(proposal.command, arrived);
  if (!receipt.ok()) return {.id = proposal.id, .refusal = receipt.error()};
  return {.id = proposal.id, .receipt = *receipt};
}

Result<Receipt> Sequencer::Administer(const Command& command, Instant arrived) {
  RETURN_IF_ERROR(WatchDeadline(command, arrived));
  const ClusterTime now = clock_.Next();
  RETURN_IF_ERROR(CheckDeadline(command, now.ts));
  if (const auto* purge = std::get_if<PurgeRange>(&command)) {
    ASSIGN_OR_RETURN(const bool done, handlers_.poll_purge(*purge));
    return Receipt{now.ts, done ? 1 : 0};
  }
  Administration::Outcome outcome = administration_.Decide(command, now);
  state_changed_ |= outcome.changes_state;
  if (outcome.wants_cut) cuts_.Ask(now.ts);
  if (outcome.successor) HandOver({*std::move(outcome.successor)});
  return std::move(outcome.receipt);
}

Instant Sequencer::Admit() {
  if (successor_ || admission_.empty()) return Instant::max();
  const ViewPtr view = views_.Load();
  const ClusterTime now = clock_.Read();
  while (const auto other = admission_.NextDated(now)) {
    AddVerdict(DecideOther(other->proposal, other->at));
    if (successor_) return Instant::max();
  }
  admission_.Expire(now);
  if (throttle_.IsFull(*view)) {
    REACHED("sequencer.ingest_full");
    return Instant::max();
  }
  reserve_.SetUnapplied(UnrecordedBytes());
  if (!reserve_.Covers()) {
    // A store that has stalled takes no filler either, and a panel's commits do not wait for it.
    if (!IsHeld()) return Instant::max();
    const Instant stalled_at = writer_.oldest_attempt().value_or(Now()) + kStalledAfter;
    if (Now() < stalled_at) return stalled_at;
  }
  if (Now() < throttle_.open_at()) return throttle_.open_at();
  const size_t bytes_before = batches_.open_bytes();
  while (batches_.has_room()) {
    std::optional<Admission::Arrival> next = admission_.Next(*view, now);
    if (!next) break;
    AddVerdict(Decide(std::move(next->proposal), next->at, *view));
  }
  throttle_.Charge(batches_.open_bytes() - bytes_before, *view, now.ts);
  return Instant::max();
}

Verdict Sequencer::Decide(Proposal proposal, Instant arrived, const View& view) {
  if (const Status watched = WatchDeadline(proposal.command, arrived); !watched.ok()) {
    return {.id = proposal.id, .refusal = watched.error()};
  }
  return judge_.Decide(std::move(proposal), clock_.Next().ts, view, state_);
}

Status Sequencer::WatchDeadline(const Command& command, Instant arrived) {
  const auto [not_after, kind] = DeadlineOf(command);
  if (!not_after) return kOk;
  const Timestamp now = clock_.Read().ts;
  if (now > *not_after) return kOk;  // Its turn is no earlier, so CheckDeadline refuses it.
  HearStore();
  const Duration lost = lost_time_.most(state_.timeline);
  const Timestamp deadline = *not_after - lost;
  if (now > deadline) {
    return MakeError(ErrorCode::kOverloaded,
                     "by the store's clock the leader's has lost up to {} ms, so the "
                     "write's {} may have passed; nothing was applied. Send it "
                     "again later",
                     lost / 1ms, KeywordOf(kind));
  }
  // Before the write has its timestamp, since this thread may be held up at any point.
  if (const auto [first, is_new] = open_deadlines_.try_emplace(kind, deadline, arrived);
      is_new || deadline < first->second.first || arrived < first->second.second) {
    first->second = {deadline, arrived};
    // A client may name any deadline, and a far one would overflow an Instant.
    const Instant read_at = Now();
    handlers_.on_deadline(now, arrived,
                          read_at + (std::min(deadline, now + 24h) - clock_.Read().ts), kind);
  }
  return kOk;
}

void Sequencer::HearStore() {
  const Timestamp date = DateOf(store_);  // First, so that a pause here only lowers the reading.
  lost_time_.Hear(Now(), date - clock_.Read().ts);
}

void Sequencer::AddVerdict(Verdict verdict) {
  (verdict.refusal ? refusals : commits).Add();
  batches_.Add(std::move(verdict));
}

// Only a later batch can say when a write took effect, so the last one waits for them all (F9).
bool Sequencer::IsHandoverDue() const { return successor_ && !batches_.UnconfirmedChangesRows(); }

// A full store paces commits by the room that their records take. And a node that has applied only
// an epoch's start takes no batch ahead of its record.
bool Sequencer::UsesPanel() const {
  return IsDurable(state_.settings) && !reserve_.full() && !sealed_last_ &&
         confirmed_.second != kLongAgo;
}

Instant Sequencer::RecordTime() const {
  const std::optional<Slot> open = writer_.open_slot();
  if (!open || !writer_.HasRoom(state_.settings.lease)) return Instant::max();
  if (!IsHeld()) return kLongAgo;
  const SequencerTuning& tuning = tuning_.sequencer;
  const Instant due =
      record_sent_at_ + std::min(tuning.record_interval, Heartbeat(state_.settings.lease));
  const std::optional<Instant> waiting_since = tail_.WaitingSince(*open - 1);
  // On a slow store, followers that read the log there could not keep up with more records.
  const Duration spacing = writer_.in_flight() > 0 ? batches_.CreateSpacing() : 0s;
  return std::max(record_sent_at_ + spacing,
                  waiting_since ? std::min(due, *waiting_since + tuning.seat_patience) : due);
}

void Sequencer::SendRecord() {
  record_sent_at_ = Now();
  writer_.Flush();
}

Instant Sequencer::SealTime() const {
  const bool held = IsHeld();
  if (sealed_last_ || !(held || writer_.HasRoom(state_.settings.lease))) return Instant::max();
  if (IsHandoverDue()) return kLongAgo;
  // In a full store, a log that has nearly used its share grows no faster than it must. What
  // changes no row is held back sooner, or a busy client would cost a root every few seconds.
  const bool sparing = reserve_.full() && LogShareUsed(views_.Load()->checkpoint->manifest().cut) >
                                              (batches_.OpenChangesRows() ? 0.75 : 0.25);
  return batches_.SealTime({.heartbeat = Heartbeat(state_.settings.lease),
                            .nodes = clock_.nodes(),
                            .records_in_flight = writer_.in_flight(),
                            .held = held,
                            .sparing = sparing,
                            .has_news = reserve_.full() != state_.store_full,
                            .wanted_by = cuts_.due_at()});
}

double Sequencer::LogShareUsed(const Cut& since) const {
  return reserve_.LogShareUsed(writer_.next_slot().value - since.slot.value);
}

void Sequencer::Seal() {
  const Instant began = Now();
  sealed_last_ = IsHandoverDue();
  Batch& batch = batches_.open();
  state_changed_ |= clock_.Stamp(batch, sealed_last_, census_, state_);
  state_changed_ |= standstills_.OnBatchClosed(batch.closed, state_);
  const Instant closed_at = Now();
  if (state_.store_full != reserve_.full()) {
    state_.store_full = reserve_.full();
    state_changed_ = true;
    cuts_.OnFullnessChanged();
  }
  MarkCut(*views_.Load(), began);
  if (std::exchange(state_changed_, false)) {
    batch.state = state_;
    if (batch.cut) batch.state->calendar.unchecked = clock_.Unchecked();
  }

  if (batch.state && PLANTED_BUG("seals_unsound_state")) batch.state->timeline.spans.clear();
  const Timestamp closed_before = tail_.sealed_ts();
  const bool may_precede_record = UsesPanel();
  batch.standing = {tail_.confirmed_ts(), may_precede_record};
  // Once it was in the log, every node would stop at it for good.
  INVARIANT(CanFollow(batch, closed_before), "a leader writes only a batch that nodes will apply");
  const size_t state_bytes = batch.state ? EncodedSize(*batch.state) : 0;
  const Timestamp closed = batch.closed.ts;
  // A cut ends its record, and a checkpoint takes effect only with its own (H3).
  const bool ends_record = batch.cut || batch.checkpoint;
  const Bytes encoded = batches_.Seal(began, closed_at);
  std::vector<SeatEntry> entries;
  open_deadlines_.clear();
  if (sealed_last_) {
    handlers_.on_handover();
    entries = writer_.HandOver(encoded, successor_.value(), state_bytes);
  } else {
    WarnIfTooSlow();
    const Duration lease = handlers_.takes_leases() ? state_.settings.lease : 0s;
    entries = writer_.Add(encoded, lease, state_bytes);
  }
  const LogPosition end{epoch_, entries.back().slot};
  tail_.Add({end, closed_before, closed, encoded}, std::move(entries), may_precede_record);
  if (may_precede_record) tail_.Offer();
  if (ends_record || !IsHeld()) SendRecord();
}

void Sequencer::MarkCut(const View& view, Instant now) {
  Batch& batch = batches_.open();
  const Generation& newest = *view.generations.back();
  const CutPolicy::Sealing sealing{.at = now,
                                   .has_verdicts = !batch.verdicts.empty(),
                                   .generations = view.generations.size(),
                                   .newest_bytes = newest.sizes().flushed > 0 ? newest.bytes() : 0};
  if (!cuts_.MovesHorizons(sealing)) return;
  AdvanceHorizons(batch.closed, state_);
  state_.timer_horizon = std::max(state_.timer_horizon, reaper_.horizon());
  const Timestamp overdue = state_.timeline.Outlived(tuning_.ticket_patience, batch.closed);
  const Timestamp oldest_open = std::max(census_.holds().oldest_blob_ticket, overdue);
  state_.closed_blob_ticket = std::max(state_.closed_blob_ticket, oldest_open - 1us);
  state_changed_ = true;
  batch.cut = cuts_.OnHorizonsMoved(sealing, [&] { return CutFreesRoom(view); });
}

bool Sequencer::CutFreesRoom(const View& view) const {
  const Cut& last = *view.last_cut;
  const Tree& tree = view.checkpoint->manifest().tree;
  return LogShareUsed(last) > 0.5 ||
         (view.generations.back()->sizes().flushed > 0 && state_.horizon > last.time.ts) ||
         GarbageBytes(tree, state_) > GarbageBytes(tree, last.state);
}

void Sequencer::OnStored(const Confirmation& stored) {
  batches_.OnCreated(Elapsed(stored.began, Now()));
  batches_.OnDurable(tail_.ClosedBy(stored.record.position.slot), Now());
  Wake();
}

void Sequencer::OnConfirmed(const Confirmation& confirmation) {
  const Slot slot = confirmation.record.position.slot;
  const Timestamp recorded_ts = tail_.ClosedBy(slot);
  const auto& unconfirmed = batches_.in_flight();
  std::pair newest = confirmed_;
  size_t count = 0;
  for (; count < unconfirmed.size() && unconfirmed[count].batch.closed.ts <= recorded_ts; ++count) {
    if (count > 0) clock_.OnHeld(newest.first);
    newest = {unconfirmed[count].batch.closed, unconfirmed[count].closed_at};
  }
  if (count > 0) {
    clock_.OnConfirmed(newest.first, /*last=*/true);
    confirmed_ = newest;
  } else if (tail_.IsUnconfirmedAt(slot)) {
    newest = {unconfirmed.front().batch.closed, unconfirmed.front().closed_at};
    clock_.OnConfirmed(newest.first, /*last=*/false);
  } else {
    clock_.OnRecorded(recorded_ts);
  }
  HearStore();
  handlers_.on_confirmed(confirmation, newest.first, newest.second);
  for (; count > 0; --count) ForgetOldest();
  tail_.OnRecorded(slot, writer_.is_backed_up());
  reserve_.SetUnapplied(UnrecordedBytes());
  reserve_.SetLastSlot(slot);
  if (confirmation.record.handover) ending_ = "it handed over";
  // This record may have seated a panel, or held back batches that one has synced.
  if (UsesPanel()) tail_.Offer();
  ConfirmHeld();
}

void Sequencer::ConfirmHeld() {
  while (const std::optional<HeldBatch> held = tail_.TakeHeld()) {
    REACHED("sequencer.confirmed_by_panel");
    held_batches.Add();
    batches_.OnDurable(held->closed, Now());
    confirmed_ = {batches_.in_flight().front().batch.closed,
                  batches_.in_flight().front().closed_at};
    clock_.OnHeld(confirmed_.first);
    handlers_.on_held(*held, confirmed_.first, confirmed_.second);
    ForgetOldest();
  }
  Wake();
}

void Sequencer::ForgetOldest() {
  const Batch& batch = batches_.in_flight().front().batch;
  reaper_.OnApplied(batch.verdicts);
  // This frees the bytes that their mutations point to.
  for (const Verdict& verdict : batch.verdicts) judge_.Forget(verdict);
  if (batch.cut) cuts_.OnCutApplied();
  batches_.OnConfirmed();
}

}  // namespace varve
