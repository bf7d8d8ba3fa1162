#include "cache/copies/fill_queue.h"

namespace varve {

std::optional<Future<Result<Bytes>>> FillQueue::Join(const Piece& unit, size_t limit) {
  std::unique_lock lock(mutex_);
  const bool first = !fills_.contains(PieceKey(unit));
  if (first && fills_.size() >= limit) return std::nullopt;
  Waiters& waiters = fills_[PieceKey(unit)];
  if (waiters.size() == waiters.capacity()) {
    std::erase_if(waiters, [](const auto& waiter) { return waiter.abandoned(); });
    waiters.reserve(2 * waiters.size());
  }
  Future<Result<Bytes>> bytes = waiters.emplace_back().future();
  if (first && fills_.size() > at_once_) {
    waiting_.push_back(unit);
  } else if (first) {
    lock.unlock();
    Executor::Current().tasks().Spawn(Work(unit));
  }
  return bytes;
}

size_t FillQueue::size() const {
  const std::lock_guard lock(mutex_);
  return fills_.size();
}

Task<> FillQueue::Work(Piece unit) {
  for (bool more = true; more;) {
    const Result<Bytes> bytes = co_await filler_(unit);
    std::unique_lock lock(mutex_);
    const Waiters waiters = std::move(fills_.extract(PieceKey(unit)).mapped());
    more = !waiting_.empty();
    if (more) {
      unit = waiting_.front();
      waiting_.pop_front();
    }
    lock.unlock();
    for (const Promise<Result<Bytes>>& waiter : waiters) waiter.Set(bytes);
  }
}

}  // namespace varve
