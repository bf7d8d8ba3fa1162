#include "custody/reached.h"

#include "base/async.h"
#include "custody/rollback.h"
#include "log/listing.h"

namespace varve {
namespace {

constexpr Duration kInterval = 1s;

Task<Status> Replace(Store& store, ClusterId cluster, LogPosition last) {
  CO_ASSIGN_OR_RETURN(const auto positions, co_await ListReached(store, cluster, Lane::kClient));
  std::vector<std::string> doomed;
  for (const LogPosition position : positions) {
    if (position.slot >= last.slot) co_return kOk;
    doomed.push_back(ReachedName(cluster, position));
  }
  // They must not pile up in a store that refuses deletes.
  if (doomed.size() > 1) {
    CO_RETURN_IF_ERROR(co_await store.Delete({doomed.begin(), doomed.end() - 1}));
  }
  CO_RETURN_IF_ERROR(co_await store.Create(ReachedName(cluster, last), {}, Lane::kClient));
  if (doomed.empty()) co_return kOk;
  co_return co_await store.Delete({doomed.back()});
}

}  // namespace

Task<> KeepReached(Store& store, ClusterId cluster, LastLed last_led) {
  for (;; co_await Sleep(kInterval)) {
    const std::optional<LogPosition> last = last_led();
    if (last && !NeedsLatches(store)) std::ignore = co_await Replace(store, cluster, *last);
  }
}

Task<Status> CheckReached(Store& store, ClusterId cluster) {
  // There a note is a copy's, and stays for good. Only an election needs it.
  if (NeedsLatches(store)) co_return kOk;
  CO_ASSIGN_OR_RETURN(const auto positions, co_await ListReached(store, cluster, Lane::kClient));
  for (const LogPosition position : positions) {
    CO_ASSIGN_OR_RETURN(const bool lost, co_await HasLost(store, cluster, position));
    if (!lost) continue;
    co_return MakeError(
        ErrorCode::kCorrupt,
        "{} was confirmed, but is missing from the store, which has lost records or was copied "
        "while in use. Put them back. To accept the loss of the last writes, stop all nodes and "
        "delete {} in the store",
        RecordName(position), kReachedPrefix);
  }
  co_return kOk;
}

}  // namespace varve
