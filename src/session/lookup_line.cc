#include "session/lookup_line.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>

namespace varve {
namespace {

Task<Status> Charge(ReadBudget::Reservation& room, size_t bytes) { co_return room.Charge(bytes); }

}  // namespace

template <typename Work>
std::invoke_result_t<Work> LookupLine::Run(size_t bytes, Work work) {
  Room room;
  if (!waiting_.empty() || !TryToStart(room, bytes)) {
    CO_RETURN_IF_ERROR(co_await AwaitTurn(room, bytes));
  }
  ++running_;
  const absl::Cleanup leave = [this] {
    --running_;
    WakeFirst();
  };
  co_return co_await work();
}

Task<Result<Evidence>> LookupLine::LookUp(const Commit& commit) {
  return Run(LookupBytes(commit), [this, &commit] { return Gather(gateway_.TakeView(), commit); });
}

Task<Status> LookupLine::RunInRoom(size_t bytes, std::function<Task<Status>()> work) {
  return Run(bytes, std::move(work));
}

bool LookupLine::TryToStart(Room& room, size_t bytes) {
  running_ == 0 ? room.emplace(budget_) : room.emplace(budget_, ahead_bytes_);
  if (!room->Charge(bytes).ok()) room.reset();
  return room.has_value();
}

Task<Status> LookupLine::AwaitTurn(Room& room, size_t bytes) {
  const auto place = waiting_.emplace(waiting_.end());
  const absl::Cleanup leave = [this, place] {
    waiting_.erase(place);
    WakeFirst();
  };
  while (place != waiting_.begin() || running_ > 0) {
    if (place == waiting_.begin() && TryToStart(room, bytes)) co_return kOk;
    *place = {};
    co_await place->future();
  }
  ReadBudget::Reservation& first = room.emplace(budget_);
  co_return co_await first.Run([&] { return Charge(first, bytes); });
}

void LookupLine::WakeFirst() const {
  if (!waiting_.empty()) waiting_.front().Set({});
}

}  // namespace varve
