#include "cluster/replica/replica.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "base/hooks.h"
#include "cluster/replica/warming.h"

namespace varve {
namespace {

Counter pruned_bytes("pruned_bytes", "Bytes of ingest that pickups have pruned");
Counter pickup_time("pickup_microseconds", "Time spent loading and warming checkpoints");
Counter jumps("checkpoint_jumps",
              "Times this node skipped part of the log by loading a checkpoint");

constexpr Duration kRescuePatience = 10s;
// A follower may put a pickup off until ingest has grown by one part in this many.
constexpr int kLeisuresInIngest = 16;
// How many checkpoints in a row may be collected before they are read, until that is an error.
constexpr int kMostCheckpointsMissed = 30;

// Another handle on `object`, with its own count. When the last copy goes, `executor` lets go of
// the object, so that no serving thread pays for freeing it (V3).
template <typename T>
std::shared_ptr<T> ReleasedOn(Executor& executor, std::shared_ptr<T> object) {
  T* const pointer = object.get();
  return {pointer, [&executor, object = std::move(object)](T* /*unused*/) mutable {
            executor.Post([object = std::move(object)] {});
          }};
}

Task<> LoadIndexes(CheckpointPtr checkpoint) { co_await checkpoint->LoadIndexes(); }

// Null after any failure. The checkpoint may never be committed.
Task<CheckpointPtr> ReadLastManifest(Storage storage) {
  const auto refs = co_await ListManifests(*storage.store, Lane::kLog);
  if (!refs.ok() || refs->empty()) co_return nullptr;
  Result<Manifest> manifest = co_await LoadManifest(storage, refs->back());
  if (!manifest.ok()) co_return nullptr;
  co_return std::make_shared<const Checkpoint>(storage, *std::move(manifest));
}

// `prepared` and `previous` may be null.
Task<Result<CheckpointPtr>> Open(Storage storage, CheckpointRef ref, CheckpointPtr prepared,
                                 CheckpointPtr previous, std::optional<Warming> warming) {
  CheckpointPtr checkpoint = std::move(prepared);
  if (!checkpoint || checkpoint->manifest().ref != ref) {
    CO_ASSIGN_OR_RETURN(
        Manifest manifest,
        co_await LoadManifest(storage, ref, previous ? &previous->manifest() : nullptr));
    checkpoint = std::make_shared<const Checkpoint>(storage, std::move(manifest));
  }
  checkpoint->TellCache();
  if (previous && warming) co_await WarmForPickup(*checkpoint, *previous, *warming);
  if (previous && !warming) checkpoint->InheritHashIndexes(*previous);
  Executor::Current().tasks().Spawn(LoadIndexes(checkpoint));
  co_return checkpoint;
}

// Passes on the result of reading a batch or a manifest, whose only kInvalid is CheckFormat's.
template <typename T>
Result<T> StopIfTooOld(const NodeEnvironment& environment, Result<T> read) {
  if (read.Is(ErrorCode::kInvalid)) environment.on_fatal(read.error());
  return read;
}

}  // namespace

Replica::Replica(const NodeEnvironment& environment, const Tuning& tuning, ViewCell& views,
                 Roots& roots, Handlers handlers)
    : environment_(environment),
      tuning_(tuning),
      views_(views),
      roots_(roots),
      handlers_(std::move(handlers)),
      proofs_(tuning.probes.most_uncredited),
      tailer_(
          *environment.storage.store, environment.storage.cluster, roots, tuning.queue_bytes,
          [this](const Record& record, Instant read_at) { return Apply(record, read_at); },
          environment.storage.cache),
      gap_finder_(views, *environment.flush, environment.storage.tuning) {
  tasks_.Spawn(PickupLoop());
  tasks_.Spawn(RescueLoop());
}

bool Replica::full() const {
  return view_.checkpoint->id() < view_.committed_checkpoint.id &&
         view_.ingest_bytes() >= tuning_.ingest_bytes;
}

size_t Replica::spare_ingest() const {
  return tuning_.ingest_bytes - std::min(view_.ingest_bytes(), tuning_.ingest_bytes);
}

CheckpointId Replica::OldestHeld() {
  std::erase_if(adopted_, [](const auto& entry) { return entry.second.expired(); });
  return adopted_.front().first;
}

void Replica::SetClock(Epoch epoch, ClusterTime time, Instant at, Duration slack, Duration delay) {
  view_.heard = {time, at, slack, delay, epoch};
}

void Replica::Prove(const Proof& proof) {
  proofs_.Add(proof);
  if (proofs_.Credit(applied_slot_, view_.applied_ts(), view_.freshness)) Publish();
}

void Replica::SetOwnDate(OwnDate date) {
  view_.own_date = date;
  Publish();
}

void Replica::ServeUntil(Instant until) {
  if (view_.leading) view_.freshness.ServeUntil(until);
}

void Replica::SetLeading(bool leading) {
  view_.leading = leading;
  view_.freshness.Resign();
  Publish();
}

void Replica::SetFollowing(bool following) {
  following_ = following;
  role_changed_.Notify();
}

void Replica::SetDamage(std::optional<Error> damage) {
  if (!damage && !view_.damage) return;
  view_.damage = std::move(damage);
  Publish();
}

void Replica::Publish() {
  if (!view_.own_date && view_.state && view_.state->settings.deputies > 0) {
    view_.own_date = {.asked_at = kLongAgo};
  }
  proofs_.Credit(applied_slot_, view_.applied_ts(), view_.freshness);
  views_.Publish(std::make_shared<const View>(view_));
}

Status Replica::Apply(const Record& record, Instant read_at) {
  INVARIANT_EQ(record.position.slot, applied_slot_ + 1, "no slot is skipped");
  if (!confirmed_at_close_) confirmed_at_close_ = record.confirmed;
  const Slot confirmed = *confirmed_at_close_;
  ASSIGN_OR_RETURN(std::vector<Batch> batches, StopIfTooOld(environment_, assembler_.Add(record)));
  for (Timestamp before = recorded_ts_; const Batch& batch : batches) {
    // A node that starts from a checkpoint reads on from the record after its cut.
    if (!CanFollow(batch, before) || (batch.cut && &batch != &batches.back())) {
      return MakeError(ErrorCode::kCorrupt, "{} holds a batch that cannot follow timestamp {}",
                       RecordName(record.position), before);
    }
    before = batch.closed.ts;
  }
  if (record.start() != nullptr) RETURN_IF_ERROR(EndEpoch(record));
  applied_slot_ = record.position.slot;
  if (!batches.empty() || record.start() != nullptr) confirmed_at_close_.reset();
  view_.leased = record.lease > 0s;
  if (!record.panel || !view_.panel || view_.panel->id != record.panel->id) {
    view_.panel = record.panel ? std::make_shared<const Panel>(*record.panel) : nullptr;
  }
  view_.damage.reset();
  if (const EpochStart* start = record.start()) {
    view_.leadership = std::make_shared<const Leadership>(start->leadership);
    view_.leader_has_written = false;
    view_.late.EndEpoch();
    Publish();
    handlers_.on_new_epoch();
    return kOk;
  }
  const Timestamp held_ts = view_.applied_ts();
  for (Batch& batch : batches) {
    if (!batch.standing) batch.standing = {ClosedBy(confirmed)};
    if (batch.closed.ts > held_ts) ApplyBatch(batch, record.position, read_at);
    recorded_ts_ = batch.closed.ts;
    view_.last_batch = {record.position.epoch, record.position.slot};
    if (batch.checkpoint && batch.checkpoint->id > view_.committed_checkpoint.id) {
      view_.committed_checkpoint = *batch.checkpoint;
      committed_.Notify();
    }
  }
  Publish();
  for (const Batch& batch : batches) {
    if (batch.closed.ts > held_ts) Report(batch);
  }
  // The record of a batch that is damaged will bring it again.
  std::ignore = ApplyHeld();
  return kOk;
}

// What this node has shown its clients cannot be taken back, so only a new process may go on (H9).
Status Replica::EndEpoch(const Record& start) {
  const Timestamp ingested_ts = std::max(view_.applied_ts(), staged_.ts);
  if (ingested_ts > recorded_ts_ && !PLANTED_BUG("lost_tail_kept_in_memory")) {
    const Error lost = MakeError(
        ErrorCode::kCorrupt,
        "the writes after timestamp {} are lost, though this node has applied them up to {}: epoch "
        "{} was begun without the disks that held them. Start this node again",
        recorded_ts_, ingested_ts, start.position.epoch.number);
    environment_.on_fatal(lost);
    return lost;
  }
  if (start.lost_until > recorded_ts_) {
    auto state = std::make_shared<ClusterState>(*view_.state);
    state->lost_tails.push_back({recorded_ts_ + 1us, *start.lost_until});
    view_.state = std::move(state);
  }
  return kOk;
}

Status Replica::OfferHeld(HeldBatch batch) {
  early_.Add({std::move(batch), Now()});
  return ApplyHeld();
}

Status Replica::ApplyHeld() {
  while (const auto pushed = early_.TakeNext(view_.applied_ts())) {
    const HeldBatch& held = pushed->batch;
    if (held.end.epoch != view_.leadership->epoch) continue;
    ASSIGN_OR_RETURN(Batch batch, StopIfTooOld(environment_, DecodeBatch(held.encoded, held.end)));
    if (!CanFollow(batch, held.after) || !batch.standing || held.end.slot <= applied_slot_) {
      return MakeError(ErrorCode::kCorrupt, "a pushed batch cannot follow timestamp {}",
                       held.after);
    }
    ApplyBatch(batch, held.end, pushed->at);
    Publish();
    Report(batch);
  }
  return kOk;
}

Timestamp Replica::ClosedBy(Slot slot) const {
  const UndatedBatches& undated = *view_.undated;
  const auto later = std::ranges::upper_bound(undated, slot, {}, &UndatedBatch::slot);
  return later == undated.begin() ? Timestamp{} : later[-1].closed.ts;
}

void Replica::ApplyBatch(Batch& batch, LogPosition end, Instant read_at) {
  NoteLateness(batch, end.epoch, read_at);
  const std::vector<RowView> rows = RowsOf(batch, Space::kRows);
  Ingest(Space::kRows, rows);
  for (const Space space : kLoggedSpaces) {
    if (space != Space::kRows) Ingest(space, RowsOf(batch, space));
  }
  gap_finder_.NoteRows(rows);
  if (open_generation_->entries() != nullptr && !rows.empty()) indexer_.NoteRows();
  handlers_.on_stamp(batch.closed);
  view_.applied = batch.closed;
  view_.applied_by = read_at;
  view_.dated_ts = batch.dated_ts;
  view_.leader_has_written = true;
  if (batch.state) view_.state = std::make_shared<const ClusterState>(*std::move(batch.state));
  if (batch.cut) {
    StartGeneration(
        std::make_shared<const Cut>(Cut{end.slot, batch.closed, *view_.leadership, *view_.state}));
  }
  NoteUndated(batch, end, read_at, !rows.empty());
}

void Replica::NoteLateness(const Batch& batch, Epoch epoch, Instant read_at) {
  view_.late.HearLeader(batch.closed, batch.standing.value_or(Standing{}).confirmed_ts,
                        batch.confirmed_late);
  const auto commit = std::ranges::find_if(batch.verdicts, [this](const Verdict& verdict) {
    return verdict.receipt.ts > view_.applied_ts();
  });
  if (commit != batch.verdicts.end()) {
    const HeardClock writers = view_.heard.epoch == epoch ? view_.heard : HeardClock{};
    view_.late.Add(commit->receipt.ts, batch.closed, read_at, writers);
  }
  view_.late.Forget(batch.dated_ts);
}

void Replica::NoteUndated(Batch& batch, LogPosition end, Instant read_at, bool changes_rows) {
  const Standing standing = batch.standing.value_or(Standing{});
  UndatedBatches& undated = *view_.undated;
  undated.push_back({.closed = batch.closed,
                     .has_commits = !batch.verdicts.empty(),
                     .read_at = read_at,
                     .epoch = end.epoch,
                     .slot = end.slot,
                     .stamping = batch.stamping,
                     .confirmed_late = std::move(batch.confirmed_late),
                     .changes_rows = changes_rows,
                     .confirmed_ts = standing.confirmed_ts,
                     .applied_at = Now(),
                     .may_precede_record = standing.may_precede_record});
  while (!undated.empty() && undated.front().closed.ts <= batch.dated_ts) undated.pop_front();
}

void Replica::Report(const Batch& batch) const {
  handlers_.on_verdicts(batch.verdicts);
  if (batch.cut) handlers_.on_layers_changed();
}

void Replica::StartGeneration(std::shared_ptr<const Cut> cut) {
  const std::vector<IndexDefinition>& indexes = cut->state.indexes;
  auto entries = indexes.empty() ? nullptr : std::make_shared<IngestEntries>(indexes);
  auto generation = ReleasedOn(*environment_.flush,
                               std::make_shared<Generation>(cut->time.ts, std::move(entries)));
  open_generation_ = generation.get();
  view_.generations.push_back(std::move(generation));
  view_.last_cut = std::move(cut);
}

Task<> Replica::PickupLoop() {
  for (;;) {
    co_await committed_.Wait();
    for (Backoff backoff(20ms, 1s); view_.checkpoint->id() < view_.committed_checkpoint.id;) {
      const Instant began = Now();
      const auto checkpoint = co_await Load(view_.committed_checkpoint, /*warm=*/true);
      pickup_time.Add(Elapsed(began, Now()) / 1us);
      PAUSE_POINT("pickup.loaded");
      const Status adopted = checkpoint.ok() ? Adopt(*checkpoint) : checkpoint.error();
      if (!adopted.ok() && !pickup_failing_) {
        REACHED("pickup.failed");
        spdlog::warn("a pickup failed, and the older checkpoint goes on serving: {}",
                     adopted.error());
      }
      pickup_failing_ = !adopted.ok();
      if (pickup_failing_) co_await backoff.Wait();
    }
    pickup_failing_ = false;
  }
}

// V6: a reader is waiting, so this waits for no leader, no replay and no warming.
Task<> Replica::RescueLoop() {
  for (Misses::Miss miss;;) {
    miss = co_await view_.misses->After(miss.number);
    const auto stranded = [&] {
      return view_.checkpoint->id() <= miss.checkpoint && view_.last_loss < miss.number;
    };
    for (Backoff backoff(5ms, 200ms); stranded();) {
      if (!(co_await Within(Now() + kRescuePatience, Rescue(miss))).ok()) co_await backoff.Wait();
    }
  }
}

Task<Status> Replica::Rescue(Misses::Miss miss) {
  if (view_.committed_checkpoint.id > view_.checkpoint->id()) {
    REACHED("rescue.from_log");
    if ((co_await LoadCommitted()).ok()) co_return kOk;
  }
  CO_ASSIGN_OR_RETURN(const Rooted newest, co_await LoadNewest());
  const auto& [root, checkpoint] = newest;
  if (!checkpoint) {
    // A root is written before the deletes that it allows (L4).
    view_.last_loss = miss.number;
    Publish();
    co_return kOk;
  }
  REACHED("rescue.from_root");
  // A leader that has not heard of this checkpoint is deposed, as its next record will tell it.
  while (!following_ && root.checkpoint.id > view_.committed_checkpoint.id) {
    co_await role_changed_.Wait();
  }
  co_return MoveTo(checkpoint, root);
}

Future<Result<CheckpointPtr>> Replica::Load(CheckpointRef ref, bool warm) {
  std::optional<Warming> warming;
  if (warm) {
    // The leader's next job waits for its pickup.
    const Duration gathered = view_.leading ? 0s : view_.applied_ts() - view_.checkpoint->cut_ts();
    // A leader slows writes from halfway through the room, and a follower stops at its end.
    const size_t room = tuning_.ingest_bytes - tuning_.generation_bytes;
    const size_t pressing = tuning_.generation_bytes + (room / (view_.leading ? 4 : 2));
    warming = {&views_, tuning_.ingest_bytes, pressing, gathered / kLeisuresInIngest};
  }
  return RunOn(*environment_.flush, [storage = environment_.storage, ref, warming,
                                     prepared = std::move(prepared_), previous = view_.checkpoint] {
    return Open(storage, ref, prepared, previous, warming);
  });
}

Task<Result<Replica::Rooted>> Replica::LoadNewest() {
  CO_ASSIGN_OR_RETURN(Root root, co_await roots_.Newest());
  for (int missed = 0; missed < kMostCheckpointsMissed; ++missed) {
    if (view_.checkpoint && root.checkpoint.id <= view_.checkpoint->id()) co_return Rooted{root};
    const auto checkpoint =
        StopIfTooOld(environment_, co_await Load(root.checkpoint, /*warm=*/false));
    if (checkpoint.ok()) co_return Rooted{root, *checkpoint};
    if (!checkpoint.Is(ErrorCode::kNotFound)) co_return checkpoint.error();

    // A manifest may be collected before it has been read, but only after a later root is written.
    // Another search could be outrun as well, so the last root and manifest are read side by side.
    const CheckpointId missing = root.checkpoint.id;
    TaskScope scope;
    const Future<CheckpointPtr> last = Start(scope, ReadLastManifest(environment_.storage));
    CO_ASSIGN_OR_RETURN(root, co_await roots_.LastListed());
    if (root.checkpoint.id == missing) co_return checkpoint.error();
    Prepare(co_await last);
  }
  co_return MakeError(ErrorCode::kUnavailable,
                      "{} checkpoints in a row were collected before this node could read them. "
                      "Raise `checkpoint-interval` to several times as long as a request to the "
                      "store takes",
                      kMostCheckpointsMissed);
}

Task<Status> Replica::LoadNewestRoot() {
  CO_ASSIGN_OR_RETURN(const Rooted newest, co_await LoadNewest());
  co_return newest.checkpoint ? MoveTo(newest.checkpoint, newest.root) : kOk;
}

Task<Status> Replica::LoadCommitted() {
  CO_ASSIGN_OR_RETURN(const auto checkpoint,
                      co_await Load(view_.committed_checkpoint, /*warm=*/false));
  co_return Adopt(checkpoint);
}

Status Replica::MoveTo(const CheckpointPtr& checkpoint, const Root& root) {
  if (view_.checkpoint && root.cut_slot <= applied_slot_) return Adopt(checkpoint);
  const Cut& cut = checkpoint->manifest().cut;
  // A jump would take back the held batches after the cut.
  if (view_.checkpoint && cut.time.ts <= view_.applied_ts() &&
      !PLANTED_BUG("jump_undoes_held_batches")) {
    SkipRecords(cut, root);
    return Adopt(checkpoint);
  }
  Jump(checkpoint, root);
  return kOk;
}

Status Replica::Adopt(const CheckpointPtr& checkpoint) {
  if (checkpoint->id() <= view_.checkpoint->id()) return kOk;
  const auto first_kept =
      std::ranges::find(view_.generations, checkpoint->cut_ts(), &Generation::after_ts);
  if (first_kept == view_.generations.end()) {
    return MakeError(ErrorCode::kCorrupt, "checkpoint {} does not end at a cut in the log",
                     checkpoint->id());
  }
  const auto covered = static_cast<size_t>(first_kept - view_.generations.begin());
  ++view_.pickups;
  Prune(checkpoint, covered);
  return kOk;
}

void Replica::SkipRecords(const Cut& cut, const Root& root) {
  applied_slot_ = cut.slot;
  recorded_ts_ = cut.time.ts;
  assembler_ = {};
  confirmed_at_close_.reset();
  view_.last_batch = {cut.leadership.epoch, cut.slot};
  tailer_.Restart(root, cut.leadership.epoch);
}

void Replica::Jump(const CheckpointPtr& checkpoint, const Root& root) {
  const bool first = !view_.checkpoint;
  const Cut& cut = checkpoint->manifest().cut;
  SkipRecords(cut, root);
  view_.late = LateBatches(cut.time.ts);
  handlers_.on_stamp(cut.time);
  view_.applied = cut.time;
  view_.applied_by = Now();
  *view_.undated = {{.closed = cut.time,
                     .read_at = view_.applied_by,
                     .epoch = cut.leadership.epoch,
                     .slot = cut.slot,
                     .lines = cut.state.calendar.unchecked,
                     .changes_rows = !cut.state.calendar.unchecked.empty(),
                     .applied_at = view_.applied_by}};
  view_.dated_ts = cut.state.timeline.dated_ts();
  if (first || !PLANTED_BUG("jump_keeps_old_horizon")) {
    view_.state = std::make_shared<const ClusterState>(cut.state);
  }
  view_.leadership = std::make_shared<const Leadership>(cut.leadership);
  view_.leader_has_written = true;
  view_.damage.reset();
  view_.pickups += first ? 0 : 1;
  StartGeneration(std::make_shared<const Cut>(cut));
  Prune(checkpoint, view_.generations.size() - 1);
  gap_finder_.NoteCheckpoint();
  if (first) return;
  REACHED("pickup.jumped");
  jumps.Add();
  spdlog::info("jumped to checkpoint {}, at slot {}", checkpoint->id(), cut.slot);
  handlers_.on_skip();
}

void Replica::Prune(CheckpointPtr checkpoint, size_t covered_generations) {
  const auto first_kept = view_.generations.begin() + static_cast<ptrdiff_t>(covered_generations);
  INVARIANT_EQ((*first_kept)->after_ts(), checkpoint->cut_ts(), "ingest must start at the cut");
  std::for_each(view_.generations.begin(), first_kept,
                [](const auto& covered) { pruned_bytes.Add(covered->bytes()); });
  view_.generations.erase(view_.generations.begin(), first_kept);
  if (checkpoint->id() > view_.committed_checkpoint.id) {
    view_.committed_checkpoint = checkpoint->manifest().ref;
  }
  view_.checkpoint = ReleasedOn(*environment_.flush, std::move(checkpoint));
  adopted_.emplace_back(view_.checkpoint->id(), view_.checkpoint);
  Publish();
  handlers_.on_layers_changed();
}

}  // namespace varve
