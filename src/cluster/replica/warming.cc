#include "cluster/replica/warming.h"

#include "base/async.h"
#include "base/hooks.h"
#include "cache/cache.h"

namespace varve {
namespace {

constexpr Duration kLogPatience = 1s;
constexpr Duration kLookInterval = 10ms;

// A batch from before the failure may still arrive, and shows nothing of the store since.
Task<bool> ShouldPutOff(const Checkpoint& previous, Warming warming, Timestamp failed_at) {
  const auto may_wait = [&] {
    const ViewPtr view = warming.views->Load();
    return view->applied_ts() <= failed_at && view->checkpoint->id() == previous.id() &&
           view->ingest_bytes() < warming.most_ingest_bytes;
  };
  for (const Instant until = Now() + kLogPatience; may_wait(); co_await Sleep(kLookInterval)) {
    if (Now() >= until) co_return true;
  }
  co_return false;
}

}  // namespace

Task<> WarmForPickup(const Checkpoint& next, const Checkpoint& previous, Warming warming) {
  PAUSE_POINT("pickup.warming");
  const auto pressed = [&warming] {
    return warming.views->Load()->ingest_bytes() > warming.pressing_ingest_bytes;
  };
  if (co_await next.Warm(previous, warming.leisure, pressed)) co_return;
  // Only the first failure counts, since on a slow store every batch takes longer than the wait.
  const Timestamp failed_at = warming.views->Load()->EstimateTime(Now()).ts;
  if (!co_await ShouldPutOff(previous, warming, failed_at)) co_return;
  REACHED("pickup.put_off");
  // The older checkpoint serves on, so the tables that `next` replaces must stay on the disk.
  Cache& cache = *next.storage().cache;
  std::vector<Piece> both = next.WholeTables();
  std::ranges::copy(previous.WholeTables(), std::back_inserter(both));
  std::ranges::sort(both, {}, &Piece::object);
  both.erase(std::ranges::unique(both, {}, &Piece::object).begin(), both.end());
  cache.ExpectTables(std::move(both));
  while (!co_await next.Warm(previous)) {
    if (!co_await ShouldPutOff(previous, warming, failed_at)) break;
  }
  const CheckpointPtr adopted = warming.views->Load()->checkpoint;
  cache.ExpectTables((adopted->id() > next.id() ? *adopted : next).WholeTables());
}

}  // namespace varve
