// How the leader's jobs keep a tree's entries true to its rows (I2). A flush and a step of a build
// must never run at once, so that each sees all that the other has done.
#pragma once

#include <memory>
#include <vector>

#include "compaction/jobs.h"
#include "layers/view_cell.h"

namespace varve {

// What those jobs need beside a Job.
struct IndexTools {
  Executor& Worker(size_t turn) const {
    return workers.empty() ? Executor::Current() : *workers[turn % workers.size()];
  }

  // Its Views have the cut of the job's base. Unlike the base, one that is held delays the
  // collection of its tables.
  std::shared_ptr<const ViewCell> views;
  // They share the searching and the parsing. With none, the job's own executor does it all.
  std::vector<Executor*> workers;
  // Set once a job has given up waiting for a row that seems lost, so that no other waits.
  std::shared_ptr<std::atomic<bool>> accepts_losses;
};

// As Flush. Wherever a row changes its term, it also ends the old entry and writes the new one.
Task<Result<TreeEdit>> FlushWithEntries(IndexTools tools, Job job,
                                        std::vector<std::shared_ptr<const Generation>> sealed,
                                        Cut cut);

// The oldest index of the checkpoint's cut that is not ready. Null if there is none.
const IndexDefinition* IndexToBuild(const Checkpoint& checkpoint);

// Writes the entries of that index's next keys, as they are at the base's cut.
Task<Result<TreeEdit>> BuildIndexStep(IndexTools tools, Job job);

}  // namespace varve
