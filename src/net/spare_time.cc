#include "net/spare_time.h"

#include <sched.h>
#include <sys/resource.h>

#include <ctime>
#include <future>
#include <utility>

#include <absl/time/time.h>

#include "base/counter.h"

namespace varve {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kLeastShareDivisor = 4;

Counter respites("bulk_work_starved",
                 "Times that bulk work found no spare core, and stopped giving way for a while");

// Leaving SCHED_IDLE takes the same right as undoing nice, which is safe to try.
bool CanLeaveIdle() {
  const int niceness = getpriority(PRIO_PROCESS, 0);
  return sched_getscheduler(0) == SCHED_OTHER && nice(1) == niceness + 1 &&
         setpriority(PRIO_PROCESS, 0, niceness) == 0;
}

// The thread keeps its niceness. The pthread call would take a lock that the thread may hold.
void SetPolicy(pid_t thread, int policy) {
  const sched_param none{};
  sched_setscheduler(thread, policy, &none);
}

Duration TimeOnCore(pthread_t thread) {
  clockid_t clock{};
  timespec used{};
  pthread_getcpuclockid(thread, &clock);
  clock_gettime(clock, &used);
  return absl::ToChronoMicroseconds(absl::DurationFromTimespec(used));
}

}  // namespace

void SpareTime::Thread::GiveWay() {
  if (!owner_.permitted_) return;
  if (Clock::now() < respite_until_.load()) return StopGivingWay();
  if (std::exchange(giving_way_, true)) return;
  {
    const std::lock_guard lock(owner_.mutex_);
    used_.reset();
    owner_.giving_way_.push_back(*this);
    if (!std::exchange(owner_.watching_, true)) owner_.changed_.notify_one();
  }
  SetPolicy(id_, SCHED_IDLE);
}

void SpareTime::Thread::StopGivingWay() {
  if (!std::exchange(giving_way_, false)) return;
  SetPolicy(id_, SCHED_OTHER);
  const std::lock_guard lock(owner_.mutex_);
  owner_.giving_way_.erase(owner_.giving_way_.iterator_to(*this));
}

SpareTime::SpareTime(Limits limits)
    : limits_(limits), permitted_(std::async(std::launch::async, CanLeaveIdle).get()) {
  if (permitted_) watcher_ = std::thread([this] { Watch(); });
}

SpareTime::~SpareTime() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
  if (watcher_.joinable()) watcher_.join();
}

void SpareTime::Watch() {
  pthread_setname_np(pthread_self(), "spare-time");
  std::unique_lock lock(mutex_);
  while (!stopping_) {
    for (Thread& thread : giving_way_) LookAt(thread);
    changed_.wait_for(lock, limits_.watch_interval, [this] { return stopping_; });
    watching_ = !giving_way_.empty();
    changed_.wait(lock, [this] { return watching_ || stopping_; });
  }
}

void SpareTime::LookAt(Thread& thread) const {
  const Duration used = TimeOnCore(thread.handle_);
  const std::optional<Duration> before = std::exchange(thread.used_, used);
  if (!before || used - *before >= limits_.watch_interval / kLeastShareDivisor) return;
  const Instant now = Clock::now();
  if (thread.respite_until_.exchange(now + limits_.respite) < now) respites.Add();
  SetPolicy(thread.id_, SCHED_OTHER);
}

}  // namespace varve
