#pragma once

#include <memory>

#include "cache/pieces/unit_store.h"
#include "flow/copy_tuning.h"

namespace varve {

// Makes a slow or hung disk a miss. A read that is late gives nothing. Until the disk has caught up
// and had a rest, later reads get only what is in the page cache. While reads or writes are late it
// takes no units and has no budget, so nothing waits to fill it. Call Read and Add on an executor.
std::unique_ptr<UnitStore> GuardAgainstHangs(std::shared_ptr<UnitStore> disk,
                                             const CopyTuning& tuning = {});

}  // namespace varve
