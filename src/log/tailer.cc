#include "log/tailer.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "base/async.h"
#include "base/hooks.h"
#include "log/listing.h"
#include "log/rebuilt_tail.h"
#include "store/absence.h"
#include "store/find.h"

namespace varve {
namespace {

constexpr int64_t kMaxReadAhead = 32;
// The reads of one poll share the link and end together, and a caller that gives up on them loses
// them all. So a poll asks for what the link carries in this time, or for one full record's worth.
constexpr Duration kPollTime = 3s;
constexpr size_t kLeastPollBytes = 1 * kMiB;
// A jump leaves the caches cold, so it must spare this many records.
constexpr int64_t kLeastJump = 8 * kMaxReadAhead;
// Or this many epochs.
constexpr int64_t kLeastEpochsJumped = 32;
// How often a node that is that far behind sees whether it is gaining on the log.
constexpr Duration kProgressInterval = 2s;

constexpr Duration kLongestPushGap = 1s;

// The next read of a record that seems locked is put off, or they would soon take every connection.
constexpr Duration kLockedPause = 3s;

// How many records to ask for, after a poll that read `records` of `bytes` in all.
int64_t NextReadAhead(int64_t records, size_t bytes, Duration took) {
  const size_t carried = bytes * (kPollTime / 1ms) / std::max<int64_t>(took / 1ms, 1);
  const size_t fitting = records * std::max(carried, kLeastPollBytes) / std::max<size_t>(bytes, 1);
  return std::clamp<int64_t>(static_cast<int64_t>(fitting), 1,
                             std::min(2 * records, kMaxReadAhead));
}

// If no push follows this one, the store has about as many more records as its writer had
// unconfirmed. One poll should find them, and the slot after them missing.
int64_t ReadAheadAfter(const Record& pushed) {
  const int64_t unconfirmed = pushed.position.slot.value - pushed.confirmed.value;
  const auto fitting = static_cast<int64_t>(kLeastPollBytes / pushed.bytes());
  return std::clamp<int64_t>(std::min(2 * unconfirmed - 1, fitting), 1, kMaxReadAhead - 1);
}

}  // namespace

Tailer::Tailer(Store& store, ClusterId cluster, Roots& roots, size_t buffer_bytes,
               Deliverer deliver, Cache* cache)
    : store_(store),
      cluster_(cluster),
      roots_(roots),
      buffer_bytes_(buffer_bytes),
      deliver_(std::move(deliver)),
      cache_(cache) {}

void Tailer::Restart(const Root& root, Epoch epoch) {
  epoch_ = epoch;
  cut_ = root.cut_slot;
  next_ = {epoch, cut_ + 1};
  reached_.slot = std::max({reached_.slot, confirmed_, root.confirmed});
  while (!ahead_.empty() && ahead_.begin()->second.position.epoch != epoch) TakeFirstAhead();
  confirmed_ = std::max(root.cut_slot, ahead_.empty() ? Slot{} : ahead_.rbegin()->first);
  // The record that committed the checkpoint is still to be read, and will state the lease and
  // the panel.
  delivered_panel_.reset();
  delivered_latches_.reset();
  if (!root.rounds.empty()) first_turnstile_ = root.rounds.front().turnstile;
  tail_ = {.moved_at = Now(),
           .last_writer = epoch.number,
           .last_start = epoch.number,
           .last_claim = epoch.number};
  unconfirmed_.clear();
  starts_.clear();
  tails_.clear();
  absences_.clear();
  incomplete_.clear();
  behind_.reset();
  failure_.reset();
}

void Tailer::NotePush() {
  const Instant now = Now();
  const Duration gap = std::min(Elapsed(pushes_.last_at, now), kLongestPushGap);
  pushes_ = {now, pushes_.usual_gap + (gap - pushes_.usual_gap) / 8};
}

void Tailer::NoteHeldBatch(Epoch epoch) {
  if (epoch != epoch_) return;
  NotePush();
  tail_.OnHeldBatch(epoch.number, Now());
}

bool Tailer::may_lack_held_batches() const {
  return last_panel() && last_panel()->durable && !PLANTED_BUG("end_of_log_proves_held_tail");
}

void Tailer::Offer(Record record, size_t spare_bytes) {
  // Its slot says nothing about this epoch's records, some of which may lie beyond its seal.
  if (record.position.epoch != epoch_) return;
  NotePush();

  const Slot slot = record.position.slot;
  // Only a store that has lost a claim can show a start that leaves this record out.
  const auto start = std::ranges::find_if(unconfirmed_, [&](const Unconfirmed& held) {
    return (held.record.start() != nullptr || held.record.rebuilt_for) &&
           held.record.position.slot <= slot;
  });
  if (start != unconfirmed_.end()) GoBackTo(start->record.from());
  confirmed_ = std::max(confirmed_, slot);
  if (record.position == next_ && !failure_) {
    read_ahead_ = ReadAheadAfter(record);
    Append(std::move(record));
  } else if (slot > next_.slot && !ahead_.contains(slot)) {
    REACHED("tailer.push_ahead_of_gap");
    // The newest are kept, since only they can reach back to the cut of a later checkpoint.
    while (!ahead_.empty() && ahead_bytes_ >= buffer_bytes_ + spare_bytes) TakeFirstAhead();
    ahead_bytes_ += record.bytes();
    ahead_.emplace(slot, std::move(record));
  }
  Deliver();
}

Task<Result<Tailer::Found>> Tailer::Poll() {
  Deliver();
  if (failure_) co_return *failure_;
  if (ahead_.contains(next_.slot)) co_return Found::kMore;
  if (LosesGround()) {
    CO_ASSIGN_OR_RETURN(const Root root, co_await roots_.Advance());
    if (root.cut_slot >= next_.slot + kLeastJump) co_return Found::kCollected;
  }
  const LogPosition first = next_;
  const Extent reached_then = reached();
  const Instant asked_at = Now();
  // Peers may be on a copy of the store, so they are asked only for records that this one has (O5).
  const bool asks_peers = read_ahead_ == kMaxReadAhead && cache_ != nullptr;
  const bool far_behind = asks_peers && StoreHas({first.epoch, first.slot + kMaxReadAhead});
  TaskScope scope;
  const auto reads = StartReads(scope, far_behind);
  const auto looks = asks_peers ? StartLooksAhead(scope) : std::vector<Future<Done>>();
  // If the caller gives up on this poll, the next must ask less of the link.
  const int64_t read_ahead = std::exchange(read_ahead_, 1);

  LogPosition position = first;
  size_t bytes = 0;
  int misses = 0;
  for (const auto& read : reads) {
    TaskScope watch;
    if (last_latches()) watch.Spawn(GiveUpIfLocked(read, position));
    Result<Record> record = co_await read.future();
    watch.Cancel();
    if (record.ok()) bytes += record->bytes();
    // The log has moved while the first miss was looked into, so a second is stale.
    if (record.Is(ErrorCode::kNotFound) && position == next_ && ++misses > 1) break;
    Result<Found> found = co_await Accept(position, std::move(record), asked_at, reached_then);
    // A log that has been seen to grow will have as many more by the next poll.
    if (const int64_t records = position.slot.value - first.slot.value;
        records > 0 && found.ok() && *found == Found::kTail && fresh_at_ != kLongAgo) {
      read_ahead_ = NextReadAhead(records, bytes, Elapsed(asked_at, Now()));
    }
    if (!found.ok() || *found != Found::kMore) co_return found;
    // The rest lie beyond a seal, and may be locked.
    if (next_.epoch != first.epoch) break;
    position.slot = position.slot + 1;
  }
  for (const Future<Done>& look : looks) co_await look;
  read_ahead_ = NextReadAhead(read_ahead, bytes, Elapsed(asked_at, Now()));
  co_return Found::kMore;
}

// These are for the next poll. They go beside the reads, or a node that is near the end of a busy
// log would read too slowly ever to find it.
std::vector<Future<Done>> Tailer::StartLooksAhead(TaskScope& scope) {
  std::vector<Future<Done>> looks;
  if (StoreHas({next_.epoch, next_.slot + 2 * kMaxReadAhead})) return looks;
  // The further one spares a long replay most of its looks.
  for (const int64_t polls : {2, 18}) {
    looks.push_back(Start(scope, LookFor({next_.epoch, next_.slot + polls * kMaxReadAhead})));
  }
  return looks;
}

std::vector<Promise<Result<Record>>> Tailer::StartReads(TaskScope& scope, bool far_behind) {
  std::vector<Promise<Result<Record>>> reads;
  // Pushes can leave gaps faster than one for each request, so all that are near are filled at
  // once.
  Slot end = next_.slot + read_ahead_;
  if (!ahead_.empty()) end = std::clamp(ahead_.rbegin()->first, next_.slot + 1, end);
  while (ahead_.contains(end - 1)) end = end - 1;
  for (LogPosition each = next_; each.slot < end; each.slot = each.slot + 1) {
    const auto pushed = ahead_.find(each.slot);
    if (pushed != ahead_.end() && pushed->second.position == each) {
      reads.emplace_back().Set(pushed->second);
    } else {
      scope.Spawn(ReadInto(reads.emplace_back(), each, far_behind));
    }
  }
  return reads;
}

// A store that is much further from this node than from the leader gives records more slowly than
// they are written. Only a jump to a new checkpoint, while the pushes since its cut are still kept,
// can then close the gap.
bool Tailer::LosesGround() {
  const int64_t missing = confirmed_.value - next_.slot.value;
  if (missing < kLeastJump) {
    behind_.reset();
    return false;
  }
  if (behind_ && Now() < behind_->at + kProgressInterval) return false;
  const std::optional<Behind> before = std::exchange(behind_, Behind{missing, Now()});
  return before && missing >= before->records;
}

Record Tailer::TakeFirstAhead() {
  Record record = std::move(ahead_.extract(ahead_.begin()).mapped());
  ahead_bytes_ -= record.bytes();
  return record;
}

Tailer::Extent Tailer::reached() const {
  const Slot sealed = starts_.empty() ? Slot{} : starts_.front().position.slot - 1;
  return {reached_.epoch, std::max({confirmed_, reached_.slot, sealed})};
}

bool Tailer::StoreHas(LogPosition position) const {
  return stored_.epoch == position.epoch && stored_.slot >= position.slot;
}

Task<Done> Tailer::LookFor(LogPosition position) {
  const Result<Bytes> found =
      co_await store_.Get(RecordName(position), {.lane = Lane::kLog, .size = 1});
  if (found.ok() && !StoreHas(position)) stored_ = position;
  co_return {};
}

Task<> Tailer::ReadInto(Promise<Result<Record>> read, LogPosition position, bool far_behind) {
  if (position == locked_ && Now() < locked_until_ && unmarked_ == position) {
    read.Set(NotGiven(RecordName(position)));
  } else {
    read.Set(co_await Read(position, far_behind));
  }
}

// A read may take two requests. So on a store that is merely slow, it is given longer than that.
Task<> Tailer::GiveUpIfLocked(Promise<Result<Record>> read, LogPosition position) {
  for (Duration patience = kLockPatience;; patience *= 2) {
    co_await Sleep(patience);
    if (position != next_) co_return;
    const Instant asked_at = Now();
    if (!co_await IsNextUnmarked()) continue;
    co_await Sleep(3 * Elapsed(asked_at, Now()));
    break;
  }
  locked_ = position;
  locked_until_ = Now() + kLockedPause;
  read.Set(NotGiven(RecordName(position)));
}

// Only the store can say that a record is missing or damaged.
Task<Result<Record>> Tailer::Read(LogPosition position, bool far_behind) {
  const std::string name = RecordName(position);
  if (far_behind) {
    if (const std::optional<Bytes> shared = co_await cache_->FindRecord(name)) {
      Result<Record> record = UnsealRecord(cluster_, position, *shared);
      REACHED("tailer.record_was_shared");
      if (record.ok()) co_return record;
    }
  }
  // A get alone will do for a record that is known to be there.
  const bool may_be_unsynced = position.slot > reached().slot;
  Result<Bytes> object = Error{ErrorCode::kNotFound};
  if (far_behind || !may_be_unsynced) {
    object = co_await store_.Get(name, {.lane = Lane::kLog, .durable = may_be_unsynced});
  }
  if (object.Is(ErrorCode::kNotFound)) object = co_await FindObject(store_, name);
  CO_RETURN_IF_ERROR(object);
  co_return UnsealRecord(cluster_, position, *object);
}

Task<Result<Tailer::Found>> Tailer::Accept(LogPosition position, Result<Record> read,
                                           Instant asked_at, Extent reached_then) {
  // A push may have overtaken this read, or a start ended its epoch.
  if (position != next_) co_return Found::kMore;
  unreadable_.reset();
  if (read.Is(ErrorCode::kNotFound)) co_return co_await OnMissing(asked_at, reached_then);
  // A record whose upload was cut short may never be readable. Nobody needs it unless it is marked.
  if (read.Is(ErrorCode::kUnavailable) && last_latches() && position.slot > confirmed_) {
    unmarked_.reset();
    const Result<Found> found = co_await OnMissing(asked_at, reached_then);
    if (found.ok() && (*found == Found::kCollected || next_ != position)) co_return found;
    if (found.ok() && unmarked_ == position) {
      unreadable_ = position;
      co_return found;
    }
  }
  CO_RETURN_IF_ERROR(read);
  Append(*std::move(read));
  Deliver();
  co_return Found::kMore;
}

// A slot is missing because its epoch has ended, or it was collected, lost, or is yet to be
// written.
Task<Result<Tailer::Found>> Tailer::OnMissing(Instant asked_at, Extent reached_then) {
  const LogPosition missing = next_;
  const Epoch from = epoch_;
  TaskScope scope;
  const auto search = Start(scope, ReadLaterEpochs(store_, cluster_, from, tail_.last_claim));
  const Future<bool> proof = Start(scope, IsProvedEnd());
  CO_ASSIGN_OR_RETURN(const Root root, co_await roots_.Advance());
  if (root.cut_epoch.number > missing.epoch.number + kLeastEpochsJumped)
    co_return Found::kCollected;
  Result<LaterEpochs> found = co_await search;
  // Such a store never says that a start is lost, so nobody waits for one that a checkpoint covers.
  if (!found.ok() && NeedsLatches(store_) && next_.slot <= root.cut_slot)
    co_return Found::kCollected;
  CO_ASSIGN_OR_RETURN(LaterEpochs later, std::move(found));
  CO_ASSIGN_OR_RETURN(auto starts, co_await WithTails(std::move(later.starts)));
  if (!starts) co_return Found::kCollected;
  tail_is_proved_ = co_await proof;
  if (next_ != missing || epoch_ != from) co_return Found::kMore;

  tail_.OnLastClaim(later.last_claim, Now());
  CO_RETURN_IF_ERROR(Follow(*std::move(starts)));
  if (next_ != missing) co_return Found::kMore;
  if (!PLANTED_BUG("collected_slot_taken_for_tail")) {
    reached_.slot = std::max(reached_.slot, root.confirmed);
  }

  if (reached_then.Covers(missing) && reached().Covers(missing)) {
    if (missing.slot <= root.cut_slot) {
      REACHED("tailer.slot_collected");
      co_return Found::kCollected;
    }
    if (missing.slot <= reached_then.slot) {
      co_return MissingFrom(store_, fmt::format("{} was confirmed, but is missing from the store",
                                                RecordName(missing)));
    }
    co_return MissingFrom(
        store_,
        fmt::format("epoch {} has begun, but {} is missing from the store", reached_then.epoch,
                    later.last_claim < reached_then.epoch
                        ? ClaimName(cluster_, later.last_claim + 1)
                        : StartName(cluster_, reached_then.epoch)));
  }
  if (missing.slot > root.cut_slot && tail_is_proved_) {
    if (!absences_.empty() && absences_.back().slot == missing.slot) absences_.pop_back();
    absences_.push_back({missing.slot, asked_at, may_lack_held_batches()});
  }
  co_return has_gap() ? Found::kMore : Found::kTail;
}

Task<bool> Tailer::IsProvedEnd() {
  if (next_.epoch.number == 0 && first_turnstile_) {
    const Result<uint64_t> raised =
        co_await ReadLatch(store_, cluster_, LatchName(*first_turnstile_));
    co_return raised.ok() && *raised == 0;
  }
  const std::optional<Latches> latches = last_latches();
  if (!latches) co_return true;
  TaskScope scope;
  const auto gate = Start(scope, ReadLatch(store_, cluster_, LatchName(latches->gate)));
  const bool unmarked = co_await IsNextUnmarked();
  const Result<uint64_t> closed = co_await gate;
  co_return unmarked&& closed.ok() && *closed == 0;
}

Task<bool> Tailer::IsNextUnmarked() {
  const LogPosition position = next_;
  const std::optional<Latches> latches = last_latches();
  if (!latches) co_return false;
  const Result<bool> marked = co_await IsMarked(store_, cluster_, *latches, position.slot);
  unmarked_ = marked.ok() && !*marked ? std::optional(position) : std::nullopt;
  co_return unmarked_.has_value();
}

Task<Result<std::optional<std::vector<Record>>>> Tailer::WithTails(std::vector<Record> starts) {
  std::vector<Record> path;
  for (Record& start : starts) {
    if (start.tail) {
      const std::string name = TailName(start.position, *start.tail);
      if (!tails_.contains(name)) {
        Result<std::vector<Record>> tail = co_await LoadTail(store_, cluster_, start);
        if (tail.Is(ErrorCode::kNotFound)) {
          CO_ASSIGN_OR_RETURN(const Root root, co_await roots_.Advance());
          if (root.cut_slot >= start.position.slot) co_return std::nullopt;
          co_return MissingFrom(store_,
                                name + " is named by a start, but is missing from the store");
        }
        CO_ASSIGN_OR_RETURN(tails_[name], std::move(tail));
      }
      std::ranges::copy_if(tails_[name], std::back_inserter(path),
                           [this](const Record& record) { return record.position.slot > cut_; });
    }
    path.push_back(std::move(start));
  }
  co_return path;
}

Task<Status> Tailer::LookBeyond() {
  const LogPosition missing = next_;
  const auto extend = [&](Epoch epoch, Slot confirmed) {
    reached_.epoch = std::max(reached_.epoch, epoch.number);
    if (epoch == missing.epoch) reached_.slot = std::max(reached_.slot, confirmed);
  };
  TaskScope scope;
  const auto noting = Start(scope, ListReached(store_, cluster_, Lane::kLog));
  CO_ASSIGN_OR_RETURN(
      const auto epochs,
      co_await ListLog(store_, RecordName({missing.epoch, missing.slot - 1}), Lane::kLog));
  CO_ASSIGN_OR_RETURN(const std::vector<LogPosition> noted, co_await noting);
  for (const LogPosition position : noted) extend(position.epoch, position.slot);
  // In a copy of a store with latches, the last leader left a mark in place of a note.
  if (const auto latches = named_latches(); latches && !NeedsLatches(store_) && next_ == missing) {
    const Result<bool> marked = co_await IsMarked(store_, cluster_, *latches, missing.slot);
    if (marked.ok() && *marked) extend(missing.epoch, missing.slot);
  }
  for (const EpochRecords& records : epochs) {
    if (records.front() == missing) {
      CO_ASSIGN_OR_RETURN(Record record, co_await ReadListed(missing));
      if (next_ == missing) Append(std::move(record));
      break;
    }
    CO_ASSIGN_OR_RETURN(const auto record, co_await LastSoundRecord(store_, cluster_, records));
    if (!record) continue;
    REACHED("tailer.record_beyond_tail");
    extend(record->position.epoch, record->confirmed);
    if (has_gap()) break;
  }
  Deliver();
  co_return kOk;
}

Task<Result<Record>> Tailer::ReadListed(LogPosition position) {
  Result<Record> record = co_await Read(position, /*far_behind=*/false);
  if (!record.Is(ErrorCode::kNotFound)) co_return record;
  co_return MakeError(ErrorCode::kUnavailable, "the store lists {}, but does not give it",
                      RecordName(position));
}

Task<Result<std::vector<Bytes>>> Tailer::StampUnconfirmed() {
  const LogPosition end = next_;
  const GetOptions options{.lane = Lane::kLog, .size = 1, .durable = true, .stamp = true};
  std::vector<std::pair<LogPosition, Future<Result<Bytes>>>> gets;
  gets.reserve(unconfirmed_.size());
  for (const auto& [record, read_at] : unconfirmed_) {
    // A tail was durable before its start was written.
    if (record.rebuilt_for) continue;
    LogPosition from = record.from();
    if (record.tail) from.slot = std::max(record.tail->first, cut_ + 1);
    gets.emplace_back(from, store_.Get(NameOf(cluster_, record), options));
  }
  std::vector<Bytes> stamps;
  for (const auto& [position, get] : gets) {
    const Result<Bytes> stamp = co_await get;
    if (!stamp.Is(ErrorCode::kNotFound)) {
      CO_ASSIGN_OR_RETURN(stamps.emplace_back(), stamp);
    } else if (position.slot > confirmed_) {
      if (next_ == end) GoBackTo(position);
      break;
    }
  }
  co_return stamps;
}

}  // namespace varve
