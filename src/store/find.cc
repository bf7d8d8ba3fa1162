#include "store/find.h"

namespace varve {

Task<Result<Bytes>> FindObject(Store& store, std::string name) {
  const GetOptions options{.lane = Lane::kLog, .durable = true};
  const Future<Result<Bytes>> read = store.Get(name, options);
  const Result<bool> exists = co_await store.Exists(name, Lane::kLog);
  if (exists.ok() && !*exists) {
    co_return MakeError(ErrorCode::kNotFound, "{} is missing from the store", name);
  }
  Result<Bytes> object = co_await read;
  // If both have failed, only the get has the store's reason.
  if (!object.Is(ErrorCode::kNotFound)) co_return object;
  CO_RETURN_IF_ERROR(exists);
  // It may have landed between the two.
  object = co_await store.Get(name, options);
  if (!object.Is(ErrorCode::kNotFound)) co_return object;
  co_return MakeError(ErrorCode::kUnavailable, "{} exists, but cannot be read", name);
}

}  // namespace varve
