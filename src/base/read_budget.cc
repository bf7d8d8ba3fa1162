#include "base/read_budget.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "base/counter.h"
#include "base/limits.h"

// jemalloc's. It is null in tests and under sanitizers, which have other allocators.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" [[gnu::weak]] int mallctl(const char*, void*, size_t*, void*, size_t);

namespace varve {
namespace {

constexpr size_t kMostModestBytes = 1 * kMiB;
constexpr size_t kLeastPurgedBytes = 160 * kMiB;  // More than a GET of the largest value needs.

Counter read_waits("read_waits", "Times that a read had to wait for memory, and start again");

// Each of the allocator's arenas keeps what is freed for a while. Huge reads on one thread after
// another would leave that much in every arena. Number 4096 stands for all of them.
void PurgeAllocator() {
  if (mallctl != nullptr) mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);
}

}  // namespace

ReadBudget::ReadBudget(const MemoryBudget& buffers)
    : buffers_(buffers),
      modest_{.capacity = buffers.spare() / 4},
      large_{.capacity = buffers.spare() - modest_.capacity},
      most_modest_bytes_(std::min(kMostModestBytes, modest_.capacity)) {}

size_t ReadBudget::held() const {
  const std::lock_guard lock(mutex_);
  return modest_.held + large_.held;
}

size_t ReadBudget::waiting() const {
  const std::lock_guard lock(mutex_);
  return modest_.waiters.size() + large_.waiters.size();
}

size_t ReadBudget::Padded(size_t bytes, size_t extra) const {
  return std::min(bytes + extra,
                  bytes <= most_modest_bytes_ ? most_modest_bytes_ : large_.capacity);
}

void ReadBudget::Line::Admit() {
  for (; !waiters.empty() && held + waiters.front()->bytes <= capacity; waiters.pop_front()) {
    held += waiters.front()->bytes;
    ++admissions;
    waiters.front()->admitted = true;
    waiters.front()->wake.Set({});
  }
}

// A read that has had its turn may grow past those that wait, since it will end.
Status ReadBudget::Reservation::Grow() {
  const std::lock_guard lock(budget_.mutex_);
  Line& line = budget_.LineFor(used_);
  const size_t others = line.held - (line_ == &line ? held_ : 0);
  // Some slack spares the next rows the lock.
  const size_t bytes = std::max(used_, budget_.Padded(used_, used_ / 8));
  const bool has_turn = line_ == &line || line.waiters.empty();
  if (!has_turn || (others > 0 && others + bytes > line.capacity)) {
    // One that grows by degrees asks for four times as much, so that it seldom starts again.
    wanted_ = budget_.Padded(used_, 3 * held_);
    return budget_.buffers_.Refusal();
  }
  if (bytes > line.capacity && used_ / kCopies > budget_.buffers_.room()) {
    wanted_ = 0;
    return budget_.buffers_.Refusal();
  }
  if (line_ != &line) GiveBack(held_);
  line.held = others + bytes;
  line_ = &line;
  held_ = bytes;
  huge_ |= bytes > kLeastPurgedBytes;
  return kOk;
}

void ReadBudget::Reservation::Shrink(size_t kept) {
  if (kept == 0 && std::exchange(huge_, false)) PurgeAllocator();
  const std::lock_guard lock(budget_.mutex_);
  GiveBack(held_ - kept);
}

void ReadBudget::Reservation::GiveBack(size_t bytes) {
  if (bytes == 0) return;
  held_ -= bytes;
  line_->held -= bytes;
  line_->Admit();
  if (held_ == 0) line_ = nullptr;
}

Task<Status> ReadBudget::Reservation::Wait(Instant deadline) {
  read_waits.Add();
  Waiter waiter{.bytes = std::exchange(wanted_, 0)};
  Line& line = budget_.LineFor(waiter.bytes);
  std::unique_lock lock(budget_.mutex_);
  // One that outgrew its room does not go to the back.
  const auto place =
      line.waiters.insert(line_ == &line ? line.waiters.begin() : line.waiters.end(), &waiter);
  GiveBack(held_);
  line.Admit();
  const absl::Cleanup leave = [&] {
    if (!lock.owns_lock()) lock.lock();
    if (waiter.admitted) {
      line_ = &line;
      held_ = waiter.bytes;
    } else {
      line.waiters.erase(place);
      line.Admit();
    }
  };

  // Only a client that takes a huge reply very slowly can stop the line.
  for (bool moving = true; !waiter.admitted && moving && Now() < deadline;) {
    const uint64_t admissions = line.admissions;
    waiter.wake = {};
    Future<Done> woken = waiter.wake.future();
    lock.unlock();
    co_await std::move(woken).OrAt(std::min(deadline, Now() + kTransferTimeout), {});
    lock.lock();
    moving = line.admissions != admissions;
  }
  if (!waiter.admitted) co_return budget_.buffers_.Refusal();
  co_return kOk;
}

}  // namespace varve
