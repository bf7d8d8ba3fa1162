#include "heap/page_pool.h"

#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <memory>

#include "base/counter.h"

namespace varve {
namespace {

using Range = PagePool::Range;

Counter untouched_bytes("heap_untouched_bytes",
                        "Bytes that the heap handed out untouched, because its spare fell short");

Range MapAnywhere(size_t size) {
  void* start = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return start == MAP_FAILED ? Range() : Range(static_cast<std::byte*>(start), size);
}

void Unmap(Range range) {
  if (!range.empty()) munmap(range.data(), range.size());
}

// Linux puts each mapping just below the last, so keeping the upper end lets them merge.
Range MapAligned(size_t size) {
  const Range room = MapAnywhere(size + kHugePageBytes);
  if (room.empty()) return {};
  const Range pages = HugePagesIn(room).last(size);
  Unmap({room.data(), pages.data()});
  Unmap({std::to_address(pages.end()), std::to_address(room.end())});
  return pages;
}

// MADV_POPULATE_WRITE would hold the lock on the process's mappings meanwhile.
void Touch(Range range) {
  for (size_t offset = 0; offset < range.size(); offset += getpagesize()) {
    static_cast<volatile std::byte*>(range.data())[offset] = {};
  }
}

}  // namespace

PagePool::PagePool(Options options) : options_(options) {
  // The thread inherits this mask, so that it never takes a signal that is meant for another.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  keeper_ = std::thread([this] { Keep(); });
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

PagePool::~PagePool() {
  std::unique_lock lock(mutex_);
  stopping_ = true;
  wake_.notify_one();
  lock.unlock();
  keeper_.join();
  while (const size_t size = free_.largest_bytes()) Unmap(free_.Take(size));
}

Range PagePool::Take(size_t size, bool zeroed) {
  std::unique_lock lock(mutex_);
  const Range touched = free_.Take(size);
  if (touched.empty()) missed_bytes_ += size;
  unneeded_bytes_ = std::min(unneeded_bytes_, free_.huge_page_bytes());
  const bool runs_low = free_.huge_page_bytes() < WantedSpare();
  lock.unlock();
  if (runs_low) wake_.notify_one();
  if (!touched.empty()) {
    if (zeroed) std::ranges::fill(touched, std::byte{});
    return touched;
  }

  untouched_bytes.Add(size);
  const Range fresh = Map((size + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes);
  if (fresh.empty()) return {};
  wake_.notify_one();  // Only now is the pool's new size known.
  Give(fresh.first(fresh.size() - size));
  return fresh.last(size);
}

void PagePool::Give(Range range) {
  if (range.empty()) return;
  Touch(range.first(1));  // Its entry goes there, and no fault may come under the lock.
  const std::lock_guard lock(mutex_);
  free_.Add(range);
}

size_t PagePool::mapped_bytes() const {
  const std::lock_guard lock(mutex_);
  return mapped_bytes_;
}

size_t PagePool::spare_bytes() const {
  const std::lock_guard lock(mutex_);
  return free_.huge_page_bytes();
}

Range PagePool::Map(size_t size) {
  const Range pages = MapAligned(size);
  if (pages.empty()) return {};
  madvise(pages.data(), size, options_.huge_pages ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  const std::lock_guard lock(mutex_);
  mapped_bytes_ += size;
  return pages;
}

size_t PagePool::WantedSpare() const {
  const size_t used = mapped_bytes_ - std::min(mapped_bytes_, free_.huge_page_bytes());
  return std::clamp(used / 8, kLeastSpareBytes, kMostSpareBytes);
}

void PagePool::Keep() {
  pthread_setname_np(pthread_self(), "pages");
  using Clock = std::chrono::steady_clock;
  std::unique_lock lock(mutex_);
  for (auto review = Clock::now() + options_.patience; !stopping_;) {
    if (missed_bytes_ > 0) {
      Shrink(lock, std::exchange(missed_bytes_, 0));
    } else if (Clock::now() >= review) {
      Shrink(lock, unneeded_bytes_);
      unneeded_bytes_ = free_.huge_page_bytes();
      review = Clock::now() + options_.patience;
    } else if (free_.huge_page_bytes() >= WantedSpare() || (!Grow(lock) && !stopping_)) {
      wake_.wait_until(lock, review);
    }
  }
}

bool PagePool::Grow(std::unique_lock<std::mutex>& lock) {
  lock.unlock();
  const Range page = Map(kHugePageBytes);
  Touch(page);
  Give(page);
  lock.lock();
  return !page.empty();
}

void PagePool::Shrink(std::unique_lock<std::mutex>& lock, size_t bytes) {
  while (free_.huge_page_bytes() > WantedSpare()) {
    // In steps, since any thread that maps memory meanwhile must wait.
    const Range pages = free_.TakeHugePages(
        std::min({bytes, free_.huge_page_bytes() - WantedSpare(), kMostSpareBytes}));
    if (pages.empty()) return;
    bytes -= pages.size();
    mapped_bytes_ -= pages.size();
    lock.unlock();
    Unmap(pages);
    lock.lock();
  }
}

}  // namespace varve
