#include "log/collect.h"

#include <vector>

#include "base/hooks.h"

namespace varve {

Task<Status> CollectLog(Store& store, ClusterId cluster, Epoch own, Slot floor) {
  CO_ASSIGN_OR_RETURN(auto objects, co_await store.List(std::string(kLogPrefix), "", Lane::kBulk));
  std::vector<std::string> doomed;
  // A directory's highest fence is the one that ended it. Above that lie only a deposed leader's
  // late creates, so walking down from the top reads few records.
  Epoch below_fence = own;
  for (size_t i = objects.size(); i-- > 0;) {
    const std::optional<LogPosition> position = ParseRecordName(objects[i].name);
    if (!position || position->epoch.number > own.number) continue;
    if (position->epoch != below_fence && !PLANTED_BUG("fence_collected")) {
      const std::optional<LogPosition> before =
          i > 0 ? ParseRecordName(objects[i - 1].name) : std::nullopt;
      if (!before || before->epoch != position->epoch) continue;  // All that is left is the fence.
      const Result<Bytes> object = co_await store.Get(objects[i].name, {.lane = Lane::kBulk});
      if (object.Is(ErrorCode::kNotFound)) continue;
      CO_RETURN_IF_ERROR(object);
      const Result<Record> record = UnsealRecord(cluster, *position, *object);
      if (!record.ok()) continue;  // It may be the fence, or the fence may still lie below.
      if (record->fence() != nullptr) {
        below_fence = position->epoch;
        continue;
      }
      PROBE("collect.record_past_fence");
    }
    if (position->slot <= floor) doomed.push_back(std::move(objects[i].name));
  }
  if (doomed.empty()) co_return kOk;
  co_return co_await store.Delete(std::move(doomed));
}

}  // namespace varve
