#include "base/read_budget.h"

#include <algorithm>
#include <tuple>

#include <absl/cleanup/cleanup.h>

#include "base/counter.h"
#include "base/hooks.h"
#include "base/limits.h"

namespace varve {
namespace {

constexpr size_t kMostModestBytes = 1 * kMiB;

Counter read_waits("read_waits", "Times that a read had to wait for memory, and start again");

}  // namespace

ReadBudget::ReadBudget(const MemoryBudget& buffers)
    : buffers_(buffers),
      modest_{.capacity = buffers.spare() / 4},
      large_{.capacity = buffers.spare() - modest_.capacity},
      most_modest_bytes_(std::min(kMostModestBytes, modest_.capacity)) {}

size_t ReadBudget::held() const {
  const std::lock_guard lock(mutex_);
  return modest_.held() + large_.held();
}

size_t ReadBudget::waiting() const {
  const std::lock_guard lock(mutex_);
  return modest_.waiters.size() + large_.waiters.size();
}

size_t ReadBudget::Padded(size_t bytes, size_t extra) const {
  return std::min(bytes + extra,
                  bytes <= most_modest_bytes_ ? most_modest_bytes_ : large_.capacity);
}

bool ReadBudget::Line::WaitsForClients(const Waiter& waiter) const {
  return RepliesAgainst(&waiter != waiters.front()) + waiter.least > capacity;
}

void ReadBudget::Line::Admit() {
  for (auto place = waiters.begin(); place != waiters.end();) {
    Waiter& waiter = **place;
    if (WaitsForClients(waiter)) {
      ++place;
      continue;
    }
    const bool passing = place != waiters.begin();
    const size_t room = capacity - RepliesAgainst(passing);
    const size_t bytes = std::min(waiter.bytes, room);
    if (running + bytes > room) return;
    running += bytes;
    waiter.bytes = bytes;
    waiter.admitted = true;
    waiter.passed = passing;
    waiter.wake.Set({});
    place = waiters.erase(place);
  }
}

// A read that has had its turn may grow past those that wait, since it will end.
Status ReadBudget::Reservation::Grow() {
  const std::lock_guard lock(budget_.mutex_);
  Line& line = budget_.LineFor(used_);
  const bool is_running = tally_ == &line.running;
  const bool passed = is_running && passed_;
  const size_t others = line.running - (is_running ? held_ : 0) + line.RepliesAgainst(passed);
  const size_t bytes = std::max(used_, budget_.WithSlack(used_));
  if (ahead_ != nullptr &&
      (*ahead_ > kMostAheadBytes || !line.waiters.empty() || others + bytes > line.capacity / 2)) {
    return budget_.buffers_.Refusal();
  }
  const bool has_turn = is_running || line.waiters.empty();
  if (!has_turn || (others > 0 && others + bytes > line.capacity)) {
    // One that grows by degrees asks for four times as much, so that it seldom starts again.
    wanted_ = budget_.Padded(used_, 3 * held_);
    return budget_.buffers_.Refusal();
  }
  const size_t reply_bytes = (used_ + shared_) / kCopies;
  if (bytes > line.capacity && reply_bytes > budget_.buffers_.room()) {
    wanted_ = 0;
    return budget_.buffers_.Refusal();
  }
  if (!is_running) GiveBack();
  Hold(line, line.running, bytes);
  passed_ = passed;
  return kOk;
}

void ReadBudget::Reservation::Swap(Reservation& other) {
  INVARIANT(ahead_ == nullptr && other.ahead_ == nullptr, "reads that run ahead share a count");
  const auto state = [](Reservation& of) {
    return std::tie(of.line_, of.tally_, of.held_, of.used_, of.shared_, of.wanted_, of.passed_,
                    of.waits_end_);
  };
  auto theirs = state(other);
  state(*this).swap(theirs);
}

void ReadBudget::Reservation::Keep(size_t reply_bytes) {
  const std::lock_guard lock(budget_.mutex_);
  if (reply_bytes == 0) return GiveBack();
  Hold(*line_, passed_ ? line_->passers_replies : line_->replies, reply_bytes);
  line_->Admit();
}

void ReadBudget::Reservation::Hold(Line& line, size_t& tally, size_t bytes) {
  if (tally_ != nullptr) *tally_ -= held_;
  tally += bytes;
  line_ = &line;
  tally_ = &tally;
  held_ = bytes;
}

void ReadBudget::Reservation::GiveBack() {
  if (held_ == 0) return;
  *std::exchange(tally_, nullptr) -= std::exchange(held_, 0);
  std::exchange(line_, nullptr)->Admit();
}

Task<Status> ReadBudget::Reservation::Wait(Instant deadline) {
  REACHED("read.waited_for_room");
  read_waits.Add();
  Waiter waiter{.least = std::min(wanted_, budget_.WithSlack(used_)), .bytes = wanted_};
  wanted_ = 0;
  Line& line = budget_.LineFor(waiter.bytes);
  std::unique_lock lock(budget_.mutex_);
  // One that outgrew its room in its turn does not go to the back.
  const bool had_turn = tally_ == &line.running && !passed_;
  const auto place =
      line.waiters.insert(had_turn ? line.waiters.begin() : line.waiters.end(), &waiter);
  GiveBack();
  line.Admit();
  const absl::Cleanup leave = [&] {
    if (!lock.owns_lock()) lock.lock();
    if (waiter.admitted) {
      line_ = &line;
      tally_ = &line.running;
      held_ = waiter.bytes;
      passed_ = waiter.passed;
    } else {
      line.waiters.erase(place);
      line.Admit();
    }
  };

  waits_end_ = std::min(waits_end_, Now() + kTransferTimeout);
  if (!waiter.admitted) {
    Future<Done> woken = waiter.wake.future();
    lock.unlock();
    co_await std::move(woken).OrAt(std::min(deadline, waits_end_), {});
    lock.lock();
  }
  if (!waiter.admitted) co_return budget_.buffers_.Refusal();
  co_return kOk;
}

}  // namespace varve
