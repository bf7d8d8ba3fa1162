#pragma once

#include <memory>

#include "base/async.h"
#include "base/read_budget.h"
#include "layers/snapshot.h"

namespace varve {

// Reads one page of a long scan on another thread, so that the point reads of its serving thread
// do not wait for it. It owns all that the other thread uses, and dropping it cancels the work.
class PageJob {
 public:
  // Whether the page is long enough, and likely enough to be full, to be worth two wake-ups. One
  // with a filter may examine many rows whatever its limit.
  static bool Suits(const RangeQuery& query);

  PageJob(const Snapshot& snapshot, const RangeQuery& query, ReadBudget& budget);
  ~PageJob();

  // As Snapshot::Range. It borrows what `room` holds, and gives that back with its own charges.
  Task<Result<Page>> Run(Executor& executor, ReadBudget::Reservation& room);
  uint64_t transfer_bytes() const;

 private:
  struct Shared;

  static Task<> Work(std::shared_ptr<Shared> shared, Future<Done> dropped);

  const std::shared_ptr<Shared> shared_;
  Promise<Done> dropped_;
};

}  // namespace varve
