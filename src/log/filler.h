#pragma once

#include <vector>

#include "base/executor.h"
#include "base/task.h"
#include "store/store.h"

namespace varve {

// Objects that only hold room in the store. Nobody reads them, so any node may delete any of them.
class Filler {
 public:
  explicit Filler(Store& store) : store_(store) {}

  // As far as this node knows.
  uint64_t bytes() const { return bytes_; }

  // Learns what the store holds.
  Task<Status> List();
  // Creates one object, whose bytes are drawn on `background`.
  Task<Status> Add(uint64_t bytes, Lane lane, Executor& background);
  // Deletes at least one object, and `bytes` if there are so many.
  Task<> Release(uint64_t bytes);
  // Deletes what it can without going under `bytes`.
  Task<> ShrinkTo(uint64_t bytes);

 private:
  std::string Take(size_t index);

  Store& store_;
  std::vector<ObjectInfo> objects_;  // The largest last.
  uint64_t bytes_ = 0;
};

}  // namespace varve
