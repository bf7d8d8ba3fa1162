#include "log/listing.h"

#include <ranges>

#include "store/object_id.h"

namespace varve {
namespace {

// The last records of a directory know the most. A few, in case some are damaged or gone.
constexpr size_t kRecordsTried = 4;

}  // namespace

Task<Result<std::vector<EpochRecords>>> ListLog(Store& store, std::string after, Lane lane) {
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await store.List(std::string(kLogPrefix), std::move(after), lane));
  std::vector<EpochRecords> epochs;
  for (const ObjectInfo& object : objects) {
    const std::optional<LogPosition> position = ParseRecordName(object.name);
    if (!position) continue;
    if (epochs.empty() || epochs.back().front().epoch != position->epoch) epochs.emplace_back();
    epochs.back().push_back(*position);
  }
  co_return epochs;
}

Task<Result<std::optional<Record>>> LastSoundRecord(Store& store, ClusterId cluster,
                                                    const EpochRecords& records) {
  bool collected = false;
  for (const LogPosition position :
       records | std::views::reverse | std::views::take(kRecordsTried)) {
    const Result<Bytes> object = co_await store.Get(RecordName(position), {.lane = Lane::kLog});
    collected |= object.Is(ErrorCode::kNotFound);
    if (object.Is(ErrorCode::kNotFound)) continue;
    CO_RETURN_IF_ERROR(object);
    if (Result<Record> record = UnsealRecord(cluster, position, *object); record.ok()) {
      co_return *std::move(record);
    }
  }
  if (!collected) co_return std::nullopt;
  co_return Error{ErrorCode::kUnavailable, "the log was collected while it was being listed"};
}

std::string ReachedName(ClusterId cluster, LogPosition position) {
  return fmt::format("{}{:016x}-{:016x}-{:016x}-{:016x}", kReachedPrefix, position.epoch.number,
                     position.epoch.nonce, position.slot, cluster.value);
}

Task<Result<std::vector<LogPosition>>> ListReached(Store& store, ClusterId cluster, Lane lane) {
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await store.List(std::string(kReachedPrefix), "", lane));
  std::vector<LogPosition> positions;
  for (const ObjectInfo& object : objects) {
    const auto field = [&object](size_t index) {
      return HexField(object.name, kReachedPrefix.size() + 17 * index).value_or(0);
    };
    const LogPosition position{{static_cast<int64_t>(field(0)), field(1)},
                               {static_cast<int64_t>(field(2))}};
    if (ReachedName(cluster, position) == object.name) positions.push_back(position);
  }
  co_return positions;
}

}  // namespace varve
