#include "log/bid.h"

#include "base/async.h"
#include "store/create.h"

namespace varve {
namespace {

constexpr std::string_view kSuffix = ".bid";

// It begins as soon as the create is in the store, and so runs beside the reading of the id (O4).
Task<Result<Bytes>> LookAfter(Future<Done> stored, Store& store, std::string name) {
  co_await stored;
  co_return co_await store.Get(std::move(name), {.lane = Lane::kLog, .size = 1});
}

}  // namespace

std::string BidName(LogPosition position) {
  return fmt::format("{}{}", RecordName(position), kSuffix);
}

std::optional<LogPosition> ParseBidName(std::string_view name) {
  if (!name.ends_with(kSuffix)) return std::nullopt;
  name.remove_suffix(kSuffix.size());
  return ParseRecordName(name);
}

Task<Result<bool>> Bid(Store& store, LogPosition position) {
  const std::string name = BidName(position);
  const Promise<Done> stored;
  TaskScope scope;
  const auto look = Start(scope, LookAfter(stored.future(), store, RecordName(position)));
  const Status created = co_await store.CreateInSteps(name, Bytes("."), Lane::kLog, stored);
  if (created.Is(ErrorCode::kExists)) {
    // Any candidate's bid will do, once it is durable (O1).
    CO_RETURN_IF_ERROR(co_await store.Get(name, {.lane = Lane::kLog, .durable = true}));
  } else {
    CO_RETURN_IF_ERROR(created);
  }
  stored.Set({});
  const Result<Bytes> record = co_await look;
  if (record.Is(ErrorCode::kNotFound)) co_return true;
  CO_RETURN_IF_ERROR(record);
  co_return false;
}

Task<Result<bool>> CreateAndLookForBid(Store& store, LogPosition position, Bytes object) {
  const std::string name = RecordName(position);
  const Promise<Done> stored;
  TaskScope scope;
  const auto look = Start(scope, LookAfter(stored.future(), store, BidName(position)));
  const Status created = co_await store.CreateInSteps(name, object, Lane::kLog, stored);
  CO_RETURN_IF_ERROR(co_await AcceptOwnBytes(store, name, object, Lane::kLog, created));
  stored.Set({});
  co_return !(co_await look).Is(ErrorCode::kNotFound);
}

}  // namespace varve
