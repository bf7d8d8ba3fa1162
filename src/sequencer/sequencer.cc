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

// A leader whose log has stalled for this long beyond its lease steps down.
constexpr Duration kStallPatience = 5s;
constexpr size_t kMostStalledBytes = 64 * kMiB;
constexpr Duration kWarningInterval = 10s;
constexpr Duration kClockCheckInterval = 250ms;
// While the store is full, garbage is looked for this often.
constexpr Duration kFullHorizonInterval = 2s;
// Each generation costs every read a lookup, so cuts wait while this many await a checkpoint.
constexpr size_t kMaxGenerations = 8;
// The judge's index of recent writes is sized for a few full records of small rows.
constexpr size_t kRecordBytesPerBucket = 48;

bool ChangesRows(const Batch& batch) {
  return std::ranges::any_of(batch.verdicts,
                             [](const Verdict& verdict) { return !verdict.mutations.empty(); });
}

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
      window_(tuning, pace.least()),
      admission_(
          *storage.store, views, tuning.queue_bytes,
          {.refuse = [this](WriteId id,
                            Error error) { AddVerdict({.id = id, .refusal = std::move(error)}); },
           .on_ready = [this] { Wake(); }}),
      writer_(
          *storage.store, storage.cluster, first,
          {.record_bytes = tuning.record_bytes,
           .records_in_flight = tuning.records_in_flight,
           .compresses = [this] { return nodes_ >= tuning_.compress_from_nodes; },
           .pace = pace,
           .latches = std::move(latches),
           .background = &background,
           .look_at_gate = handlers_.look_at_gate,
           .name_panel = handlers_.name_panel,
           .on_stored = [this](const Confirmation& stored) { OnStored(stored); },
           .on_confirmed = [this](const Confirmation& confirmation) { OnConfirmed(confirmation); },
           .make_room = [this](uint64_t bytes) { return reserve_.MakeRoom(bytes); },
           .on_deposed = [this](const Error& why) { OnDeposed(why); }}) {
  const ViewPtr view = views.Load();
  Timeline::Span& inherited = state_.timeline.spans.back();
  inherited.until = std::max(inherited.until, view->dated_ts);
  // Before the first batch there is no history for a step to put at risk.
  const Duration gained = clock_.Read().gained;
  if (view->last_batch.slot == Slot{}) inherited.steady = {-gained, -gained};
  lost_time_.Inherit(Now(), state_.timeline, LaterDate(store_) - StoreDate(store_));
  HearStore();
  BeginReign({view->leadership->epoch.nonce, view->applied_ts()}, clock_.Read().ts, state_);
  state_.residence.reset();
  if (storage.place) state_.residence = {epoch_.number, *storage.place};
  state_.host = storage.host;
  state_changed_ = true;
}

