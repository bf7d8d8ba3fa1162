#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/task.h"
#include "compaction/part.h"
#include "table/storage.h"

namespace varve {

class Rewriter;

// How another thread steers a part while it is written.
struct Steering {
  std::atomic<bool> cancelled = false;
  std::atomic<double> bytes_per_second = 0;
};

// What a part has from a job that runs on the same node.
struct LocalTerms {
  std::vector<BlobInfo> draining;
  bool retry = false;  // As in Job.
};

// Its tables are durable once the rewriter has finished.
Task<Result<std::vector<TableInfo>>> WritePart(Rewriter& rewriter, const Part& part);

// The same with a rewriter of its own, on any executor.
Task<Result<WrittenPart>> FillOrder(Storage storage, PartOrder order,
                                    std::shared_ptr<const Steering> steering, LocalTerms terms);

// Fails with kCorrupt unless a sound leader could have sent it, or with CheckFormat's error.
Status CheckOrder(const PartOrder& order);
// Succeeds only if what another node says that it wrote fits the order, and is in this node's
// store (C4).
Task<Status> CheckWritten(const Storage& storage, const PartOrder& order,
                          const WrittenPart& written);

}  // namespace varve
