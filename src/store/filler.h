#pragma once

#include <vector>

#include "base/executor.h"
#include "base/task.h"
#include "store/store.h"

namespace varve {

// If the log takes all other room, these crumbs let a candidate win an epoch and write the roots
// that free it. There are enough for two tries, on a store that needs no latches.
inline constexpr size_t kLastCrumbs = 12;

// Objects that only hold room in the store. Nobody reads them, so any node may delete any of them.
// Pieces hold bytes. Crumbs, of one byte, each hold what a small record takes: a block and an
// inode.
class Filler {
 public:
  explicit Filler(Store& store) : store_(store) {}

  // As far as this node knows.
  uint64_t bytes() const { return bytes_; }
  size_t crumbs() const { return crumbs_.size(); }

  // As kLastCrumbs, for this store.
  size_t last_crumbs() const;

  // Learns what the store holds.
  Task<Status> List();
  // Creates one piece, whose bytes are drawn on `background`.
  Task<Status> Add(uint64_t bytes, Lane lane, Executor& background);
  Task<Status> AddCrumbs(size_t count);
  // Deletes at least one piece, and `bytes` if there are so many.
  Task<> Release(uint64_t bytes);
  // Deletes up to `count` crumbs, but not the last `spared`.
  Task<> ReleaseCrumbs(size_t count, size_t spared);
  // Deletes what it can without going under `bytes`.
  Task<> ShrinkTo(uint64_t bytes);

 private:
  std::string Take(size_t index);

  Store& store_;
  std::vector<ObjectInfo> objects_;  // The pieces, the largest last.
  std::vector<std::string> crumbs_;
  uint64_t bytes_ = 0;
};

}  // namespace varve
