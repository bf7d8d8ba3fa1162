#include "server/commands/read_ahead.h"

#include <algorithm>
#include <utility>

namespace varve::resp {

size_t ReadAhead::bytes() const {
  size_t bytes = 0;
  for (const Waiting& read : reads_) bytes += sizeof(read) + read.key.size();
  return bytes;
}

bool ReadAhead::TryAdd(const PointRead& read) {
  if (read.when != When::At(read.when.ts) || reads_.size() == Search::kGroupSize) return false;
  reads_.push_back({read.when.ts, read.tell, std::string(read.key)});
  return true;
}

void ReadAhead::Warm(Session& session) {
  for (Waiting& read : reads_) {
    if (!std::exchange(read.warmed, true)) fetches_.Spawn(session.Warm(read.ts, read.key));
  }
}

void ReadAhead::Feed(ReadQueue& queue) {
  const auto taken = [&](const Waiting& read) {
    return queue.TryAdd({.when = When::At(read.ts), .key = read.key, .tell = read.tell});
  };
  reads_.erase(reads_.begin(), std::ranges::find_if_not(reads_, taken));
}

}  // namespace varve::resp
