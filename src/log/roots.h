#pragma once

#include <string>
#include <vector>

#include "base/task.h"
#include "layers/manifest.h"
#include "store/store.h"

namespace varve {

// Where a node starts reading. Roots are numbered from 1 with no gaps and are never deleted (L4).
// A store that loses old ones has gaps, which must not hide the newest.
struct Root {
  int64_t number = 0;
  CheckpointRef checkpoint;
  // The checkpoint's cut. Replay starts at the next slot.
  Slot cut_slot;
  // The slot that committed the checkpoint, or a later confirmed one.
  Slot confirmed;
  // The highest slot that may have been deleted. It never falls, and is at most `cut_slot`.
  Slot floor;
};

std::string RootName(int64_t number);

// The numbers of the store's roots above `after`, in order. A directory store reads every root's
// name for this, and a cluster writes a million in a year.
Task<Result<std::vector<int64_t>>> ListRoots(Store& store, int64_t after = 0);

// Fails with kNotFound, kUnavailable or kCorrupt.
Task<Result<Root>> LoadRoot(Store& store, ClusterId cluster, int64_t number);

// Finds and writes roots, for one thread.
class Roots {
 public:
  // The search starts from `known`, if given.
  Roots(Store& store, ClusterId cluster, Root known = {})
      : store_(store), cluster_(cluster), known_(known) {}

  // A root at least as new as any that existed when the call began. If the store has lost roots, it
  // may be an older one whose checkpoint and log have not been collected. Fails with kNotFound if
  // there is none.
  Task<Result<Root>> Newest();

  // The newest root that comes before a missing one, or root 0. It takes one get if nothing has
  // changed. Decide nothing on it that a higher floor would forbid.
  Task<Result<Root>> Advance();

  // Makes `root` the newest, numbering it and raising its floor as needed, unless a root already
  // names that checkpoint or a later one. Returns the root that stands.
  Task<Result<Root>> Publish(Root root);

 private:
  void Remember(const Root& root);

  Store& store_;
  ClusterId cluster_;
  Root known_;
};

}  // namespace varve
