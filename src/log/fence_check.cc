#include "log/fence_check.h"

#include "base/async.h"
#include "log/listing.h"
#include "log/twin.h"

namespace varve {
namespace {

Error Forked(const Record& fence, std::string_view evidence) {
  return MakeError(ErrorCode::kCorrupt,
                   "the store has lost a record or let a create replace one, since {} was read as "
                   "a fence and {}. Check the store's drives. If no other node leads, restart this "
                   "one",
                   RecordName(fence.position), evidence);
}

// Whatever lies beyond a fence must be a deposed leader's late create, or in the epoch it began.
Task<Status> CheckNoRival(Store& store, ClusterId cluster, std::vector<Record> fences) {
  CO_ASSIGN_OR_RETURN(const auto epochs,
                      co_await ListLog(store, RecordName(fences.front().position), Lane::kLog));
  for (const Record& fence : fences) {
    const Epoch begun = fence.next().epoch;
    for (const EpochRecords& records : epochs) {
      const Epoch epoch = records.front().epoch;
      const bool rival = epoch.number == begun.number && epoch != begun;
      const bool late = epoch == fence.position.epoch && records.back().slot > fence.position.slot;
      if (!rival && !late) continue;
      CO_ASSIGN_OR_RETURN(const auto last, co_await LastSoundRecord(store, cluster, records));
      if (last && (rival || last->confirmed >= fence.position.slot)) {
        co_return Forked(fence, RecordName(last->position) + " follows something else");
      }
    }
  }
  co_return kOk;
}

// A slot can hold its leader's one record or a fence, and each leads to a different place.
Task<Result<bool>> StillStands(Store& store, ClusterId cluster, const Record& record) {
  const auto read = store.Get(RecordName(record.position), {.lane = Lane::kLog});
  const Result<std::optional<Record>> twin = co_await ReadTwin(store, cluster, record.position);
  if (!twin.Is(ErrorCode::kCorrupt)) CO_RETURN_IF_ERROR(twin);
  const Result<Bytes> object = co_await read;
  if (object.Is(ErrorCode::kNotFound)) co_return false;
  CO_RETURN_IF_ERROR(object);
  if (twin.ok() && *twin) co_return (*twin)->next() == record.next();
  const Result<Record> found = UnsealRecord(cluster, record.position, *object);
  co_return !found.ok() || found->next() == record.next();
}

}  // namespace

Task<Result<size_t>> FirstReplaced(Store& store, ClusterId cluster, std::vector<Record> records) {
  TaskScope scope;
  std::vector<Future<Result<bool>>> checks;
  checks.reserve(records.size());
  for (const Record& record : records) {
    checks.push_back(Start(scope, StillStands(store, cluster, record)));
  }
  for (size_t i = 0; i < records.size(); ++i) {
    CO_ASSIGN_OR_RETURN(const bool stands, co_await checks[i]);
    if (!stands) co_return i;
  }
  co_return records.size();
}

Task<Status> CheckFences(Store& store, ClusterId cluster, std::vector<Record> fences) {
  if (fences.empty()) co_return kOk;
  TaskScope scope;
  const Future<Status> rivals = Start(scope, CheckNoRival(store, cluster, fences));
  CO_ASSIGN_OR_RETURN(const size_t replaced, co_await FirstReplaced(store, cluster, fences));
  if (replaced < fences.size()) co_return Forked(fences[replaced], "is no longer there");
  co_return co_await rivals;
}

}  // namespace varve
