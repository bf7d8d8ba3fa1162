#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "base/future.h"
#include "base/task.h"
#include "cache/pieces/piece_key.h"

namespace varve {

// Joins identical fetches. The first task to ask runs the fetch and the others wait for its result.
// If it is cancelled, one of them starts again, so a fetch never outlives all who want it. Any
// executor may call.
class Flights {
 public:
  Flights();

  Task<Result<Bytes>> Join(PieceKey key, Task<Result<Bytes>> fetch);

 private:
  static constexpr size_t kShards = 16;

  // Empty if the fetch was cancelled.
  using Outcome = std::optional<Result<Bytes>>;

  struct alignas(64) Shard {
    // What to wait for, or nothing if the caller must fetch and then call Land.
    std::optional<Future<Outcome>> Board(const PieceKey& key);
    void Land(const PieceKey& key, const Outcome& outcome);

    std::mutex mutex;
    absl::flat_hash_map<PieceKey, std::vector<Promise<Outcome>>, PieceKey::Hash> waiters;
  };

  // Shared with the tasks, which a dying process may destroy after the cache.
  std::array<std::shared_ptr<Shard>, kShards> shards_;
};

}  // namespace varve
