#include "migration/rollback.h"

#include "catalog/roots.h"
#include "custody/rollback.h"
#include "log/listing.h"
#include "migration/old_record.h"

namespace varve::format2 {

Task<Result<bool>> HasLost(Store& store, ClusterId cluster, LogPosition confirmed) {
  CO_ASSIGN_OR_RETURN(const bool is_old, co_await IsOld(store, cluster, confirmed.epoch));
  if (!is_old) co_return co_await varve::HasLost(store, cluster, confirmed);

  // Damage is no rollback, and whoever needs the record will report it.
  const auto held = co_await ReadSlot(store, cluster, confirmed);
  if (held.Is(ErrorCode::kCorrupt)) co_return false;
  CO_RETURN_IF_ERROR(held);
  if (*held && (*held)->record.fence() == nullptr) co_return false;
  Roots roots(store, cluster);
  CO_ASSIGN_OR_RETURN(const Root root, co_await roots.Newest());
  if (confirmed.slot > root.cut_slot) co_return IsLostIfMissing(store, confirmed);
  // If it was only collected, its epoch still has the records after the cut, or else its fence.
  CO_ASSIGN_OR_RETURN(const auto later, co_await ListLog(store, RecordName(confirmed), Lane::kLog));
  if (!later.empty() && later.front().front().epoch == confirmed.epoch) co_return false;
  co_return IsLostIfMissing(store, confirmed);
}

}  // namespace varve::format2
