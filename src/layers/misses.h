#pragma once

#include <cstdint>
#include <mutex>
#include <optional>

#include "base/future.h"
#include "base/types.h"

namespace varve {

// How readers tell their node that the store lacks an object of its checkpoint, so that it finds a
// newer checkpoint at once (V6). Any thread may call.
class Misses {
 public:
  struct Miss {
    uint64_t number = 0;  // From 1.
    CheckpointId checkpoint;
  };

  Miss Report(CheckpointId checkpoint);
  // For one waiter. Ready once there is a miss after the numbered one, with the highest number and
  // the newest checkpoint of all.
  Future<Miss> After(uint64_t number);

 private:
  std::mutex mutex_;
  Miss newest_;
  std::optional<Promise<Miss>> waiter_;
};

}  // namespace varve
