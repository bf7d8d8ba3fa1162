#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "cache/pieces/piece_key.h"

namespace varve {

// Units on their way to the disk, a few at a time, in the order first asked for. A fill goes on if
// its readers give up: otherwise a store too busy to answer in time would be asked for the same
// units for ever, and stay too busy. Any executor may call, and may be left to run the fills.
class FillQueue {
 public:
  using Filler = std::function<Task<Result<Bytes>>(Piece unit)>;

  FillQueue(size_t at_once, Filler filler) : at_once_(at_once), filler_(std::move(filler)) {}

  // Gives the unit's bytes, starting a fill if need be. Gives nothing if that fill would make
  // size() exceed `limit`.
  std::optional<Future<Result<Bytes>>> Join(const Piece& unit, size_t limit);
  // Units that are being filled, or wait to be.
  size_t size() const;

 private:
  using Waiters = std::vector<Promise<Result<Bytes>>>;

  Task<> Work(Piece unit);

  const size_t at_once_;
  const Filler filler_;
  mutable std::mutex mutex_;
  absl::flat_hash_map<PieceKey, Waiters, PieceKey::Hash> fills_;
  std::deque<Piece> waiting_;
};

}  // namespace varve
