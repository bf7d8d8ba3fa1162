#include "log/collect.h"

#include <vector>

#include "base/hooks.h"
#include "log/listing.h"

namespace varve {
namespace {

// Takes out of an ended epoch's records, which are in order, all that may be the fence that ended
// it. That is the highest fence, and above it lie only a deposed leader's late creates. So walking
// down from the top reads few records.
Task<Status> SpareFence(Store& store, ClusterId cluster, EpochRecords& records) {
  for (auto next = records.end(); next != records.begin();) {
    if (--next == records.begin()) {
      records.erase(next);  // Nothing else is left to be the fence.
      break;
    }
    const Result<Bytes> object = co_await store.Get(RecordName(*next), {.lane = Lane::kBulk});
    if (object.Is(ErrorCode::kNotFound)) continue;
    CO_RETURN_IF_ERROR(object);
    const Result<Record> record = UnsealRecord(cluster, *next, *object);
    if (record.ok() && record->fence() == nullptr) {
      REACHED("collect.record_past_fence");
      continue;
    }
    next = records.erase(next);
    // An unreadable record may be the fence, or the fence may still lie below.
    if (record.ok()) break;
  }
  co_return kOk;
}

}  // namespace

Task<Status> CollectLog(Store& store, ClusterId cluster, Epoch own, Slot floor) {
  CO_ASSIGN_OR_RETURN(auto epochs, co_await ListLog(store, "", Lane::kBulk));
  std::vector<std::string> doomed;
  for (EpochRecords& records : epochs) {
    if (records.front().epoch.number > own.number) break;
    if (records.front().epoch != own && !PLANTED_BUG("fence_collected")) {
      CO_RETURN_IF_ERROR(co_await SpareFence(store, cluster, records));
    }
    for (const LogPosition& position : records) {
      if (position.slot <= floor) doomed.push_back(RecordName(position));
    }
  }
  if (doomed.empty()) co_return kOk;
  co_return co_await store.Delete(std::move(doomed));
}

}  // namespace varve
