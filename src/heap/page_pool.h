#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "heap/free_ranges.h"

namespace varve {

// Hands out memory that has already been touched. The first touch of a huge page can take 10 ms on
// a virtual machine, so a thread of the pool's own does that ahead of demand. It keeps an eighth of
// the pool's size spare, within fixed limits, and gives the system what has long gone unused.
//
// Any thread may call, and no call allocates. Sizes are whole numbers of small pages.
class PagePool {
 public:
  using Range = FreeRanges::Range;

  static constexpr size_t kLeastSpareBytes = 4 * kMiB;
  static constexpr size_t kMostSpareBytes = 32 * kMiB;

  struct Options {
    bool huge_pages = true;
    // Unused memory stays for between one and two of these. That is long enough for pruned ingest
    // to hold the next generation.
    Duration patience = 30s;
  };

  explicit PagePool(Options options);
  // Memory that has not been given back stays mapped.
  ~PagePool();

  // Untouched only if the spare memory cannot hold it, and empty if the system has none.
  Range Take(size_t size, bool zeroed);
  // Takes back any part of what was handed out.
  void Give(Range range);

  // Memory that is in use or spare.
  size_t mapped_bytes() const;
  // The part of that which is in wholly unused huge pages.
  size_t spare_bytes() const;

 private:
  Range Map(size_t size);
  size_t WantedSpare() const;

  void Keep();
  // These release `lock` for the slow part. Grow is false if the system has no memory.
  bool Grow(std::unique_lock<std::mutex>& lock);
  void Shrink(std::unique_lock<std::mutex>& lock, size_t bytes);

  const Options options_;
  mutable std::mutex mutex_;
  std::condition_variable wake_;
  FreeRanges free_;
  size_t mapped_bytes_ = 0;
  // The least that has been spare in this period of patience.
  size_t unneeded_bytes_ = 0;
  // Mapped lately although memory was spare, in pieces that were too small.
  size_t missed_bytes_ = 0;
  bool stopping_ = false;
  std::thread keeper_;
};

}  // namespace varve
