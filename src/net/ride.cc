#include "net/ride.h"

#include <algorithm>

#include "base/counter.h"

namespace varve {
namespace {

// The rider earns one part in this many of the time that passes.
constexpr int kShareDivisor = 4;

Counter rides("protocol_rides", "Times that the protocol has moved onto the serving thread");

}  // namespace

Ride::Ride(EventLoop& rider, EventLoop& carrier, Limits limits)
    : rider_(rider), carrier_(carrier), limits_(limits) {
  rider.ride_taken_ = carrier.ride_given_ = this;
}

void Ride::TakeIfAllowed() {
  if (!allowed_ || rider_.Now() < next_ride_) return;
  rides.Add();
  std::unique_lock lock(mutex_);
  riding_ = true;
  left_at_ = earned_at_ = rider_.Now();
  carrier_.Control(EPOLL_CTL_ADD, rider_.poller_, EPOLLIN, this);
  carrier_.Post([] {});  // It may be asleep, and knows nothing of the rider's timers.
  while (!ended_.wait_for(lock, limits_.watch_interval, [this] { return !riding_; })) {
    const Instant now = rider_.Now();
    if (now - limits_.longest_wait > left_at_) End(now + limits_.rest);
  }
}

bool Ride::PrepareToSleep() {
  if (!riding_) return true;
  const std::lock_guard lock(mutex_);
  if (!riding_) return true;
  if (!rider_.PrepareToSleep()) return false;
  left_at_ = Instant::max();
  return true;
}

void Ride::NoteAwake() {
  if (!riding_) return;
  const std::lock_guard lock(mutex_);
  if (!riding_ || left_at_ != Instant::max()) return;
  rider_.NoteAwake();
  left_at_ = rider_.Now();
}

void Ride::Carry(bool ready) {
  if (!riding_) return;
  const std::lock_guard lock(mutex_);
  if (!riding_) return;
  const Instant began = rider_.Now();
  if (began - limits_.longest_wait > left_at_) return End(began + limits_.rest);
  if (left_at_ == Instant::max()) rider_.NoteAwake();

  const Executor::Enter enter(rider_);
  if (ready) rider_.Serve(rider_.Wait(/*sleep=*/false));
  // With one slice of a long job in each turn, it would starve behind a carrier whose turns are
  // long.
  rider_.FinishTurn(began + (began - std::min(left_at_, began)) / kShareDivisor);

  left_at_ = rider_.Now();
  earned_at_ = std::max(earned_at_, began) + kShareDivisor * (left_at_ - began);
  if (!allowed_ || rider_.finished_) {
    End(left_at_);
  } else if ((earned_at_ - left_at_) / kShareDivisor > limits_.longest_burst) {
    End(left_at_ + limits_.rest);
  }
}

void Ride::End(Instant next_ride) {
  carrier_.Control(EPOLL_CTL_DEL, rider_.poller_, 0, nullptr);
  riding_ = false;
  next_ride_ = next_ride;
  ended_.notify_one();
}

}  // namespace varve
