#include "store/create.h"

#include "base/async.h"
#include "base/hooks.h"

namespace varve {

Task<Status> CreateExactly(Store& store, std::string name, Bytes bytes, Lane lane,
                           Duration patience, Promise<Done> stored) {
  const Instant deadline = Now() + patience;
  for (Backoff backoff(2ms, 250ms);; co_await backoff.Wait()) {
    Status created = co_await store.CreateInSteps(name, bytes, lane, stored);
    if (!created.ok()) created = co_await AcceptOwnBytes(store, name, bytes, lane, created);
    if (!created.Is(ErrorCode::kUnavailable) || Now() >= deadline) co_return created;
    REACHED("store.create_retried");
  }
}

Task<Status> AcceptOwnBytes(Store& store, std::string name, Bytes bytes, Lane lane,
                            Status created) {
  if (!created.Is(ErrorCode::kExists)) co_return created;
  const Result<Bytes> found = co_await store.Get(name, {.lane = lane, .durable = true});
  if (found.ok() && *found == bytes) {
    REACHED("store.found_own_create");
    co_return kOk;
  }
  if (found.ok() || found.Is(ErrorCode::kNotFound)) co_return created;
  co_return found.error();
}

}  // namespace varve
