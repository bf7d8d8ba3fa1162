#include "cache/pieces/flights.h"

#include <absl/cleanup/cleanup.h>

namespace varve {

Flights::Flights() {
  for (auto& shard : shards_) shard = std::make_shared<Shard>();
}

Task<Result<Bytes>> Flights::Join(PieceKey key, Task<Result<Bytes>> fetch) {
  const std::shared_ptr<Shard> shard = shards_[key.Place(kShards)];
  while (const auto flight = shard->Board(key)) {
    if (Outcome outcome = co_await *flight) co_return *std::move(outcome);
  }
  Outcome outcome;
  const absl::Cleanup land = [&] { shard->Land(key, outcome); };
  co_return outcome.emplace(co_await fetch);
}

std::optional<Future<Flights::Outcome>> Flights::Shard::Board(const PieceKey& key) {
  const std::lock_guard lock(mutex);
  const auto [flight, first] = waiters.try_emplace(key);
  if (first) return std::nullopt;
  return flight->second.emplace_back().future();
}

void Flights::Shard::Land(const PieceKey& key, const Outcome& outcome) {
  std::unique_lock lock(mutex);
  const auto flight = waiters.extract(key);
  lock.unlock();
  for (const Promise<Outcome>& waiter : flight.mapped()) waiter.Set(outcome);
}

}  // namespace varve
