#pragma once

#include <string>

#include "base/task.h"
#include "layers/manifest.h"
#include "store/store.h"

namespace varve {

// Where a node starts reading. Roots are numbered from 1 with no gaps and are never deleted, so the
// absence of the next one proves that a root is the newest (L4).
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

// Finds and writes roots, for one thread.
class Roots {
 public:
  // The search starts from `known`, if given.
  Roots(Store& store, ClusterId cluster, Root known = {})
      : store_(store), cluster_(cluster), known_(known) {}

  // A root at least as new as any that existed when the call began. Fails with kNotFound if there
  // is none.
  Task<Result<Root>> Newest();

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
