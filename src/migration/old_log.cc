#include "migration/old_log.h"

#include <algorithm>
#include <ranges>

#include "base/async.h"
#include "base/codec.h"
#include "log/epochs.h"
#include "migration/old_batch.h"
#include "store/absence.h"

namespace varve::format2 {
namespace {

constexpr size_t kMostReadsInFlight = 32;

}  // namespace

varve::Record StartOf(const Record& fence) {
  return {.position = {fence.next().epoch, fence.position.slot},
          .body = EpochStart{Upgrade(fence.fence()->successor), fence.position.epoch}};
}

Task<Result<OldLog::End>> OldLog::ReadToEnd() {
  if (!unconfirmed_.empty()) next_ = unconfirmed_.front().record.position;
  unconfirmed_.clear();
  for (;;) {
    CO_ASSIGN_OR_RETURN(const Sequel sequel, co_await ReadSequel());
    CO_ASSIGN_OR_RETURN(const std::optional<End> end, co_await ReadEpoch(sequel));
    if (end == End::kOpen) CO_RETURN_IF_ERROR(co_await CheckIsEnd(sequel));
    if (end) co_return *end;
  }
}

// The first claim is of the number after the closing epoch's, so no earlier epoch finds one.
Task<Result<OldLog::Sequel>> OldLog::ReadSequel() const {
  const Epoch closing = ClosingEpoch(next_.epoch);
  CO_ASSIGN_OR_RETURN(const LaterEpochs later, co_await ReadLaterEpochs(store_, cluster_, closing));
  Sequel sequel{.is_claimed = later.last_claim > closing.number};
  // The stopper lies between the two.
  if (!later.starts.empty()) sequel.fence = later.starts.front().position.slot - 2;
  co_return sequel;
}

Task<Result<std::optional<OldLog::End>>> OldLog::ReadEpoch(Sequel sequel) {
  const Epoch epoch = next_.epoch;
  TaskScope scope;
  std::deque<Future<Result<std::optional<StoredRecord>>>> reads;
  for (size_t done = 0; next_.epoch == epoch; ++done, reads.pop_front()) {
    // A start has one writer, so it outranks whatever has come to be in the fence's slot.
    if (next_.slot == sequel.fence) co_return End::kClosed;
    while (reads.size() < std::min(done + 1, kMostReadsInFlight)) {
      const LogPosition position{epoch, next_.slot + std::ssize(reads)};
      reads.push_back(Start(scope, ReadSlot(store_, cluster_, position)));
    }
    CO_ASSIGN_OR_RETURN(std::optional<StoredRecord> stored, co_await reads.front());
    if (!stored) co_return End::kOpen;
    if (IsClosing(stored->record.next().epoch)) {
      co_return sequel.is_claimed ? End::kClosed : End::kFenced;
    }
    Append(*std::move(stored));
  }
  co_return std::nullopt;
}

void OldLog::Append(StoredRecord stored) {
  const Record& record = stored.record;
  // A fence confirms nothing, since it may yet lose its slot.
  while (record.fence() == nullptr && !unconfirmed_.empty() &&
         unconfirmed_.front().record.position.slot <= record.confirmed) {
    confirmed_.push_back(std::move(unconfirmed_.front().record));
    unconfirmed_.pop_front();
  }
  next_ = record.next();
  unconfirmed_.push_back(std::move(stored));
}

Task<Status> OldLog::CheckIsEnd(Sequel sequel) const {
  const LogPosition from = unconfirmed_.empty() ? next_ : unconfirmed_.front().record.position;
  CO_ASSIGN_OR_RETURN(const auto epochs, co_await ListLog(store_, RecordName(from), Lane::kLog));
  bool goes_on = sequel.is_claimed || reached_ >= next_.slot;
  for (const EpochRecords& listed : epochs) {
    if (goes_on) break;
    CO_ASSIGN_OR_RETURN(goes_on, co_await ShowsMore(listed));
  }
  const bool is_listed = std::ranges::count(epochs | std::views::join, next_) > 0;
  if (!goes_on && !is_listed) co_return kOk;

  const std::string name = RecordName(next_);
  CO_ASSIGN_OR_RETURN(const auto written, co_await ReadSlot(store_, cluster_, next_));
  if (written) co_return MakeError(ErrorCode::kExists, "{} has just been written", name);
  if (is_listed) {
    co_return MakeError(ErrorCode::kUnavailable, "the store lists {}, but does not give it", name);
  }
  co_return MissingFrom(store_,
                        fmt::format("{} was confirmed, but is missing from the store", name));
}

Task<Result<bool>> OldLog::ShowsMore(EpochRecords listed) const {
  // Where the reading left this directory, if it came here at all.
  std::optional<Slot> left_at;
  for (const auto& [record, object] : unconfirmed_) {
    if (record.position.epoch == listed.front().epoch) left_at = record.position.slot;
  }
  if (next_.epoch == listed.front().epoch) left_at = next_.slot;
  CO_ASSIGN_OR_RETURN(const auto last, co_await LastSoundSlot(store_, cluster_, listed));
  co_return last && (!left_at || last->confirmed >= *left_at);
}

Result<std::vector<varve::Record>> OldLog::Upgraded() && {
  for (StoredRecord& stored : unconfirmed_) confirmed_.push_back(std::move(stored.record));
  std::vector<varve::Record> upgraded;
  std::string parts;
  for (Record& record : confirmed_) {
    if (record.fence() != nullptr) {
      parts.clear();
      upgraded.push_back(StartOf(record));
      continue;
    }
    // The whole batch goes in the slot of its last part.
    auto& part = std::get<BatchPart>(record.body);
    parts.append(std::exchange(part.bytes, {}).view());
    if (part.last) {
      const Bytes encoded(std::exchange(parts, {}));
      const Result<Batch> batch = Decode<Batch>(encoded);
      if (!batch.ok()) {
        return MakeError(ErrorCode::kCorrupt, "{} holds a malformed batch",
                         RecordName(record.position));
      }
      part.bytes = Bytes(Encode(Upgrade(*batch)));
    }
    upgraded.push_back({.position = record.position, .confirmed = record.confirmed, .body = part});
  }
  return upgraded;
}

}  // namespace varve::format2
