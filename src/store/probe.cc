#include "store/create.h"
#include "store/open_store.h"

namespace varve {
namespace {

constexpr Duration kPatience = 2s;

Task<Status> CheckSecondCreateIsRefused(Store& store, std::string name, Bytes first) {
  const Status second =
      co_await CreateExactly(store, name, Bytes::Copy("second"), Lane::kLog, kPatience);
  if (!second.ok() && !second.Is(ErrorCode::kExists)) co_return second;
  const Result<Bytes> kept = co_await store.Get(name, {.lane = Lane::kLog});
  CO_RETURN_IF_ERROR(kept);
  if (!second.ok() && *kept == first) co_return kOk;
  co_return Error{ErrorCode::kInvalid,
                  "the store ignores create-if-absent (If-None-Match: *), so two leaders could "
                  "overwrite each other's commits: use a store that honours it"};
}

}  // namespace

Task<Status> ProbeStore(Store& store) {
  const std::string name = fmt::format("probes/{:016x}", Executor::Current().Random());
  const Bytes first = Bytes::Copy("first");
  CO_RETURN_IF_ERROR(co_await CreateExactly(store, name, first, Lane::kLog, kPatience));
  const Status verdict = co_await CheckSecondCreateIsRefused(store, name, first);
  const Status deleted = co_await store.Delete({name});
  co_return verdict.ok() ? deleted : verdict;
}

}  // namespace varve
