#include "log/tailer.h"

#include <algorithm>
#include <vector>

#include "base/async.h"
#include "base/hooks.h"
#include "log/fence_check.h"
#include "log/listing.h"
#include "log/twin.h"

namespace varve {
namespace {

constexpr int64_t kMaxReadAhead = 32;
// The reads of one poll share the link and end together, and a caller that gives up on them loses
// them all. So a poll asks for what the link carries in this time, or for one full record's worth.
constexpr Duration kPollTime = 3s;
constexpr size_t kLeastPollBytes = 1 * kMiB;
// A jump leaves the caches cold, so it must spare this many records.
constexpr int64_t kLeastJump = 8 * kMaxReadAhead;
// How often a node that is that far behind sees whether it is gaining on the log.
constexpr Duration kProgressInterval = 2s;

// How many records to ask for, after a poll that read `records` of `bytes` in all.
int64_t NextReadAhead(int64_t records, size_t bytes, Duration took) {
  const size_t carried = bytes * (kPollTime / 1ms) / std::max<int64_t>(took / 1ms, 1);
  const size_t fitting = records * std::max(carried, kLeastPollBytes) / std::max<size_t>(bytes, 1);
  return std::clamp<int64_t>(static_cast<int64_t>(fitting), 1,
                             std::min(2 * records, kMaxReadAhead));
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
  next_ = {epoch, root.cut_slot + 1};
  reached_ = std::max(reached_, root.confirmed);
  // The record that committed the checkpoint is still to be read, and will state the lease.
  tail_ = {.read_at = Now()};
  unconfirmed_.clear();
  fences_.clear();
  new_fence_.reset();
  absences_.clear();
  trail_ = {};
  behind_.reset();
  failure_.reset();
}

void Tailer::Offer(Record record, size_t spare_bytes) {
  const Instant now = Now();
  const Duration gap = std::min(Elapsed(pushes_.last_at, now), record.lease);
  pushes_ = {now, pushes_.usual_gap + (gap - pushes_.usual_gap) / 8};

  const Slot slot = record.position.slot;
  // The store has lost a fence that its leader has gone past.
  const auto passed = std::ranges::find_if(fences_, [&](const Record& fence) {
    return fence.position.epoch == record.position.epoch && fence.position.slot <= slot;
  });
  if (passed != fences_.end()) GoBackTo(passed->position);
  confirmed_ = std::max(confirmed_, slot);
  if (record.position.epoch == next_.epoch) fences_.clear();
  if (record.position == next_ && !failure_) {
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
  if (LosesGround()) {
    CO_ASSIGN_OR_RETURN(const Root root, co_await roots_.Advance());
    if (root.cut_slot >= next_.slot + kLeastJump) co_return Found::kCollected;
  }
  const LogPosition first = next_;
  const Slot reached_then = reached();
  const Instant asked_at = Now();
  // Peers may be on a copy of the store, so they are asked only for records that this one has (O5).
  const bool asks_peers = read_ahead_ == kMaxReadAhead && cache_ != nullptr;
  const bool far_behind = asks_peers && StoreHas({first.epoch, first.slot + kMaxReadAhead});
  TaskScope scope;
  std::vector<Future<Result<Record>>> reads;
  for (Slot slot = first.slot; slot < first.slot + read_ahead_ && !ahead_.contains(slot);
       slot = slot + 1) {
    reads.push_back(Start(scope, Read({first.epoch, slot}, far_behind)));
  }
  // These are for the next poll. They go beside the reads, or a node that is near the end of a busy
  // log would read too slowly ever to find it.
  std::vector<Future<Done>> looks;
  if (asks_peers && !StoreHas({first.epoch, first.slot + 2 * kMaxReadAhead})) {
    // The further one spares a long replay most of its looks.
    for (const int64_t polls : {2, 18}) {
      looks.push_back(Start(scope, LookFor({first.epoch, first.slot + polls * kMaxReadAhead})));
    }
  }
  // If the caller gives up on this poll, the next must ask less of the link.
  const int64_t read_ahead = std::exchange(read_ahead_, 1);

  LogPosition position = first;
  size_t bytes = 0;
  for (const auto& read : reads) {
    Result<Record> record = co_await read;
    if (record.ok()) bytes += record->bytes();
    Result<Found> found = co_await Accept(position, std::move(record), asked_at, reached_then);
    if (!found.ok() || *found != Found::kMore) co_return found;
    position.slot = position.slot + 1;
  }
  for (const Future<Done>& look : looks) co_await look;
  read_ahead_ = NextReadAhead(read_ahead, bytes, Elapsed(asked_at, Now()));
  co_return Found::kMore;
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

bool Tailer::StoreHas(LogPosition position) const {
  return stored_.epoch == position.epoch && stored_.slot >= position.slot;
}

Task<Done> Tailer::LookFor(LogPosition position) {
  const Result<Bytes> found =
      co_await store_.Get(RecordName(position), {.lane = Lane::kLog, .size = 1});
  if (found.ok() && !StoreHas(position)) stored_ = position;
  co_return {};
}

// Only the store can say that a record is missing or damaged.
Task<Result<Record>> Tailer::Read(LogPosition position, bool far_behind) {
  if (new_fence_ && new_fence_->position == position) co_return *std::exchange(new_fence_, {});
  const std::string name = RecordName(position);
  if (far_behind) {
    if (const std::optional<Bytes> shared = co_await cache_->FindRecord(name)) {
      Result<Record> record = UnsealRecord(cluster_, position, *shared);
      REACHED("tailer.record_was_shared");
      if (record.ok()) co_return record;
    }
  }
  CO_ASSIGN_OR_RETURN(
      const Bytes object,
      co_await store_.Get(name, {.lane = Lane::kLog, .durable = position.slot > reached()}));
  co_return UnsealRecord(cluster_, position, object);
}

Task<Result<Tailer::Found>> Tailer::Accept(LogPosition position, Result<Record> read,
                                           Instant asked_at, Slot reached_then) {
  // A push may have overtaken this read, or a fence ended its directory.
  if (position != next_) co_return Found::kMore;
  std::optional<Record> record;
  if (!read.Is(ErrorCode::kNotFound)) {
    CO_ASSIGN_OR_RETURN(record, std::move(read));
  }

  const bool in_doubt = !record || record->fence() != nullptr || position == doubted_;
  if (in_doubt && !PLANTED_BUG("floor_check_skipped")) {
    // L5: a collected slot looks unwritten, and a paused candidate may have fenced it.
    // Nobody acts on an unwritten slot without looking past it (L6), so the cheap search will do.
    CO_ASSIGN_OR_RETURN(const Root root,
                        co_await (record ? PreferTwin(*record) : roots_.Advance()));
    if (position != next_) co_return Found::kMore;
    if (position.slot <= root.floor) {
      REACHED(record ? "tailer.fence_below_floor" : "tailer.slot_collected");
      co_return Found::kCollected;
    }
    reached_ = std::max(reached_, root.confirmed);
  }

  if (record) {
    Append(*std::move(record));
  } else if (position.slot <= reached_then) {
    // What led here may have lost its slot, and then the log goes on elsewhere (L12).
    CO_RETURN_IF_ERROR(co_await Reread());
    if (position != next_) co_return Found::kMore;
    co_return MakeError(ErrorCode::kCorrupt, "{} was confirmed, but is missing from the store",
                        RecordName(position));
  } else {
    if (!absences_.empty() && absences_.back().slot == position.slot) absences_.pop_back();
    absences_.push_back({position.slot, asked_at});
    trail_.OnUnwritten(position.slot, asked_at);
  }
  Deliver();
  co_return position == next_ && !has_gap() ? Found::kTail : Found::kMore;
}

// Replaces `record` by the twin in its slot, if there is one. This node's own fence gets its twin
// here. Gives the newest root, by whose floor the caller must judge the result (L5).
Task<Result<Root>> Tailer::PreferTwin(Record& record) {
  TaskScope scope;
  const Future<Result<Root>> search = Start(scope, roots_.Newest());
  // The read comes first, since the drive that let one create through may well let another.
  CO_ASSIGN_OR_RETURN(auto twin, co_await ReadTwin(store_, cluster_, record.position));
  if (twin) {
    record = *std::move(twin);
  } else if (record.fence() != nullptr && record.next().epoch == own_epoch_) {
    CO_RETURN_IF_ERROR(co_await Twin(record));
  }
  // A collected twin looks absent too. This shorter search ends about when the other does.
  CO_ASSIGN_OR_RETURN(const Root later, co_await roots_.Advance());
  CO_ASSIGN_OR_RETURN(const Root newest, co_await search);
  co_return later.number > newest.number ? later : newest;
}

Task<Status> Tailer::Twin(Record record) {
  const Bytes object =
      SealRecord(cluster_, record.fence() == nullptr ? Compressed(record) : record);
  co_return co_await CreateTwin(store_, cluster_, record, object);
}

Task<Status> Tailer::TwinUnconfirmed() {
  TaskScope scope;
  std::vector<std::pair<LogPosition, Future<Status>>> creates;
  creates.reserve(unconfirmed_.size());
  for (const Unconfirmed& held : unconfirmed_) {
    creates.emplace_back(held.record.position, Start(scope, Twin(held.record)));
  }
  const LogPosition end = next_;
  for (const auto& [position, create] : creates) {
    const Status created = co_await create;
    if (created.ok()) continue;
    if (!created.Is(ErrorCode::kExists)) co_return created;
    if (next_ == end) GoBackTo(position);
    break;
  }
  co_return kOk;
}

Task<Status> Tailer::LookBeyond() {
  const LogPosition missing = next_;
  TaskScope scope;
  const Future<Status> reread = Start(scope, Reread());
  const Future<Status> fences = Start(scope, varve::CheckFences(store_, cluster_, fences_));
  CO_ASSIGN_OR_RETURN(const auto epochs, co_await ListLog(store_, RecordName(missing), Lane::kLog));
  CO_RETURN_IF_ERROR(co_await reread);
  const Status checked = co_await fences;
  if (next_ != missing) co_return kOk;
  if (checked.Is(ErrorCode::kCorrupt)) failure_ = checked.error();
  CO_RETURN_IF_ERROR(checked);
  for (const EpochRecords& records : epochs) {
    CO_ASSIGN_OR_RETURN(const auto record, co_await LastSoundRecord(store_, cluster_, records));
    if (!record) continue;
    if (record->position.epoch != missing.epoch) {
      // A later epoch began, so this one has a fence, at this slot or beyond.
      reached_ = std::max(reached_, missing.slot);
      break;
    }
    REACHED("tailer.record_beyond_tail");
    confirmed_ = std::max(confirmed_, record->confirmed);
  }
  Deliver();
  co_return kOk;
}

Task<Status> Tailer::Reread() {
  std::vector<Record> records;
  records.reserve(unconfirmed_.size());
  for (const Unconfirmed& held : unconfirmed_) records.push_back(held.record);
  CO_ASSIGN_OR_RETURN(const size_t replaced, co_await FirstReplaced(store_, cluster_, records));
  if (replaced < records.size() && records.back().next() == next_) {
    GoBackTo(records[replaced].position);
  }
  co_return kOk;
}

// The tail stays, since its lease covers those of the records before it (F2).
void Tailer::GoBackTo(LogPosition position) {
  if (position.slot <= confirmed_) return;
  next_ = doubted_ = position;
  const auto dropped = [&](const Record& record) { return record.position.slot >= position.slot; };
  std::erase_if(unconfirmed_, [&](const Unconfirmed& held) { return dropped(held.record); });
  std::erase_if(fences_, dropped);
  absences_.clear();
}

void Tailer::OnOwnFence(const Record& fence, bool is_new) {
  own_epoch_ = fence.next().epoch;
  if (next_ == fence.next()) GoBackTo(fence.position);
  if (is_new && next_ == fence.position) new_fence_ = fence;
}

Task<Status> Tailer::ConfirmUpTo(LogPosition end) {
  CO_RETURN_IF_ERROR(co_await LookBeyond());
  const auto still_ends = [&] { return next_ == end && ends_unconfirmed(); };
  if (still_ends()) CO_RETURN_IF_ERROR(co_await TwinUnconfirmed());
  if (!still_ends()) co_return kOk;
  REACHED("tailer.confirmed_without_fence");
  confirmed_ = std::max(confirmed_, end.slot - 1);
  Deliver();
  co_return kOk;
}

Task<Status> Tailer::CheckFences() {
  const LogPosition asked_at = next_;
  const Status checked = co_await varve::CheckFences(store_, cluster_, fences_);
  if (checked.Is(ErrorCode::kCorrupt) && next_ == asked_at) failure_ = checked.error();
  co_return checked;
}

void Tailer::Append(Record record) {
  next_ = record.next();
  const Slot slot = record.position.slot;
  const bool is_fence = record.fence() != nullptr;
  if (is_fence) {
    // Another node's fence confirms nothing. The store may yet lose it, and what its writer read.
    if (next_.epoch == own_epoch_) confirmed_ = std::max(confirmed_, slot);
    fences_.push_back(record);
  } else {
    confirmed_ =
        std::max(confirmed_, PLANTED_BUG("unconfirmed_record_applied") ? slot : record.confirmed);
    if (!fences_.empty() && record.confirmed > fences_.back().position.slot) fences_.clear();
  }
  tail_ = {Now(), record.lease, record.handover, is_fence};
  unconfirmed_.push_back({std::move(record), tail_.read_at});
}

void Tailer::Deliver() {
  // The rest waits for the next call, so that the caller can see to its links and its memory.
  for (size_t bytes = 0;
       !ahead_.empty() && ahead_.begin()->first <= next_.slot && bytes <= buffer_bytes_;) {
    Record record = TakeFirstAhead();
    if (record.position != next_) continue;
    bytes += record.bytes();
    Append(std::move(record));
  }
  while (!failure_ && !unconfirmed_.empty() &&
         unconfirmed_.front().record.position.slot <= confirmed_) {
    const auto& [record, read_at] = unconfirmed_.front();
    if (const Status delivered = deliver_(record, read_at); !delivered.ok()) {
      failure_ = delivered.error();
      return;
    }
    trail_.OnApplied(record);
    unconfirmed_.pop_front();
  }
  // An absence counts only once its slot has been filled: a log that stands still may have no
  // leader.
  const Slot undelivered =
      unconfirmed_.empty() ? next_.slot : unconfirmed_.front().record.position.slot;
  while (!absences_.empty() && absences_.front().slot < next_.slot &&
         absences_.front().slot <= undelivered) {
    fresh_at_ = absences_.front().at;
    absences_.pop_front();
  }
}

}  // namespace varve
