#pragma once

#include <functional>
#include <string>
#include <vector>

#include "catalog/identity.h"
#include "store/copier.h"
#include "time/read_point.h"

namespace varve {

// Each is called once, and only if all before it has gone well, so that a refusal makes nothing.
// What they give must outlive the clone's task and its workers.
struct CloneTarget {
  std::function<Result<Store*>()> open_store;
  std::function<Result<Copier*>()> open_copier;
  std::string url;  // As for FindSite.
};

struct CloneReport {
  Timestamp ts;
  ClusterId source;
  // The tables and blobs that were linked or copied as they are.
  uint64_t objects = 0;
  uint64_t bytes = 0;
  // Of those that were written anew.
  uint64_t written_bytes = 0;
};

// Makes a new cluster in an empty store, with the state that the one in `source` had at `when`
// (G5). Nothing can start there until it has succeeded, and after a failure it empties the store
// again if it can. It builds tables on `workers`, of which there must be at least one.
Task<Result<CloneReport>> Clone(Store& source, When when, CloneTarget target, Identity identity,
                                std::vector<Executor*> workers);

}  // namespace varve
