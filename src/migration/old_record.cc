#include "migration/old_record.h"

#include "base/async.h"
#include "base/envelope.h"
#include "catalog/identity.h"
#include "store/absence.h"
#include "store/find.h"

namespace varve::format2 {
namespace {

constexpr uint64_t kClosingNonce = 3;
// Release 0.2.0 reads it, as it must to respect a twin. Earlier ones stop at it.
constexpr FormatNumber kClosingFenceVersion = 2;

Task<Result<std::optional<StoredRecord>>> ReadNamed(Store& store, ClusterId cluster,
                                                    LogPosition position, std::string name) {
  const Result<Bytes> object = co_await FindObject(store, std::move(name));
  if (object.Is(ErrorCode::kNotFound)) co_return std::nullopt;
  CO_RETURN_IF_ERROR(object);
  CO_ASSIGN_OR_RETURN(Record record, UnsealOldRecord(cluster, position, *object));
  co_return StoredRecord{std::move(record), *object};
}

// An old epoch keeps its last records, or else its fence.
Task<Result<bool>> HasOldRecord(Store& store, ClusterId cluster, Epoch epoch) {
  constexpr ptrdiff_t kMostRead = 8;
  CO_ASSIGN_OR_RETURN(const auto epochs,
                      co_await ListLog(store, RecordName({epoch, {}}), Lane::kLog));
  if (epochs.empty() || epochs.front().front().epoch != epoch) co_return false;
  const EpochRecords& listed = epochs.front();
  const EpochRecords last(listed.end() - std::min(kMostRead, std::ssize(listed)), listed.end());
  CO_ASSIGN_OR_RETURN(const auto record, co_await LastSoundSlot(store, cluster, last));
  co_return record.has_value();
}

}  // namespace

LogPosition Record::next() const {
  return {fence() != nullptr ? Upgrade(fence()->successor).epoch : position.epoch,
          position.slot + 1};
}

std::string TwinName(LogPosition position) { return RecordName(position) + ".twin"; }

std::string BidName(LogPosition position) { return RecordName(position) + ".bid"; }

Epoch ClosingEpoch(Epoch last) { return {last.number + 1, kClosingNonce}; }

bool IsClosing(Epoch epoch) { return epoch.nonce == kClosingNonce; }

// The lease keeps an old node from standing while a failing store hides the stopper for a moment.
StoredRecord ClosingFence(ClusterId cluster, LogPosition end) {
  const Epoch closing = ClosingEpoch(end.epoch);
  const Record fence{.position = end,
                     .confirmed = end.slot - 1,
                     .lease = 1min,
                     .body = Fence{{.epoch_number = closing.number, .epoch_nonce = closing.nonce}}};
  return {fence, Seal(cluster, RecordName(end), fence, kClosingFenceVersion)};
}

varve::Record Stopper(LogPosition end) {
  return VacancyRecord({ClosingEpoch(end.epoch), end.slot + 1});
}

Result<Record> UnsealOldRecord(ClusterId cluster, LogPosition position, const Bytes& object) {
  const std::string name = RecordName(position);
  ASSIGN_OR_RETURN(Record record, Unseal<Record>(cluster, name, object));
  if (EnvelopeVersion(object) >= kFirstExtensibleFormat || record.position != position ||
      record.confirmed >= position.slot) {
    return MakeError(ErrorCode::kCorrupt, "{} does not belong in its slot", name);
  }
  const Fence* fence = record.fence();
  if (record.lease < 0s || record.lease > kLongestLease ||
      (fence != nullptr && (fence->successor.epoch_number <= 0 ||
                            fence->successor.epoch_number - 1 != position.epoch.number))) {
    return MakeError(ErrorCode::kCorrupt, "{} has an impossible lease or successor", name);
  }
  if (const auto* compressed = std::get_if<CompressedPart>(&record.body)) {
    std::optional<BatchPart> part = Expanded(*compressed);
    if (!part) return MakeError(ErrorCode::kCorrupt, "{} cannot be decompressed", name);
    record.body = *std::move(part);
  }
  return record;
}

Task<Result<std::optional<StoredRecord>>> ReadTwin(Store& store, ClusterId cluster,
                                                   LogPosition position) {
  auto twin = co_await ReadNamed(store, cluster, position, TwinName(position));
  // That error would name the record, which may be sound.
  if (!twin.Is(ErrorCode::kCorrupt)) co_return twin;
  co_return MakeError(ErrorCode::kCorrupt, "{} is damaged", TwinName(position));
}

Task<Result<std::optional<StoredRecord>>> ReadSlot(Store& store, ClusterId cluster,
                                                   LogPosition position) {
  TaskScope scope;
  const auto read = Start(scope, ReadNamed(store, cluster, position, RecordName(position)));
  auto twin = co_await ReadTwin(store, cluster, position);
  if (twin.ok() && *twin) co_return twin;
  auto own = co_await read;
  // As in release 0.2.0, a damaged twin casts doubt only on a fence.
  const bool is_batch = own.ok() && *own && (*own)->record.fence() == nullptr;
  co_return twin.ok() || (twin.Is(ErrorCode::kCorrupt) && is_batch) ? own : twin;
}

Task<Result<std::optional<Record>>> LastSoundSlot(Store& store, ClusterId cluster,
                                                  EpochRecords slots) {
  for (; !slots.empty(); slots.pop_back()) {
    const auto held = co_await ReadSlot(store, cluster, slots.back());
    if (held.Is(ErrorCode::kCorrupt)) continue;
    CO_RETURN_IF_ERROR(held);
    if (*held) co_return (*held)->record;
  }
  co_return std::nullopt;
}

Task<Result<bool>> IsOld(Store& store, ClusterId cluster, Epoch epoch) {
  const auto read = store.Get(std::string(kIdentityName), {.lane = Lane::kLog});
  const auto look = store.Exists(StartName(cluster, epoch.number), Lane::kLog);
  CO_ASSIGN_OR_RETURN(const Bytes identity, co_await read);
  // The caller has read it whole before, so the next reading may be sound again.
  if (const Result<Identity> sound = UnsealIdentity(identity); !sound.ok()) {
    co_return Error{ErrorCode::kUnavailable, sound.error().message};
  }
  if (EnvelopeVersion(identity) >= kFirstExtensibleFormat) co_return false;
  CO_ASSIGN_OR_RETURN(const bool has_start, co_await look);
  if (has_start) co_return false;
  if (AbsenceIn(store) == Absence::kProved || epoch.number == 0 || IsClosing(epoch)) co_return true;
  // To take a later epoch for an old one would close its log by the old protocol.
  CO_ASSIGN_OR_RETURN(const bool has_old_record, co_await HasOldRecord(store, cluster, epoch));
  if (has_old_record) co_return true;
  co_return MissingFrom(store, fmt::format("{} is missing", StartName(cluster, epoch.number)));
}

}  // namespace varve::format2
