#include "log/rollback.h"

#include <algorithm>

#include "log/bid.h"
#include "log/listing.h"
#include "log/roots.h"
#include "log/twin.h"

namespace varve {
namespace {

// If the checkpoint holds a record, its epoch went on, to a later record or a fence that stays
// (L3).
Task<Result<bool>> WentOn(Store& store, LogPosition position, const Root& root) {
  if (root.confirmed > position.slot) {
    const Result<Bytes> commit = co_await store.Get(RecordName({position.epoch, root.confirmed}),
                                                    {.lane = Lane::kLog, .size = 1});
    if (commit.ok()) co_return true;
  }
  const std::string name = RecordName(position);
  CO_ASSIGN_OR_RETURN(const auto later, co_await store.List(name.substr(0, name.rfind('/') + 1),
                                                            TwinName(name), Lane::kLog));
  co_return std::ranges::any_of(later,
                                [](const ObjectInfo& each) { return !ParseBidName(each.name); });
}

}  // namespace

Task<Result<bool>> HasLost(Store& store, ClusterId cluster, LogPosition confirmed) {
  const Result<bool> held = co_await HoldsRecord(store, cluster, confirmed);
  // The replay reports a damaged record, if it needs it.
  if (held.ok() ? *held : held.Is(ErrorCode::kCorrupt)) co_return false;
  CO_RETURN_IF_ERROR(held);
  Roots roots(store, cluster);
  CO_ASSIGN_OR_RETURN(Root root, co_await roots.Newest());
  if (confirmed.slot > root.cut_slot) co_return true;
  for (;;) {
    const Epoch cut_epoch = root.added->cut_epoch;
    if (cut_epoch == confirmed.epoch) co_return false;
    CO_ASSIGN_OR_RETURN(const bool went_on, co_await WentOn(store, confirmed, root));
    if (went_on) co_return false;
    // The epoch had ended before the listing, which cannot have missed its fence.
    if (cut_epoch != Epoch{}) co_return true;
    // An earlier release's root does not say so. In a live epoch, all that a listing was about to
    // show may have been collected meanwhile.
    const Slot floor = root.floor;
    CO_ASSIGN_OR_RETURN(root, co_await roots.Newest());
    if (root.floor == floor) co_return true;
  }
}

}  // namespace varve
