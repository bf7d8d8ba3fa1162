#include "log/twin.h"

namespace varve {
namespace {

constexpr std::string_view kSuffix = ".twin";

}  // namespace

std::string TwinName(std::string_view record_name) {
  return fmt::format("{}{}", record_name, kSuffix);
}

std::optional<LogPosition> ParseTwinName(std::string_view name) {
  if (!name.ends_with(kSuffix)) return std::nullopt;
  name.remove_suffix(kSuffix.size());
  return ParseRecordName(name);
}

Task<Result<std::optional<Record>>> ReadTwin(Store& store, ClusterId cluster,
                                             LogPosition position) {
  const std::string name = TwinName(RecordName(position));
  const Result<Bytes> object = co_await store.Get(name, {.lane = Lane::kLog, .durable = true});
  if (object.Is(ErrorCode::kNotFound)) co_return std::nullopt;
  CO_RETURN_IF_ERROR(object);
  Result<Record> twin = UnsealRecord(cluster, position, *object);
  // That error would name the record, which may be sound.
  if (twin.Is(ErrorCode::kCorrupt)) co_return MakeError(ErrorCode::kCorrupt, "{} is damaged", name);
  CO_RETURN_IF_ERROR(twin);
  co_return *std::move(twin);
}

Task<Status> CreateTwin(Store& store, ClusterId cluster, Record record, Bytes object) {
  const std::string name = TwinName(RecordName(record.position));
  const Status created = co_await store.Create(name, std::move(object), Lane::kLog);
  if (!created.Is(ErrorCode::kExists)) co_return created;
  const Result<std::optional<Record>> twin = co_await ReadTwin(store, cluster, record.position);
  // A damaged twin speaks for nobody, and must not keep a sound record from being confirmed.
  if (twin.Is(ErrorCode::kCorrupt)) co_return kOk;
  CO_RETURN_IF_ERROR(twin);
  if (!*twin) co_return MakeError(ErrorCode::kUnavailable, "{} has just been collected", name);
  // The bytes may differ, since only one of the two may be compressed.
  co_return (*twin)->next() == record.next() ? kOk : created;
}

}  // namespace varve
