// A compaction can draw a sample whose row was overwritten before it was one, so that no flush
// marked it. Such samples are looked up in the newer runs.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/task.h"
#include "compaction/row_sampler.h"
#include "compaction/tree_edit.h"
#include "table/storage.h"

namespace varve {

// When these runs wrote each of the keys that they have. It only feeds an estimate, so at a failed
// read it gives what it has found.
Task<Overwrites> FindOverwrites(Storage storage, std::vector<Run> runs,
                                std::vector<std::string> keys);

// Fills in `new_sample_keys` and `overwritten`, for a compaction whose tables are stored.
Task<> CheckNewSamples(const Storage& storage, const Tree& base, const SampleKeys& drawn,
                       TreeEdit& edit);

}  // namespace varve
