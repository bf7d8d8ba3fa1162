#include "table/pending_read.h"

#include <algorithm>

namespace varve {
namespace {

// A lead settles where a read takes this long. It is several round trips to a distant store.
constexpr Duration kSlowRead = 150ms;

Task<> RunUntil(Future<Done> over, Task<> task) {
  TaskScope scope;
  scope.Spawn(std::move(task));
  co_await over;
}

}  // namespace

PendingRead::PendingRead(const Piece& piece, Task<Result<Bytes>> read)
    : PendingRead(piece, std::move(read), {}) {}

PendingRead::PendingRead(const Piece& piece, Task<Result<Bytes>> read,
                         const Promise<Outcome>& promise)
    : piece_(piece), future_(promise.future()) {
  Executor::Current().tasks().Spawn(
      RunUntil(over_.future(), Deliver(std::move(read), promise, over_)));
}

Task<> PendingRead::Deliver(Task<Result<Bytes>> read, Promise<Outcome> promise,
                            Promise<Done> over) {
  const Instant began = Now();
  Result<Bytes> bytes = co_await read;
  promise.Set({std::move(bytes), Elapsed(began, Now())});
  over.Set({});
}

Task<Result<Bytes>> PendingRead::Wait() {
  if (!outcome_) outcome_.emplace(co_await future_);
  co_return outcome_->bytes;
}

uint64_t LeadAfterWait(uint64_t lead_bytes, Duration took, uint64_t least, uint64_t most) {
  const double factor = std::clamp(1.0 * kSlowRead / std::max<Duration>(took, 1us), 0.5, 4.0);
  const auto scaled =
      static_cast<uint64_t>(factor * static_cast<double>(std::max(lead_bytes, least)));
  return std::min(std::max(scaled, least), most);
}

}  // namespace varve