Task<std::string> Sequencer::Run() {
  while (!ending_) {
    const Instant admit_time = Admit();
    handlers_.on_deadlines_wait(admission_.holds_deadline());
    const Instant seal_time = SealTime();
    // A slow store may take 1 s over each request.
    const Duration patience =
        state_.settings.lease + kStallPatience + (StorePace::RequestsInACreate(store_) - 1) * 2s;
    // Refusals pile up in the open batch meanwhile.
    const Instant of_use_at = open_bytes_ < kMostStalledBytes ? vouched_at_ : kLongAgo;
    const Instant give_up_time =
        std::max(writer_.oldest_attempt().value_or(Now()), of_use_at) + patience;
    if (Now() >= give_up_time) {
      REACHED("sequencer.log_stalled");
      co_return fmt::format("the store took no record for {}", FormatDuration(patience));
    }
    if (Now() >= seal_time) {
      Seal();
    } else {
      co_await wake_.WaitUntil(std::min({admit_time, seal_time, give_up_time}));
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
  const bool has_deadline = DeadlineOf(proposal.command).has_value();
  if (has_deadline) handlers_.on_deadlines_wait(true);
  const bool needs_date = has_deadline && handlers_.may_have_thawed();
  // Only commits are queued, so that a pin can be renewed while ingest is full.
  if (std::holds_alternative<Commit>(proposal.command)) {
    admission_.Add(std::move(proposal), needs_date);
  } else if (needs_date) {
    admission_.AddUndated(std::move(proposal));
  } else {
    AddVerdict(DecideOther(proposal));
  }
  Wake();
}

void Sequencer::Announce(CheckpointRef checkpoint) {
  open_.checkpoint = checkpoint;
  Wake();
}

Slot Sequencer::WriteSoon() {
  record_wanted_ = true;
  Wake();
  return writer_.next_slot();
}

void Sequencer::HandOver(Successor successor) {
  if (!successor_) successor_ = std::move(successor);
  Wake();
}

void Sequencer::OnLayersChanged() {
  throttle_.Reset();
  Wake();
}

Verdict Sequencer::DecideOther(const Proposal& proposal) {
  if (proposal.steady_deadline < clock_.Read().steady()) {
    return {.id = proposal.id,
            .refusal = Error{
                ErrorCode::kOverloaded,
                "the command reached the leader too late; nothing was applied. Send it again"}};
  }
  const Result<Receipt> receipt = Administer(proposal.command);
  if (!receipt.ok()) return {.id = proposal.id, .refusal = receipt.error()};
  return {.id = proposal.id, .receipt = *receipt};
}

Result<Receipt> Sequencer::Administer(const Command& command) {
  RETURN_IF_ERROR(WatchDeadline(command));
  const ClusterTime now = clock_.Next();
  RETURN_IF_ERROR(CheckDeadline(command, now.ts));
  Receipt receipt{now.ts};
  if (std::holds_alternative<CutNow>(command)) {
    cut_wanted_ = true;
    cut_asked_ts_ = now.ts;
    return receipt;
  }
  if (const auto* handover = std::get_if<varve::HandOver>(&command)) {
    if (handover->successor == views_.Load()->leadership->name) return receipt;
    ASSIGN_OR_RETURN(std::string successor, census_.ChooseSuccessor(handover->successor));
    HandOver({std::move(successor)});
    receipt.number = epoch_.number;
    return receipt;
  }

  state_changed_ = true;
  standstills_.DiscountUntil(now, state_);
  if (const auto* add = std::get_if<AddPin>(&command)) {
    RETURN_IF_ERROR(Apply(*add, now, state_));
    receipt.number = state_.pins.back().id;
  } else if (const auto* renew = std::get_if<RenewPin>(&command)) {
    RETURN_IF_ERROR(Apply(*renew, now, state_));
  } else if (const auto* remove = std::get_if<RemovePin>(&command)) {
    RETURN_IF_ERROR(Apply(*remove, now, state_));
  } else if (const auto* configure = std::get_if<Configure>(&command)) {
    ASSIGN_OR_RETURN(state_.settings, Changed(state_.settings, *configure));
  } else if (const auto* raise = std::get_if<RaiseFormat>(&command)) {
    if (raise->format < state_.format) {
      return MakeError(ErrorCode::kInvalid, "the cluster is in format {}, and cannot go back",
                       state_.format);
    }
    if (raise->format > state_.format) RETURN_IF_ERROR(census_.CheckAllRead(raise->format));
    state_.format = raise->format;
  }
  return receipt;
}

Instant Sequencer::Admit() {
  if (successor_ || admission_.empty()) return Instant::max();
  const ViewPtr view = views_.Load();
  const ClusterTime now = clock_.Read();
  while (const std::optional<Proposal> other = admission_.NextDated(now)) {
    AddVerdict(DecideOther(*other));
    if (successor_) return Instant::max();
  }
  admission_.Expire(now);
  if (throttle_.IsFull(*view)) {
    REACHED("sequencer.ingest_full");
    return Instant::max();
  }
  reserve_.SetUnapplied(open_bytes_ + in_flight_bytes_);
  if (!reserve_.Covers()) return Instant::max();
  if (Now() < throttle_.open_at()) return throttle_.open_at();
  const size_t bytes_before = open_bytes_;
  while (open_bytes_ < window_.batch_bytes() && window_.has_room()) {
    std::optional<Proposal> proposal = admission_.Next(*view, now);
    if (!proposal) break;
    AddVerdict(Decide(*std::move(proposal), *view));
  }
  throttle_.Charge(open_bytes_ - bytes_before, *view, now.ts);
  return Instant::max();
}

Verdict Sequencer::Decide(Proposal proposal, const View& view) {
  if (const Status watched = WatchDeadline(proposal.command); !watched.ok()) {
    return {.id = proposal.id, .refusal = watched.error()};
  }
  return judge_.Decide(std::move(proposal), clock_.Next().ts, view, state_);
}

Status Sequencer::WatchDeadline(const Command& command) {
  const NotAfter not_after = DeadlineOf(command);
  if (!not_after) return kOk;
  const Timestamp now = clock_.Read().ts;
  if (now > *not_after) return kOk;  // Its turn is no earlier, so CheckDeadline refuses it.
  HearStore();
  const Duration lost = lost_time_.most(state_.timeline);
  const Timestamp deadline = *not_after - lost;
  if (now > deadline) {
    return MakeError(ErrorCode::kOverloaded,
                     "by the store's clock the leader's has lost up to {} ms, so the "
                     "write's NOTAFTER may have passed; nothing was applied. Send it "
                     "again later",
                     lost / 1ms);
  }
  // Before the write has its timestamp, since this thread may be held up at any point.
  if (!open_deadline_ || deadline < *open_deadline_) {
    open_deadline_ = deadline;
    // A client may name any deadline, and a far one would overflow an Instant.
    const Instant read_at = Now();
    handlers_.on_deadline(now, read_at + (std::min(deadline, now + 24h) - clock_.Read().ts));
  }
  return kOk;
}

void Sequencer::HearStore() {
  const Timestamp date = DateOf(store_);  // First, so that a pause here only lowers the reading.
  lost_time_.Hear(Now(), date - clock_.Read().ts);
}

void Sequencer::AddVerdict(Verdict verdict) {
  (verdict.refusal ? refusals : commits).Add();
  open_bytes_ += sizeof(Verdict) + (verdict.refusal ? verdict.refusal->message.size() : 0);
  for (const Mutation& mutation : verdict.mutations) {
    open_bytes_ += sizeof(Mutation) + mutation.key.size() + mutation.payload.size();
  }
  open_.verdicts.push_back(std::move(verdict));
}

// Only a later batch can say when a write took effect, so the last one waits for them all (F9).
bool Sequencer::IsHandoverDue() const {
  return successor_ && !ChangesRows(open_) &&
         std::ranges::none_of(in_flight_, ChangesRows, &Sent::batch);
}

Instant Sequencer::SealTime() const {
  if (sealed_last_ || !writer_.HasRoom(state_.settings.lease)) return Instant::max();
  if (IsHandoverDue() || open_bytes_ >= window_.batch_bytes()) return kLongAgo;
  const Duration heartbeat = Heartbeat(state_.settings.lease);
  // In a full store, a log that has nearly used its share grows no faster than it must. What
  // changes no row is held back sooner, or a busy client would cost a root every few seconds.
  const bool sparing = reserve_.full() && LogShareUsed(views_.Load()->checkpoint->manifest().cut) >
                                              (ChangesRows(open_) ? 0.75 : 0.25);
  // Spread the creates in flight evenly, so that a write never waits long for the next one.
  const auto share = create_time_ / static_cast<int64_t>(tuning_.records_in_flight);
  if ((!open_.verdicts.empty() && !sparing) || open_.checkpoint || record_wanted_ ||
      reserve_.full() != state_.store_full) {
    const int64_t few = tuning_.sequencer.nodes_per_spacing;
    const int64_t nodes = std::clamp(nodes_, few, few * tuning_.sequencer.most_spacings);
    const Duration spacing = std::min(heartbeat, tuning_.record_spacing * nodes / few);
    return sealed_at_ + (writer_.in_flight() == 0 ? spacing / 2 : std::max(spacing, share));
  }
  const Duration pause = writer_.in_flight() == 0 ? heartbeat : std::max(heartbeat, share);
  return std::min(sealed_at_ + pause, horizons_moved_at_ + horizon_interval());
}

double Sequencer::LogShareUsed(const Cut& since) const {
  return reserve_.LogShareUsed(writer_.next_slot().value - since.slot.value);
}

Duration Sequencer::horizon_interval() const {
  const Duration interval = state_.settings.checkpoint_interval;
  return reserve_.full() ? std::min(interval, kFullHorizonInterval) : interval;
}

void Sequencer::Seal() {
  sealed_at_ = Now();
  sealed_last_ = IsHandoverDue();
  record_wanted_ = false;
  open_.stamping = clock_.Stamp(open_.verdicts);
  open_.confirmed_late = clock_.TakeLateConfirmations();
  FollowWallClocks();
  open_.closed = clock_.Next();
  state_changed_ |= standstills_.OnBatchClosed(open_.closed, state_);
  open_.dated_ts = state_.timeline.dated_ts();
  const Instant closed_at = Now();
  if (state_.store_full != reserve_.full()) {
    state_.store_full = reserve_.full();
    state_changed_ = true;
    cuts_since_full_ = 0;
    cut_wanted_ |= reserve_.full();
  }
  MarkCut(*views_.Load());
  if (std::exchange(state_changed_, false)) {
    open_.state = state_;
    if (open_.cut) open_.state->calendar.unchecked = clock_.Unchecked();
  }

  if (open_.state && PLANTED_BUG("seals_unsound_state")) open_.state->timeline.spans.clear();
  const Timestamp closed_before =
      in_flight_.empty() ? views_.Load()->applied_ts() : in_flight_.back().batch.closed.ts;
  // Once it was in the log, every node would stop at it for good.
  INVARIANT(CanFollow(open_, closed_before), "a leader writes only a batch that nodes will apply");
  const Bytes encoded = Encode(open_);
  const size_t state_bytes = open_.state ? EncodedSize(*open_.state) : 0;
  in_flight_.push_back({std::exchange(open_, {}), closed_at, window_.OnSent(open_bytes_)});
  in_flight_bytes_ += encoded.size();
  open_bytes_ = 0;
  open_deadline_.reset();
  if (sealed_last_) {
    handlers_.on_handover();
    writer_.HandOver(encoded, successor_.value(), state_bytes);
  } else {
    WarnIfTooSlow();
    writer_.Append(encoded, handlers_.takes_leases() ? state_.settings.lease : 0s, state_bytes);
  }
}

void Sequencer::FollowWallClocks() {
  if (sealed_at_ - followed_at_ >= kClockCheckInterval) {
    followed_at_ = sealed_at_;
    const Timestamp now = clock_.Read().ts;
    const std::vector<NodeClock> clocks = census_.clocks(now);
    nodes_ = std::ssize(clocks);
    clock_.Follow(clocks, now, census_.settled());
  }
  state_changed_ |= clock_.Settle(sealed_last_, state_);
}

void Sequencer::MarkCut(const View& view) {
  const Generation& newest = *view.generations.back();
  const bool overfull = cuts_in_flight_ == 0 && !open_.verdicts.empty() &&
                        newest.sizes().flushed > 0 && newest.bytes() >= tuning_.generation_bytes;
  if (sealed_at_ >= horizons_moved_at_ + horizon_interval() || overfull || cut_wanted_) {
    horizons_moved_at_ = sealed_at_;
    AdvanceHorizons(open_.closed, state_);
    const Timestamp overdue = state_.timeline.Outlived(tuning_.ticket_patience, open_.closed);
    const Timestamp oldest_open = std::max(census_.holds().oldest_blob_ticket, overdue);
    state_.closed_blob_ticket = std::max(state_.closed_blob_ticket, oldest_open - 1us);
    state_changed_ = true;
    if (!overfull && !cut_wanted_ && !IsWorthCutting(view)) return;
    ++cuts_since_full_;
    open_.cut = view.generations.size() + cuts_in_flight_ < kMaxGenerations;
    cut_wanted_ = !open_.cut;
    cuts_in_flight_ += open_.cut ? 1 : 0;
  }
}

// Each checkpoint takes room, so a full store gets only those that free something.
bool Sequencer::IsWorthCutting(const View& view) const {
  // The first two cuts after the store fills are always made. The second frees the blobs of the
  // writes that were refused when it filled.
  if (!reserve_.full() || cuts_since_full_ < 2) return true;
  if (view.generations.size() > 1 || cuts_in_flight_ > 0) return false;
  const Cut& last = *view.last_cut;
  const Tree& tree = view.checkpoint->manifest().tree;
  return LogShareUsed(last) > 0.5 ||
         (view.generations.back()->sizes().flushed > 0 && state_.horizon > last.time.ts) ||
         GarbageBytes(tree, state_) > GarbageBytes(tree, last.state);
}

void Sequencer::OnStored(const Confirmation& stored) {
  create_time_ += (Elapsed(stored.began, Now()) - create_time_) / 8;
  if (std::get<BatchPart>(stored.record.body).last) {
    const Sent& sent = in_flight_[stored_batches_++];
    window_.OnStored(sent.flight, Elapsed(sent.closed_at, Now()));
  }
  Wake();
}

void Sequencer::OnConfirmed(const Confirmation& confirmation) {
  const auto& [batch, closed_at, flight] = in_flight_.front();
  const auto& part = std::get<BatchPart>(confirmation.record.body);
  clock_.OnConfirmed(batch.closed, part.last);
  HearStore();
  handlers_.on_confirmed(confirmation, batch.closed, closed_at);
  in_flight_bytes_ -= part.bytes.size();
  reserve_.SetUnapplied(open_bytes_ + in_flight_bytes_);
  reserve_.SetLastSlot(confirmation.record.position.slot);
  if (part.last) {
    for (const Verdict& verdict : batch.verdicts) judge_.Forget(verdict);
    cuts_in_flight_ -= batch.cut ? 1 : 0;
    --stored_batches_;
    in_flight_.pop_front();
  }
  if (confirmation.record.handover) ending_ = "it handed over";
  Wake();
}

}  // namespace varve
