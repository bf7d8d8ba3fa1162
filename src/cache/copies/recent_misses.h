#pragma once

#include <algorithm>
#include <atomic>
#include <vector>

#include "cache/pieces/piece_key.h"

namespace varve {

// Remembers about an eighth as many missed units as a disk holds. Any thread may call.
class RecentMisses {
 public:
  explicit RecentMisses(uint64_t units_on_disk)
      : hashes_(std::min<uint64_t>(units_on_disk / 8 + 1, kMost)) {}

  // Notes a miss, and says whether the unit missed a short while ago too.
  bool Repeats(const Piece& unit) {
    const PieceKey key(unit);
    return hashes_[key.Place(hashes_.size())].exchange(key.hash) == key.hash;
  }

 private:
  static constexpr uint64_t kMost = 1 << 17;

  std::vector<std::atomic<uint64_t>> hashes_;
};

}  // namespace varve
