// While `varve clone` reads a store, a small object there stops its collection (G5). No answer
// rests on it: a clone whose hold has lapsed finds an object missing, and fails.
#pragma once

#include <span>
#include <string>

#include "base/task.h"
#include "store/store.h"

namespace varve {

// A hold that has not been renewed for this long, by the store's clock, has lapsed.
inline constexpr Duration kHoldLifetime = 30s;

// Keeps itself renewed for as long as it lives.
class CloneHold {
 public:
  explicit CloneHold(Store& store) : store_(store) {}

  // From then on nothing is deleted that the newest root needs, or the log after it. Call it once.
  Task<Status> Take();
  // If it fails, the hold soon lapses.
  Task<> Release();

 private:
  std::string NameOf(int64_t serial) const;
  Task<Status> WriteNext();
  Task<> Renew();

  Store& store_;
  const uint64_t nonce_ = Executor::Current().Random();
  int64_t first_ = 1;  // The oldest that may still be there.
  int64_t last_ = 0;
  TaskScope renewal_;
};

// Fails with kNotYet while a clone holds the store, and deletes the holds that have lapsed.
// `manifests` is a listing of that folder, from after the root was written that allows a
// collection.
Task<Status> CheckNoCloneHolds(Store& store, std::span<const ObjectInfo> manifests);

}  // namespace varve
