#include "log/log_writer.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/async.h"
#include "base/counter.h"
#include "base/hooks.h"
#include "base/quantities.h"
#include "log/bid.h"
#include "log/listing.h"
#include "log/twin.h"
#include "store/create.h"

namespace varve {
namespace {

Counter records_written("log_records", "Log records that this node has written as leader");
Counter bytes_written("log_written_bytes", "Bytes of the log records that this node has written");

constexpr Duration kWarningInterval = 10s;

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
      pace_(options_.pace),
      leased_until_(options_.leased_until) {}

// Nothing behind an overdue record can be confirmed before it is. But each record that landed would
// start the candidates' wait again (F2), for a leader that may never hear from the store.
bool LogWriter::has_room() const {
  if (!waiting_.empty() || in_flight_.size() >= most_in_flight()) return false;
  const auto oldest = std::ranges::find(in_flight_, false, &Attempt::durable);
  const Duration patience = std::max(lease_setting_ / 16, 2 * pace_.most());
  return oldest == in_flight_.end() || Now() < oldest->confirmation.began + patience;
}

std::optional<Instant> LogWriter::oldest_attempt() const {
  if (in_flight_.empty()) return std::nullopt;
  return in_flight_.front().confirmation.began;
}

void LogWriter::Append(const Bytes& batch, Duration lease) {
  lease_setting_ = lease;
  WarnIfTooSlow();
  Split(batch, NextLease());
  SendWaiting();
}

// Listings may be far slower than creates, but they matter only around a lapse (L8). A record that
// is to end one takes two of each to confirm, and its lease must then last through the next record,
// which takes one of each.
Duration LogWriter::NextLease() const {
  const Duration lease = pace_.Lease(store_, lease_setting_);
  const bool looks = Now() >= std::max(leased_until_, longest_lease_) || Now() <= wary_until_;
  if (!looks || StorePace::IsTooSlow(store_, pace_.least(), lease_setting_)) return lease;
  const Duration listing = std::max(listing_pace_.high(), pace_.high());
  return std::clamp(3 * (listing + pace_.high()), lease, kLongestLease);
}

void LogWriter::WarnIfTooSlow() {
  const Duration request = pace_.least();
  if (!StorePace::IsTooSlow(store_, request, lease_setting_) ||
      Now() < warned_at_ + kWarningInterval) {
    return;
  }
  warned_at_ = Now();
  spdlog::warn(
      "the store takes {} ms over a request, which is too long for a lease of {}, so this leader "
      "cannot serve current reads. If it is as slow for all nodes, send this one `CONFIG SET lease "
      "{}`",
      request / StorePace::RequestsInACreate(store_) / 1ms, FormatDuration(lease_setting_),
      FormatDuration(
          std::min<Duration>(std::chrono::ceil<std::chrono::seconds>(4 * request), kLongestLease)));
}

void LogWriter::HandOver(const Bytes& batch, Successor successor) {
  // Earlier parts renew the lease like any record, so that nobody fences among them.
  Split(batch, NextLease());
  waiting_.back().lease = 0s;
  waiting_.back().handover = std::move(successor.name);
  time_for_successor_ = std::min(successor.time_needed, kLongestLease);
  handed_over_ = true;
  SendWaiting();
}

void LogWriter::Split(const Bytes& batch, Duration lease) {
  for (size_t offset = 0; offset < batch.size(); offset += options_.record_bytes) {
    const bool last = batch.size() - offset <= options_.record_bytes;
    if (!last) REACHED("log.batch_split");
    waiting_.push_back(
        {.lease = lease, .body = BatchPart{batch.Slice(offset, options_.record_bytes), last}});
  }
}

// On a store that is quick again, the rest of a stretched lease would only hold up a failover.
Instant LogWriter::EarnedUntil(Instant now, Duration lease) const {
  const bool quick = lease <= lease_setting_ && 4 * pace_.most() <= lease_setting_;
  if (quick) return now + lease;
  return std::max(now + lease,
                  in_flight_.empty() ? held_until_ : *in_flight_.back().confirmation.lease_until);
}

Instant LogWriter::LongestHeld() const {
  Instant longest = held_until_;
  for (const Attempt& attempt : in_flight_) {
    longest = std::max(longest, *attempt.confirmation.lease_until);
  }
  return longest;
}

void LogWriter::SendWaiting() {
  while (!waiting_.empty() && in_flight_.size() < most_in_flight() && !deposed_) {
    Record record = std::move(waiting_.front());
    waiting_.pop_front();
    const Instant now = Now();
    const Instant lease_until = EarnedUntil(now, record.lease);
    const Instant unfenced_until = longest_lease_;
    // An earlier, longer lease may be held until this record is confirmed.
    longest_lease_ = PLANTED_BUG("shortened_lease_understated")
                         ? now + record.lease
                         : std::max(LongestHeld(), lease_until);
    record.lease =
        record.handover ? time_for_successor_ : std::chrono::ceil<Duration>(longest_lease_ - now);
    record.position = next_;
    record.confirmed = confirmed_;
    next_ = record.next();

    in_flight_.push_back(
        {{.record = std::move(record), .began = now, .lease_until = lease_until}, unfenced_until});
    tasks_.Spawn(Create(in_flight_.back()));
  }
}

// Large records mean heavy writes. The protocol thread is then the bottleneck, and most of its work
// is copying their bytes.
Task<Bytes> LogWriter::Seal(const Record& record) const {
  if (options_.background == nullptr || record.bytes() < options_.record_bytes / 2) {
    co_return SealRecord(cluster_, options_.compress ? Compressed(record) : record);
  }
  REACHED("log.sealed_in_background");
  co_return co_await RunOn(*options_.background, [cluster = cluster_, record] {
    return SealCompressed(cluster, record);
  });
}

// Once the lease has lapsed there may be a fence, and a store with a failing drive can let a create
// replace it. Looking first spares the fence, and looking afterwards spares the clients (L8).
// A fence that is still on its way may replace the record, so the twin decides between them (L12).
Task<Status> LogWriter::Write(Record record, Bytes object, Instant unfenced_until) {
  const std::string name = RecordName(record.position);
  bool has_bid = false;
  const auto may_be_fenced = [&] {
    return has_bid || Now() >= std::max(leased_until_, unfenced_until);
  };
  for (Backoff backoff(2ms, 250ms);; co_await backoff.Wait()) {
    Status created = kOk;
    if (may_be_fenced()) created = co_await LookForSuccessor();
    if (created.ok()) created = co_await Timed(CreateRecord(record.position, object, has_bid));
    const bool twinned = created.ok() && may_be_fenced();
    if (twinned) {
      REACHED("log.twin_written");
      created = co_await Timed(CreateTwin(store_, cluster_, record, object));
    }
    // One reading serves both, since a handover's lease may be zero.
    const Instant now = Now();
    if (twinned || may_be_fenced()) wary_until_ = std::max(wary_until_, now + record.lease);
    const bool wary = now <= wary_until_;
    if (created.ok() && options_.check_fences) {
      created = co_await CheckFirstRecord(name, wary);
    } else if (created.ok() && wary) {
      created = co_await LookForSuccessor();
    }
    if (created.Is(ErrorCode::kFull) && options_.make_room) {
      co_await options_.make_room(object.size());
    } else if (!created.Is(ErrorCode::kUnavailable)) {
      co_return created;
    } else {
      REACHED("store.create_retried");
    }
  }
}

Task<Status> LogWriter::CreateRecord(LogPosition position, Bytes object, bool& has_bid) {
  if (!store_.may_misplace()) {
    co_return co_await CreateExactly(store_, RecordName(position), object, Lane::kLog, 0s);
  }
  CO_ASSIGN_OR_RETURN(has_bid, co_await CreateAndLookForBid(store_, position, object));
  co_return kOk;
}

Task<Status> LogWriter::Timed(Task<Status> create) {
  const Instant began = Now();
  CO_RETURN_IF_ERROR(co_await std::move(create));
  pace_.Note(began);
  co_return kOk;
}

Task<Status> LogWriter::LookForSuccessor() {
  // That planted bug shows only if this second defence is down too.
  if (PLANTED_BUG("fence_collected")) co_return kOk;
  const LogPosition before_later_epochs{{next_.epoch.number + 1, 0}, {}};
  const Instant began = Now();
  CO_ASSIGN_OR_RETURN(const auto later,
                      co_await ListLog(store_, RecordName(before_later_epochs), Lane::kLog));
  listing_pace_.Note(began);
  if (later.empty()) co_return kOk;
  REACHED("log.successor_found");
  co_return Error{ErrorCode::kExists, "a later epoch has begun"};
}

// A rival looks for this record after its own create, so at least one of the two sees the other.
Task<Status> LogWriter::CheckFirstRecord(std::string name, bool wary) {
  TaskScope scope;
  const Future<Status> check = Start(scope, options_.check_fences());
  if (wary) CO_RETURN_IF_ERROR(co_await LookForSuccessor());
  const Status checked = co_await check;
  if (checked.ok()) options_.check_fences = nullptr;
  // Twins settle a slot before this, unless one is missing. If the record then stayed,
  // the other branch of the log would take it for proof of a lost fence (L6).
  if (checked.Is(ErrorCode::kCorrupt)) std::ignore = co_await store_.Delete({name, TwinName(name)});
  co_return checked;
}

Task<> LogWriter::Create(Attempt& attempt) {
  attempt.confirmation.object = co_await Seal(attempt.confirmation.record);
  const Record& record = attempt.confirmation.record;
  auto creation = Start(tasks_, Write(record, attempt.confirmation.object, attempt.unfenced_until));
  // A confirmation must not run inside Append.
  co_await Yield();
  const Status created = PLANTED_BUG("acknowledged_before_sync") ? kOk : co_await creation;
  if (deposed_) co_return;
  if (!created.ok()) {
    REACHED("log.writer_deposed");
    deposed_ = true;
    options_.on_deposed(created.error());
    co_return;
  }
  if (PLANTED_BUG("lease_renewed_by_retry")) {
    attempt.confirmation.lease_until = Now() + attempt.confirmation.record.lease;
  }
  attempt.durable = true;
  if (!held_ || PLANTED_BUG("confirmed_within_lull")) ConfirmDurable();
}

void LogWriter::Release() {
  held_ = false;
  if (!deposed_) ConfirmDurable();
}

void LogWriter::ConfirmDurable() {
  while (!in_flight_.empty() && in_flight_.front().durable) {
    Confirmation confirmation = std::move(in_flight_.front().confirmation);
    in_flight_.pop_front();
    leased_until_ = confirmation.lease_until.value_or(kLongAgo);
    held_until_ = std::max(held_until_, leased_until_);
    if (handed_over_) confirmation.lease_until.reset();
    records_written.Add();
    bytes_written.Add(confirmation.object.size());
    options_.on_confirmed(confirmation);
    held_until_ = leased_until_;
    confirmed_ = confirmation.record.position.slot;
  }
  SendWaiting();
}

}  // namespace varve
