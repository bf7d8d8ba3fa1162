#include "layers/misses.h"

#include <algorithm>
#include <utility>

namespace varve {

Misses::Miss Misses::Report(CheckpointId checkpoint) {
  const std::lock_guard lock(mutex_);
  newest_ = {newest_.number + 1, std::max(newest_.checkpoint, checkpoint)};
  if (const auto waiter = std::exchange(waiter_, std::nullopt)) waiter->Set(newest_);
  return {newest_.number, checkpoint};
}

Future<Misses::Miss> Misses::After(uint64_t number) {
  const std::lock_guard lock(mutex_);
  return newest_.number > number ? Future<Miss>::Ready(newest_) : waiter_.emplace().future();
}

}  // namespace varve
