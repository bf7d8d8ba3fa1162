#include "log/collect.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "log/rebuilt_tail.h"
#include "store/latch.h"

namespace varve {
namespace {

// A listing of the whole log that takes this long is followed by a pause of some times as long.
constexpr Duration kSlowListing = 1s;
constexpr int kPauseInListings = 4;
// One listing may have sat through a pause or an outage. A longer one counts in full only if the
// one before was as long.
constexpr Duration kLongestLoneListing = 3s;

Task<Status> DeleteListed(Store& store, Epoch own, Slot last, std::vector<ObjectInfo> objects,
                          LogMark& mark) {
  std::vector<std::string> doomed;
  std::string last_own = mark.last_deleted;
  for (const ObjectInfo& object : objects) {
    const std::optional<LogPosition> position = PlaceInLog(object.name);
    if (!position || position->epoch.number < mark.old_epochs) continue;
    if (position->epoch.number > own.number || position->slot > last) continue;
    doomed.push_back(object.name);
    if (position->epoch == own) last_own = std::max(last_own, doomed.back());
  }
  if (!doomed.empty()) CO_RETURN_IF_ERROR(co_await store.Delete(std::move(doomed)));
  mark.last_deleted = last_own;
  co_return kOk;
}

Task<Status> CollectRecords(Store& store, Epoch own, Slot last, LogMark& mark) {
  Status whole = kOk;
  if (const Instant began = Now(); began >= mark.list_all_at) {
    auto listed = co_await store.List(std::string(kLogPrefix), "", Lane::kBulk);
    const Duration took = Elapsed(began, Now());
    const Duration before = std::exchange(mark.listing_time, took);
    const Duration usual = std::min(took, std::max(before, kLongestLoneListing));
    if (usual >= kSlowListing) mark.list_all_at = Now() + kPauseInListings * usual;
    if (listed.ok()) {
      co_return co_await DeleteListed(store, own, last, *std::move(listed), mark);
    }
    whole = listed.error();
  }
  CO_ASSIGN_OR_RETURN(
      auto listed,
      co_await store.List(std::string(kLogPrefix),
                          std::max(mark.last_deleted, RecordName({own, {}})), Lane::kBulk));
  CO_RETURN_IF_ERROR(co_await DeleteListed(store, own, last, std::move(listed), mark));
  co_return whole;
}

}  // namespace

Task<Status> CollectLog(Store& store, Epoch own, Slot last, LogMark& mark) {
  CO_RETURN_IF_ERROR(co_await CollectRecords(store, own, last, mark));
  co_return co_await CollectLatches(store, own.number);
}

}  // namespace varve
