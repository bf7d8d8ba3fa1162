#pragma once

#include <string>
#include <vector>

#include <absl/functional/any_invocable.h>

#include "store/store.h"

namespace varve {

// When a store stalls, a lane refuses requests once this many are waiting.
inline constexpr size_t kMaxWaitingRequests = 8192;

// Called at most once, on any thread, perhaps before the request's own call returns.
template <typename T>
using Reply = absl::AnyInvocable<void(Result<T>)>;

// One kind of object storage. The operations and their contracts are Store's. OpenStore adds what
// all kinds share.
class Backend {
 public:
  virtual ~Backend() = default;

  virtual void Create(std::string name, Bytes bytes, Lane lane, Reply<Unit> reply) = 0;
  virtual void Get(std::string name, GetOptions options, Reply<Bytes> reply) = 0;
  virtual void List(std::string prefix, std::string after, Lane lane,
                    Reply<std::vector<ObjectInfo>> reply) = 0;
  virtual void Delete(std::vector<std::string> names, Reply<Unit> reply) = 0;
};

}  // namespace varve
