#include "log/twin.h"

#include "base/async.h"

namespace varve {
namespace {

constexpr std::string_view kSuffix = ".twin";

Future<Result<Bytes>> GetTwin(Store& store, LogPosition position) {
  return store.Get(TwinName(RecordName(position)), {.lane = Lane::kLog, .durable = true});
}

}  // namespace

std::string TwinName(std::string_view record_name) {
  return fmt::format("{}{}", record_name, kSuffix);
}

std::optional<LogPosition> ParseTwinName(std::string_view name) {
  if (!name.ends_with(kSuffix)) return std::nullopt;
  name.remove_suffix(kSuffix.size());
  return ParseRecordName(name);
}

Task<Result<bool>> HasTwin(Store& store, LogPosition position) {
  const Result<Bytes> object = co_await GetTwin(store, position);
  if (object.Is(ErrorCode::kNotFound)) co_return false;
  CO_RETURN_IF_ERROR(object);
  co_return true;
}

Task<Result<Root>> PreferTwin(Store& store, ClusterId cluster, Roots& roots, Record& fence) {
  TaskScope scope;
  const Future<Result<Root>> search = Start(scope, roots.Newest());
  const Result<Bytes> object = co_await GetTwin(store, fence.position);
  if (!object.Is(ErrorCode::kNotFound)) {
    CO_RETURN_IF_ERROR(object);
    CO_ASSIGN_OR_RETURN(fence, UnsealRecord(cluster, fence.position, *object));
  }
  // A collected twin looks absent too. This shorter search ends about when the other does.
  CO_ASSIGN_OR_RETURN(const Root later, co_await roots.Advance());
  CO_ASSIGN_OR_RETURN(const Root newest, co_await search);
  co_return later.number > newest.number ? later : newest;
}

}  // namespace varve
