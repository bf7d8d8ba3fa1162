#include "log/twin.h"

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

Task<Result<std::optional<Record>>> PreferTwin(Store& store, ClusterId cluster,
                                               std::optional<Record> fence) {
  if (!fence) co_return fence;
  const Result<Bytes> object = co_await GetTwin(store, fence->position);
  if (object.Is(ErrorCode::kNotFound)) co_return fence;
  CO_RETURN_IF_ERROR(object);
  CO_ASSIGN_OR_RETURN(Record record, UnsealRecord(cluster, fence->position, *object));
  co_return record;
}

}  // namespace varve
