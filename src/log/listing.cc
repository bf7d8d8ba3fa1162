#include "log/listing.h"

#include <ranges>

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

}  // namespace varve
