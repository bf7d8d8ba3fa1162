#include "store/find.h"

namespace varve {

Task<Result<Bytes>> FindObject(Store& store, std::string name) {
  const GetOptions options{.lane = Lane::kLog, .durable = true};
  const Future<Result<Bytes>> read = store.Get(name, options);
  CO_ASSIGN_OR_RETURN(const bool exists, co_await store.Exists(name, Lane::kLog));
  if (!exists) co_return MakeError(ErrorCode::kNotFound, "{} is missing from the store", name);
  Result<Bytes> object = co_await read;
  // It may have landed between the two.
  if (object.Is(ErrorCode::kNotFound)) object = co_await store.Get(name, options);
  if (!object.Is(ErrorCode::kNotFound)) co_return object;
  co_return MakeError(ErrorCode::kUnavailable, "{} exists, but cannot be read", name);
}

}  // namespace varve
