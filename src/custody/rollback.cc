#include "custody/rollback.h"

#include "base/hooks.h"
#include "catalog/roots.h"
#include "log/epochs.h"
#include "store/absence.h"

namespace varve {
namespace {

// No start passes over an epoch that has a record, so one of the first after it seals it. Those
// before that one were passed over themselves, and may have left out a record that landed late.
Task<Result<bool>> IsLeftOutBySeal(Store& store, ClusterId cluster, LogPosition confirmed,
                                   Epoch later) {
  bool left_out = false;
  for (int64_t number = confirmed.epoch.number + 1; number <= later.number; ++number) {
    const Result<Record> start = co_await LoadStart(store, cluster, number);
    if (start.Is(ErrorCode::kNotFound)) continue;
    CO_RETURN_IF_ERROR(start);
    const Epoch sealed = start->from().epoch;
    if (sealed.number > confirmed.epoch.number) break;
    if (sealed == confirmed.epoch && start->position.slot > confirmed.slot) co_return false;
    left_out = true;
  }
  if (left_out) co_return true;
  co_return IsLostIfMissing(store, confirmed);  // A start is missing.
}

}  // namespace

Result<bool> IsLostIfMissing(const Store& store, LogPosition confirmed) {
  if (AbsenceIn(store) == Absence::kProved) return true;
  return MissingFrom(
      store,
      fmt::format("{} was written, but is missing from the store, which may have been rolled back",
                  RecordName(confirmed)));
}

Task<Result<bool>> HasLost(Store& store, ClusterId cluster, LogPosition confirmed) {
  CO_ASSIGN_OR_RETURN(const bool held, co_await store.Exists(RecordName(confirmed), Lane::kLog));
  if (held || PLANTED_BUG("rollback_unnoticed")) co_return false;
  Roots roots(store, cluster);
  CO_ASSIGN_OR_RETURN(const Root root, co_await roots.Newest());
  if (confirmed.slot > root.cut_slot) co_return IsLostIfMissing(store, confirmed);
  if (root.cut_epoch == confirmed.epoch) co_return false;
  co_return co_await IsLeftOutBySeal(store, cluster, confirmed, root.cut_epoch);
}

}  // namespace varve
