#include "log/collect.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/hooks.h"
#include "log/bid.h"
#include "log/listing.h"
#include "log/twin.h"

namespace varve {
namespace {

// A listing of the whole log that takes this long is followed by a pause of some times as long.
constexpr Duration kSlowListing = 1s;
constexpr int kPauseInListings = 4;
// One listing may have sat through a pause or an outage. A longer one counts in full only if the
// one before was as long.
constexpr Duration kLongestLoneListing = 3s;

// An epoch that began and has ended keeps a record for good (L3).
std::vector<Epoch> BegunEpochs(Epoch own, const std::vector<EpochRecords>& epochs) {
  std::vector<Epoch> begun{own};
  for (const EpochRecords& records : epochs) begun.push_back(records.front().epoch);
  return begun;
}

// Takes out of an ended epoch's records, which are in order, all that may be the fence that ended
// it. That is the highest fence, and above it lie only a deposed leader's late creates. So walking
// down from the top reads few records. `begun` holds the epochs that are known to have begun.
Task<Status> SpareFence(Store& store, ClusterId cluster, const std::vector<Epoch>& begun,
                        EpochRecords& records) {
  for (auto next = records.end(); records.size() > 1 && next != records.begin();) {
    const Result<Bytes> object = co_await store.Get(RecordName(*--next), {.lane = Lane::kBulk});
    if (!object.Is(ErrorCode::kNotFound)) CO_RETURN_IF_ERROR(object);
    const Result<Record> record =
        object.ok() ? UnsealRecord(cluster, *next, *object) : object.error();
    if (record.ok() && record->fence() == nullptr) {
      REACHED("collect.record_past_fence");
      continue;
    }
    next = records.erase(next);
    // An unreadable record may be the fence, or the fence may still lie below.
    if (!record.ok()) continue;
    if (next == records.end() || std::ranges::count(begun, record->next().epoch) > 0) co_return kOk;
    // It began no epoch, so it is a lost election's, which landed in a collected slot.
    break;
  }
  // Nothing else is left to be the fence, or a late record has replaced it. The highest record then
  // shows as well that the epoch went on past each one that was confirmed.
  records.pop_back();
  co_return kOk;
}

Task<Status> DeleteListed(Store& store, ClusterId cluster, Epoch own, Slot floor,
                          std::vector<ObjectInfo> listed, LogMark& mark) {
  std::vector<std::string> doomed;
  std::string last_own = mark.last_deleted;
  std::vector<EpochRecords> epochs = RecordsAmong(listed);
  const std::vector<Epoch> begun = BegunEpochs(own, epochs);
  for (EpochRecords& records : epochs) {
    if (records.front().epoch.number > own.number) break;
    if (records.front().epoch != own && !PLANTED_BUG("fence_collected")) {
      CO_RETURN_IF_ERROR(co_await SpareFence(store, cluster, begun, records));
    }
    for (const LogPosition& position : records) {
      if (position.slot > floor) continue;
      doomed.push_back(RecordName(position));
      if (position.epoch == own) last_own = std::max(last_own, doomed.back());
    }
  }
  for (ObjectInfo& object : listed) {
    const std::optional<LogPosition> bid = ParseBidName(object.name);
    if (bid && bid->epoch == own && bid->slot <= floor) doomed.push_back(object.name);
    const std::optional<LogPosition> twin = ParseTwinName(object.name);
    if (!twin || twin->epoch == Epoch{}) continue;
    if (twin->epoch.number <= own.number && twin->slot <= floor) {
      doomed.push_back(std::move(object.name));
    }
  }
  if (!doomed.empty()) CO_RETURN_IF_ERROR(co_await store.Delete(std::move(doomed)));
  mark.last_deleted = last_own;
  co_return kOk;
}

}  // namespace

Task<Status> CollectLog(Store& store, ClusterId cluster, Epoch own, Slot floor, LogMark& mark) {
  Status whole = kOk;
  if (const Instant began = Now(); began >= mark.list_all_at) {
    auto listed = co_await store.List(std::string(kLogPrefix), "", Lane::kBulk);
    const Duration took = Elapsed(began, Now());
    const Duration before = std::exchange(mark.listing_time, took);
    const Duration usual = std::min(took, std::max(before, kLongestLoneListing));
    if (usual >= kSlowListing) mark.list_all_at = Now() + kPauseInListings * usual;
    if (listed.ok()) {
      co_return co_await DeleteListed(store, cluster, own, floor, *std::move(listed), mark);
    }
    whole = listed.error();
  }
  CO_ASSIGN_OR_RETURN(
      auto listed,
      co_await store.List(std::string(kLogPrefix),
                          std::max(mark.last_deleted, RecordName({own, {}})), Lane::kBulk));
  CO_RETURN_IF_ERROR(co_await DeleteListed(store, cluster, own, floor, std::move(listed), mark));
  co_return whole;
}

}  // namespace varve
