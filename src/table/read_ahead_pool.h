#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <string_view>

#include "base/types.h"

namespace varve {

class ReadAhead;

// The memory that a node's scans share for reading ahead, and where each leaves what it has read
// for its next page. A scan that finds no room, or nothing left for it, is only slower. Any thread
// may call.
class ReadAheadPool {
 public:
  // Bytes of the pool, which go back when the last copy is dropped.
  using Room = std::shared_ptr<const void>;

  // The pool's size is an eighth of the memory cache's.
  explicit ReadAheadPool(size_t cache_bytes);
  ~ReadAheadPool();

  // Null if there is no room, even without the scans that seem to have been abandoned.
  Room Take(size_t bytes);

  // Keeps `scan` for its next page. After `safe_until`, it gives way to others.
  void Park(std::unique_ptr<ReadAhead> scan, Instant safe_until);
  // Null if no scan was parked there, or it has been dropped.
  std::unique_ptr<ReadAhead> Resume(std::string_view key, bool reverse);

  size_t used_bytes() const { return *used_bytes_; }

 private:
  struct Parked {
    Instant safe_until;
    std::unique_ptr<ReadAhead> scan;
  };

  const size_t capacity_bytes_;
  const std::shared_ptr<std::atomic<size_t>> used_bytes_ = std::make_shared<std::atomic<size_t>>();
  std::mutex mutex_;
  std::list<Parked> parked_;  // Oldest first.
};

}  // namespace varve
