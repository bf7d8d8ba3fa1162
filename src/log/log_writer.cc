#include "log/log_writer.h"

#include <algorithm>
#include <map>

#include "base/async.h"
#include "base/counter.h"
#include "base/hooks.h"
#include "store/create.h"

namespace varve {
namespace {

Counter records_written("log_records", "Log records that this node has written as leader");
Counter bytes_written("log_written_bytes", "Bytes of the log records that this node has written");

constexpr size_t kLargeRecordBytes = 512 * kKiB;

Backoff RetryPauses() { return {2ms, 250ms}; }

Task<Bytes> SealCompressed(ClusterId cluster, Record record) {
  co_return SealRecord(cluster, Compressed(std::move(record)));
}

}  // namespace

LogWriter::LogWriter(Store& store, ClusterId cluster, LogPosition first, Options options)
    : store_(store),
      cluster_(cluster),
      options_(std::move(options)),
      next_(first),
      confirmed_(first.slot - 1),
      pace_(options_.pace) {
  if (!options_.latches) return;
  marks_.emplace(store, cluster, options_.latches->marks, 2 * options_.records_in_flight + 1,
                 [this] { return MakeRoom(0); });
  std::vector<std::string> for_successor = {ClaimName(cluster, first.epoch.number),
                                            StartName(cluster, first.epoch.number)};
  for (const auto& [turnstile, pledge] : options_.latches->rounds) {
    for_successor.insert(for_successor.end(), {LatchName(turnstile), LatchName(pledge)});
  }
  tasks_.Spawn(KeepHealed(store, std::move(for_successor)));
}

// Nothing behind an overdue record can be confirmed before it is. But each record that landed would
// start the candidates' wait again, for a leader that may never hear from the store. One that does
// hear of its other records has only met the store's tail, and goes on for longer.
bool LogWriter::HasRoom(Duration lease_setting) const {
  if (!waiting_.empty() || !MaySend()) return false;
  const auto oldest = std::ranges::find(unconfirmed_, false, &Attempt::passed_gate);
  if (oldest == unconfirmed_.end()) return true;
  const Duration patience = std::max(lease_setting / 16, (oldest->stored ? 3 : 2) * pace_.most());
  const Instant began = oldest->confirmation.began;
  return Now() < std::clamp(heard_at_, began, began + 3 * patience) + patience;
}

std::optional<Instant> LogWriter::oldest_attempt() const {
  if (unconfirmed_.empty()) return std::nullopt;
  return unconfirmed_.front().confirmation.began;
}

std::vector<SeatEntry> LogWriter::Add(const Bytes& batch, Duration lease, size_t state_bytes) {
  std::vector<SeatEntry> entries = Split(batch, lease, state_bytes);
  SendWaiting();
  return entries;
}

void LogWriter::Flush() {
  CloseRecord();
  SendWaiting();
}

std::optional<Slot> LogWriter::open_slot() const {
  return open_.empty() ? std::nullopt : std::optional(next_.slot + std::ssize(waiting_));
}

void LogWriter::Append(const Bytes& batch, Duration lease, size_t state_bytes) {
  Split(batch, lease, state_bytes);
  Flush();
}

std::vector<SeatEntry> LogWriter::HandOver(const Bytes& batch, Successor successor,
                                           size_t state_bytes) {
  std::vector<SeatEntry> entries = Split(batch, 0s, state_bytes);
  CloseRecord();
  successor.time_needed = std::min(successor.time_needed, kLongestLease);
  waiting_.back().handover = std::move(successor);
  SendWaiting();
  return entries;
}

std::vector<SeatEntry> LogWriter::Split(const Bytes& batch, Duration lease, size_t state_bytes) {
  if (open_bytes_ + batch.size() > options_.record_bytes + state_bytes) CloseRecord();
  open_lease_ = lease;
  open_after_ = confirmed_;
  std::vector<SeatEntry> entries;
  for (size_t offset = 0; offset < batch.size();) {
    const Bytes part = batch.Slice(offset, options_.record_bytes + (offset == 0 ? state_bytes : 0));
    offset += part.size();
    const bool last = offset == batch.size();
    entries.push_back({next_.slot + std::ssize(waiting_),
                       static_cast<uint32_t>(open_.size()),
                       {part, last},
                       ++pieces_});
    open_.push_back({part, last});
    open_bytes_ += part.size();
    if (last) break;
    REACHED("log.batch_split");
    CloseRecord();
  }
  return entries;
}

void LogWriter::CloseRecord() {
  if (open_.empty()) return;
  waiting_.push_back(RecordOf({}, open_));
  waiting_.back().lease = open_lease_;
  if (open_.back().last) waiting_.back().closed_after = open_after_;
  open_.clear();
  open_bytes_ = 0;
}

// As many may be waiting for their looks as are in flight.
bool LogWriter::MaySend() const {
  return !deposed_ && in_flight() < options_.records_in_flight &&
         unconfirmed_.size() < 2 * options_.records_in_flight;
}

void LogWriter::SendWaiting() {
  while (!waiting_.empty() && MaySend()) {
    Record record = std::move(waiting_.front());
    waiting_.pop_front();
    record.position = next_;
    record.confirmed = confirmed_;
    if (options_.name_panel) {
      record.panel = options_.name_panel(next_.slot, record.handover.has_value());
    }
    if (!record.panel || !record.panel->durable) record.closed_after.reset();
    next_ = record.next();

    const Instant now = Now();
    lease_from_ = lease_from_.value_or(now);
    unconfirmed_.push_back(
        {{.record = std::move(record), .began = now, .lease_from = *lease_from_}});
    tasks_.Spawn(Create(unconfirmed_.back()));
  }
}

// Large records mean heavy writes. The protocol thread is then the bottleneck, and most of its work
// is copying their bytes.
Task<Bytes> LogWriter::Seal(const Record& record) const {
  if (options_.background == nullptr ||
      record.bytes() < std::min(options_.record_bytes / 2, kLargeRecordBytes)) {
    co_return SealRecord(cluster_, options_.compresses() ? Compressed(record) : record);
  }
  REACHED("log.sealed_in_background");
  co_return co_await RunOn(*options_.background, [cluster = cluster_, record] {
    return SealCompressed(cluster, record);
  });
}

Task<> LogWriter::Create(Attempt& attempt) {
  if (marks_) {
    const auto [own, next] = co_await marks_->Take();
    attempt.mark = own;
    attempt.confirmation.record.latches = {.gate = options_.latches->gate, .marks = {next}};
  }
  attempt.confirmation.object = co_await Seal(attempt.confirmation.record);
  const Status written = co_await Write(attempt);
  if (deposed_) co_return;
  if (!written.ok()) {
    REACHED("log.writer_deposed");
    deposed_ = true;
    options_.on_deposed(written.error());
    co_return;
  }
  if (PLANTED_BUG("lease_renewed_by_retry")) attempt.confirmation.lease_from = Now();
  attempt.passed_gate = true;
  OnPassed();
}

Task<Status> LogWriter::Write(Attempt& attempt) {
  for (Backoff backoff = RetryPauses();; co_await backoff.Wait()) {
    const Status written = co_await TryToWrite(attempt);
    if (written.Is(ErrorCode::kFull) && options_.make_room) {
      CO_RETURN_IF_ERROR(co_await MakeRoom(attempt.confirmation.object.size()));
    } else if (!written.Is(ErrorCode::kUnavailable)) {
      co_return written;
    } else {
      REACHED("store.create_retried");
      if (PLANTED_BUG("record_resent_with_other_bytes")) {
        attempt.confirmation.record.confirmed = confirmed_;
        attempt.confirmation.object = co_await Seal(attempt.confirmation.record);
      }
    }
  }
}

// A deposed leader must not take the room that its successor needs.
Task<Status> LogWriter::MakeRoom(uint64_t bytes) const {
  const Status open = co_await options_.look_at_gate(Future<Done>::Ready({}));
  if (open.Is(ErrorCode::kExists)) co_return open;
  if (options_.make_room) co_await options_.make_room(bytes);
  co_return kOk;
}

Task<Status> LogWriter::Mark(Attempt& attempt) {
  for (Backoff backoff = RetryPauses();; co_await backoff.Wait()) {
    ++attempt.raises;
    const Result<Copies> sent =
        co_await WriteLatch(store_, cluster_, LatchName(*attempt.mark), attempt.slot().value);
    if (sent.Is(ErrorCode::kFull)) CO_RETURN_IF_ERROR(co_await MakeRoom(0));
    if (!sent.ok()) continue;
    marks_->Return(*std::exchange(attempt.mark, {}), attempt.raises > 1 ? Copies::kSeveral : *sent);
    co_return kOk;
  }
}

// The next step begins as soon as the record is durable, so it runs beside any reading of the id
// (O4).
Task<Status> LogWriter::TryToWrite(Attempt& attempt) {
  const std::string name = RecordName(attempt.confirmation.record.position);
  const Bytes object = attempt.confirmation.object;
  const Promise<Done> stored;
  if (PLANTED_BUG("look_beside_write")) stored.Set({});
  TaskScope scope;
  attempt.durable = false;
  attempt.looked = {};
  scope.Spawn(LookAfter(stored.future(), attempt));
  const Instant began = Now();
  const Future<Status> created = store_.CreateInSteps(name, object, Lane::kLog, stored);
  // No handler may run inside Append.
  co_await Yield();
  if (!PLANTED_BUG("acknowledged_before_sync")) {
    CO_RETURN_IF_ERROR(co_await AcceptOwnBytes(store_, name, object, Lane::kLog, co_await created));
  }
  pace_.Note(began);
  attempt.stored = true;
  stored.Set({});
  PassOnStored();
  co_return co_await attempt.looked.future();
}

void LogWriter::PassOnStored() {
  while (in_flight() > 0 && unconfirmed_[stored_].stored) {
    options_.on_stored(unconfirmed_[stored_++].confirmation);
  }
  SendWaiting();
}

Task<> LogWriter::LookAfter(Future<Done> stored, Attempt& attempt) {
  co_await stored;
  attempt.durable = true;
  heard_at_ = Now();
  Backoff backoff = RetryPauses();
  Status open = kOk;
  while ((open = co_await MarkAndLook(attempt)).Is(ErrorCode::kUnavailable))
    co_await backoff.Wait();
  attempt.looked.Set(open);
}

// A look also answers for the other records that were as far on at both of its steps, so a slow one
// holds its record up only until the next is over.
Task<Status> LogWriter::MarkAndLook(Attempt& attempt) {
  std::map<Slot, Promise<Status>> askers;
  for (const Attempt& other : unconfirmed_) {
    if (other.durable || PLANTED_BUG("look_answers_for_unsynced_record")) {
      askers.emplace(other.slot(), other.looked);
    }
  }
  const Promise<Done> marked;
  TaskScope scope;
  const Future<Status> look = Start(scope, options_.look_at_gate(marked.future()));
  if (attempt.mark) CO_RETURN_IF_ERROR(co_await Mark(attempt));
  for (const Attempt& other : unconfirmed_) {
    if (other.mark && !PLANTED_BUG("look_answers_for_unmarked_record")) askers.erase(other.slot());
  }
  marked.Set({});
  const Status open = co_await look;
  if (open.Is(ErrorCode::kUnavailable)) co_return open;
  for (const auto& [slot, asker] : askers) asker.Set(open);
  co_return open;
}

void LogWriter::OnPassed() {
  for (Attempt& attempt : unconfirmed_) {
    if (!attempt.passed_gate) break;
    if (!attempt.confirmable) attempt.confirmable = options_.on_passed(attempt.confirmation);
  }
  if (confirming_.empty()) confirming_.Spawn(ConfirmPassed());
}

Task<> LogWriter::ConfirmPassed() {
  while (!unconfirmed_.empty() && unconfirmed_.front().confirmable) {
    co_await *unconfirmed_.front().confirmable;
    if (deposed_) co_return;
    const Confirmation confirmation = std::move(unconfirmed_.front().confirmation);
    unconfirmed_.pop_front();
    --stored_;
    records_written.Add();
    bytes_written.Add(confirmation.object.size());
    options_.on_confirmed(confirmation);
    confirmed_ = confirmation.record.position.slot;
    lease_from_ = confirmation.began;
  }
  SendWaiting();
}

}  // namespace varve
