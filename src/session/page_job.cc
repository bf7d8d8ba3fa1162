#include "session/page_job.h"

#include "base/hooks.h"

namespace varve {
namespace {

constexpr size_t kLeastRows = 256;

}  // namespace

struct PageJob::Shared {
  Shared(Snapshot original, RangeQuery asked, ReadBudget& budget)
      : room(budget), snapshot(std::move(original)), query(std::move(asked)) {
    snapshot.ChargeTo(room);
  }

  ReadBudget::Reservation room;
  Snapshot snapshot;
  const RangeQuery query;
  Promise<Result<Page>> page;
};

// A later page starts just past the last key of the one before.
bool PageJob::Suits(const RangeQuery& query) {
  const std::optional<Bound>& from = query.reverse ? query.range.upper : query.range.lower;
  return query.filter || (query.limit >= kLeastRows && from && !from->inclusive);
}

PageJob::PageJob(const Snapshot& snapshot, const RangeQuery& query, ReadBudget& budget)
    : shared_(std::make_shared<Shared>(snapshot, query, budget)) {}

PageJob::~PageJob() { dropped_.Set({}); }

Task<Result<Page>> PageJob::Run(Executor& executor, ReadBudget::Reservation& room) {
  REACHED("scan.page_on_another_thread");
  shared_->room.Swap(room);
  Future<Result<Page>> reading = shared_->page.future();
  executor.Post([shared = shared_, dropped = dropped_]() mutable {
    Executor::Current().tasks().Spawn(Work(std::move(shared), dropped.future()));
  });
  Result<Page> page = co_await std::move(reading);
  shared_->room.Swap(room);
  co_return page;
}

uint64_t PageJob::transfer_bytes() const { return shared_->snapshot.transfer_bytes(); }

Task<> PageJob::Work(std::shared_ptr<Shared> shared, Future<Done> dropped) {
  TaskScope scope;
  scope.Spawn(internal::Forward(shared->snapshot.Range(shared->query), shared->page));
  co_await dropped;
}

}  // namespace varve
