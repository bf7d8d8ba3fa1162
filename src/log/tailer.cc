#include "log/tailer.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "base/async.h"
#include "base/hooks.h"

namespace varve {
namespace {

constexpr int64_t kMaxReadAhead = 32;
// The last records of a directory know the most. A few, in case some are damaged or gone.
constexpr size_t kWitnesses = 4;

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
  confirmed_ = std::max(confirmed_, root.confirmed);
  // The record that committed the checkpoint is still to be read, and will state the lease.
  tail_ = {.read_at = Now()};
  unconfirmed_.clear();
  absences_.clear();
  failure_.reset();
}

void Tailer::Offer(Record record) {
  const Instant now = Now();
  const Duration gap = std::min(Elapsed(pushes_.last_at, now), record.lease);
  pushes_ = {now, pushes_.usual_gap + (gap - pushes_.usual_gap) / 8};

  const Slot slot = record.position.slot;
  confirmed_ = std::max(confirmed_, slot);
  if (record.position == next_ && !failure_) {
    Append(std::move(record));
  } else if (slot > next_.slot && ahead_bytes_ < buffer_bytes_ && !ahead_.contains(slot)) {
    REACHED("tailer.push_ahead_of_gap");
    ahead_bytes_ += record.bytes();
    ahead_.emplace(slot, std::move(record));
  }
  Deliver();
}

Task<Result<Tailer::Found>> Tailer::Poll() {
  Deliver();
  if (failure_) co_return *failure_;
  const LogPosition first = next_;
  const Slot confirmed_then = confirmed_;
  const Instant asked_at = Now();
  TaskScope scope;
  std::vector<Future<Result<Record>>> reads;
  for (Slot slot = first.slot; slot < first.slot + read_ahead_ && !ahead_.contains(slot);
       slot = slot + 1) {
    reads.push_back(Start(scope, Read({first.epoch, slot}, read_ahead_ == kMaxReadAhead)));
  }
  read_ahead_ = std::min(2 * read_ahead_, kMaxReadAhead);

  LogPosition position = first;
  for (const auto& read : reads) {
    Result<Found> found = co_await Accept(position, co_await read, asked_at, confirmed_then);
    if (!found.ok() || *found != Found::kMore) {
      read_ahead_ = 1;
      co_return found;
    }
    position.slot = position.slot + 1;
  }
  co_return Found::kMore;
}

// Only the store can say that a record is missing or damaged.
Task<Result<Record>> Tailer::Read(LogPosition position, bool far_behind) {
  const std::string name = RecordName(position);
  if (far_behind && cache_ != nullptr) {
    if (const std::optional<Bytes> shared = co_await cache_->FindRecord(name)) {
      Result<Record> record = UnsealRecord(cluster_, position, *shared);
      REACHED("tailer.record_was_shared");
      if (record.ok()) co_return record;
    }
  }
  CO_ASSIGN_OR_RETURN(
      const Bytes object,
      co_await store_.Get(name, {.lane = Lane::kLog, .durable = position.slot > confirmed_}));
  co_return UnsealRecord(cluster_, position, object);
}

Task<Result<Tailer::Found>> Tailer::Accept(LogPosition position, Result<Record> read,
                                           Instant asked_at, Slot confirmed_then) {
  // A push may have overtaken this read, or a fence ended its directory.
  if (position != next_) co_return Found::kMore;
  std::optional<Record> record;
  if (!read.Is(ErrorCode::kNotFound)) {
    CO_ASSIGN_OR_RETURN(record, std::move(read));
  }

  if ((!record || record->fence() != nullptr) && !PLANTED_BUG("floor_check_skipped")) {
    // L5: a collected slot looks unwritten, and a paused candidate may have fenced it.
    // Nobody acts on an unwritten slot without looking past it (L6), so the cheap search will do.
    CO_ASSIGN_OR_RETURN(const Root root, co_await (record ? roots_.Newest() : roots_.Advance()));
    if (position != next_) co_return Found::kMore;
    if (position.slot <= root.floor) {
      REACHED(record ? "tailer.fence_below_floor" : "tailer.slot_collected");
      co_return Found::kCollected;
    }
    confirmed_ = std::max(confirmed_, root.confirmed);
  }

  if (record) {
    Append(*std::move(record));
  } else if (position.slot <= confirmed_then) {
    co_return MakeError(ErrorCode::kCorrupt, "{} was confirmed, but is missing from the store",
                        RecordName(position));
  } else {
    if (!absences_.empty() && absences_.back().slot == position.slot) absences_.pop_back();
    absences_.push_back({position.slot, asked_at});
  }
  Deliver();
  co_return position == next_ && !has_gap() ? Found::kTail : Found::kMore;
}

Task<Status> Tailer::LookBeyond() {
  const LogPosition missing = next_;
  CO_ASSIGN_OR_RETURN(
      auto objects, co_await store_.List(std::string(kLogPrefix), RecordName(missing), Lane::kLog));
  std::erase_if(objects, [](const ObjectInfo& object) { return !ParseRecordName(object.name); });
  for (const ObjectInfo& object : objects | std::views::reverse | std::views::take(kWitnesses)) {
    const LogPosition position = *ParseRecordName(object.name);
    if (position.epoch != missing.epoch) {
      // A later epoch began, so this one has a fence, at this slot or beyond.
      confirmed_ = std::max(confirmed_, missing.slot);
      break;
    }
    const Result<Bytes> bytes = co_await store_.Get(object.name, {.lane = Lane::kLog});
    if (bytes.Is(ErrorCode::kNotFound)) continue;
    CO_RETURN_IF_ERROR(bytes);
    if (const Result<Record> record = UnsealRecord(cluster_, position, *bytes); record.ok()) {
      REACHED("tailer.record_beyond_tail");
      confirmed_ = std::max(confirmed_, record->confirmed);
    }
  }
  Deliver();
  co_return kOk;
}

void Tailer::Append(Record record) {
  next_ = record.next();
  confirmed_ =
      std::max(confirmed_, record.fence() != nullptr || PLANTED_BUG("unconfirmed_record_applied")
                               ? record.position.slot
                               : record.confirmed);
  tail_ = {Now(), record.lease, record.handover};
  unconfirmed_.push_back({std::move(record), tail_.read_at});
}

void Tailer::Deliver() {
  while (!ahead_.empty() && ahead_.begin()->first <= next_.slot) {
    Record record = std::move(ahead_.extract(ahead_.begin()).mapped());
    ahead_bytes_ -= record.bytes();
    if (record.position == next_) Append(std::move(record));
  }
  while (!failure_ && !unconfirmed_.empty() &&
         unconfirmed_.front().record.position.slot <= confirmed_) {
    const auto& [record, read_at] = unconfirmed_.front();
    if (const Status delivered = deliver_(record, read_at); !delivered.ok()) {
      failure_ = delivered.error();
      return;
    }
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
