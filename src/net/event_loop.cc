#include "net/event_loop.h"

#include <poll.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <ctime>
#include <functional>

#include <absl/time/time.h>

#include "base/invariant.h"
#include "base/prefetch.h"
#include "net/ride.h"

namespace varve {
namespace {

// A chain of short callbacks runs without a poll between its links, for at most this long.
constexpr Duration kPostedSlice = 50us;

Descriptor Opened(int number) {
  INVARIANT(number >= 0, SystemMessage());
  return Descriptor(number);
}

// Says whether `target` had an event, which is then no longer to be served.
bool Remove(std::span<epoll_event> events, const void* target) {
  const auto found =
      std::ranges::find(events, target, [](const epoll_event& event) { return event.data.ptr; });
  if (found != events.end()) found->data.ptr = nullptr;
  return found != events.end();
}

std::mt19937_64 SeededFromSystem() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

}  // namespace

void Pollable::Attach(Descriptor descriptor, uint32_t events) {
  const Status attached = TryAttach(std::move(descriptor), events);
  INVARIANT(attached.ok(), attached.error().message);
}

Status Pollable::TryAttach(Descriptor descriptor, uint32_t events) {
  loop_ = &EventLoop::Current();
  epoll_event event{.events = events, .data = {.ptr = this}};
  if (epoll_ctl(loop_->poller_.number(), EPOLL_CTL_ADD, descriptor.number(), &event) != 0) {
    return MakeError(ErrorCode::kUnavailable, "epoll refused a descriptor: {}", SystemMessage());
  }
  descriptor_ = std::move(descriptor);
  awaited_ = events;
  return kOk;
}

Descriptor Pollable::Detach() {
  unlink();
  if (!descriptor_.valid()) return {};
  // Closing is not enough while a forked child still holds a copy of the descriptor.
  loop_->Control(EPOLL_CTL_DEL, descriptor_, 0, nullptr);
  for (epoll_event& event : loop_->unserved_) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
  return std::exchange(descriptor_, {});
}

void Pollable::Await(uint32_t events) {
  if (std::exchange(awaited_, events) == events || !descriptor_.valid()) return;
  loop_->Control(EPOLL_CTL_MOD, descriptor_, events, this);
}

void Pollable::DeferToTurnEnd() {
  if (is_linked()) return;
  if (loop_ == nullptr) loop_ = &EventLoop::Current();
  loop_->deferred_.push_back(*this);
}

EventLoop::EventLoop(Pacer::Traffic traffic)
    : poller_(Opened(epoll_create1(EPOLL_CLOEXEC))),
      waker_(Opened(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))),
      alarm_(Opened(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK))),
      random_(SeededFromSystem()),
      pacer_(traffic) {
  Control(EPOLL_CTL_ADD, waker_, EPOLLIN, &waker_);
  // Edge-triggered, so that it never needs to be read.
  Control(EPOLL_CTL_ADD, alarm_, EPOLLIN | EPOLLET, nullptr);
}

EventLoop::~EventLoop() {
  Stop();
  const std::scoped_lock no_wakers(waking_);
}

std::deque<EventLoop> ServingLoops(size_t count) {
  std::deque<EventLoop> loops;
  while (loops.size() < count) loops.emplace_back(Pacer::kClients);
  return loops;
}

EventLoop& EventLoop::Current() { return dynamic_cast<EventLoop&>(Executor::Current()); }

void EventLoop::Start(std::string name, int niceness, SpareTime* spare_time) {
  finished_ = false;
  thread_ = std::thread([this, name = std::move(name), niceness, spare_time] {
    pthread_setname_np(pthread_self(), name.c_str());
    std::ignore = nice(niceness);  // Linux gives each thread its own.
    if (spare_time != nullptr) spare_time_.emplace(*spare_time);
    const Enter enter(*this);
    while (!finished_) {
      Turn();
      if (ride_taken_ != nullptr && !finished_) ride_taken_->TakeIfAllowed();
    }
    spare_time_.reset();
    Discard();
  });
}

void EventLoop::StartWatched(const std::string& name) {
  Start(name);
  Post([this, name] { slow_turns_.emplace(name, Now()); });
}

void EventLoop::Stop() {
  if (thread_.joinable()) {
    Post([this] { finished_ = true; });
    thread_.join();
  } else {
    const Enter enter(*this);
    Discard();
  }
}

void EventLoop::Discard() {
  std::vector<Callback> posted;
  {
    const std::scoped_lock lock(mutex_);
    stopped_ = true;
    posted.swap(posted_);
  }
  tasks().Cancel();
  std::exchange(timers_, {});
}

// The loop is woken outside `mutex_`, which it takes first thing, often on this very core.
void EventLoop::Post(Callback callback) {
  std::unique_lock lock(mutex_);
  if (stopped_) return;
  posted_.push_back(std::move(callback));
  if (!std::exchange(asleep_, false)) return;
  const std::shared_lock waking(waking_);
  lock.unlock();
  eventfd_write(waker_.number(), 1);
}

void EventLoop::PostAt(Instant when, Callback callback) {
  if (stopped_) return;  // Only this thread changes it.
  timers_.push_back({when, timers_set_++, std::move(callback)});
  std::ranges::push_heap(timers_, std::greater());
}

Instant EventLoop::Now() const {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return Instant(std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec));
}

Timestamp EventLoop::WallTime() const {
  const auto since_1970 = std::chrono::system_clock::now().time_since_epoch();
  return Timestamp() + std::chrono::duration_cast<Duration>(since_1970);
}

void EventLoop::Turn() {
  if (slow_turns_) slow_turns_->Begin(Now());
  if (PauseUntilPoll()) {
    Poll();
  } else if (ride_given_ != nullptr) {
    ride_given_->NoteAwake();
  }
  if (spare_time_) spare_time_->GiveWay();
  FinishTurn();
  if (slow_turns_) slow_turns_->End(Now());
}

void EventLoop::FinishTurn(Instant leeway_end) {
  RunTimers();
  RunPosted(leeway_end);
  // What the rider asks of other nodes is then answered while this loop sends its replies.
  if (ride_given_ != nullptr) ride_given_->Carry(/*ready=*/false);
  EndTurn();
}

// Timers and a rider do not wait for the pacer. False if there is other work to do first.
bool EventLoop::PauseUntilPoll() {
  const Instant now = Now();
  Instant end = pacer_.next_poll();
  if (end <= now) return true;
  if (!deferred_.empty()) return false;
  if (!timers_.empty()) end = std::min(end, timers_.front().when);
  if ((ride_given_ != nullptr && !ride_given_->PrepareToSleep()) || !NoteAsleep()) return false;
  if (pacer_.holds_posts()) NoteAwake();  // So that none ends the pause.
  std::array<pollfd, 2> watched{{{waker_.number(), POLLIN}, {-1, POLLIN}}};
  auto& [posts, rider] = watched;
  if (ride_given_ != nullptr) rider.fd = ride_given_->descriptor();
  const timespec length = absl::ToTimespec(absl::FromChrono(end - now));
  const int ready = ppoll(watched.data(), watched.size(), &length, nullptr);
  NoteAwake();
  if (slow_turns_) slow_turns_->OnSlept(std::min(end, Now()));
  if (posts.revents != 0) ClearWaker();
  if (rider.revents != 0) ride_given_->Carry(/*ready=*/true);
  return ready == 0;
}

void EventLoop::Poll() {
  // A paced loop nearly always finds events, and then need not set its alarm.
  std::span<epoll_event> events =
      pacer_.pacing() ? Wait(/*sleep=*/false) : std::span<epoll_event>();
  if (events.empty()) {
    events = Wait(PrepareToSleep() && (ride_given_ == nullptr || ride_given_->PrepareToSleep()));
    NoteAwake();
  }
  if (events.size() < events_.size()) pacer_.OnPoll(Now());
  if (ride_given_ != nullptr) {
    // The rider goes first, and the requests that waited for its news go before new ones.
    const bool ready = Remove(events, ride_given_);
    unserved_ = events;
    ride_given_->Carry(ready);
    if (ready) {
      RunPosted();
      EndTurn();
    }
  }
  Serve(events);
}

std::span<epoll_event> EventLoop::Wait(bool sleep) {
  if (sleep && spare_time_) spare_time_->StopGivingWay();
  const int count = epoll_wait(poller_.number(), events_.data(), static_cast<int>(events_.size()),
                               sleep ? -1 : 0);
  if (sleep && slow_turns_) slow_turns_->OnSlept(Now());
  const auto events = std::span(events_).first(std::max(count, 0));
  if (Remove(events, &waker_)) ClearWaker();
  return events;
}

void EventLoop::ClearWaker() const {
  eventfd_t posts = 0;
  eventfd_read(waker_.number(), &posts);
}

bool EventLoop::NoteAsleep() {
  const std::scoped_lock lock(mutex_);
  asleep_ = posted_.empty();
  return asleep_;
}

void EventLoop::NoteAwake() {
  const std::scoped_lock lock(mutex_);
  asleep_ = false;
}

void EventLoop::Serve(std::span<epoll_event> events) {
  unserved_ = events;
  for (const epoll_event& event : unserved_) Prefetch(event.data.ptr, sizeof(Pollable));
  while (!unserved_.empty()) {
    const epoll_event event = unserved_.front();
    unserved_ = unserved_.subspan(1);
    if (auto* target = static_cast<Pollable*>(event.data.ptr)) {
      pacer_.OnReady(target->mark_);
      target->OnReady(event.events);
    }
  }
}

bool EventLoop::PrepareToSleep() {
  if (!deferred_.empty()) return false;
  if (!timers_.empty()) {
    const Instant now = Now();
    const Instant first = timers_.front().when;
    if (first <= now) return false;
    if (first < alarm_time_ || alarm_time_ <= now) {
      alarm_time_ = first;
      const itimerspec setting{.it_value =
                                   absl::ToTimespec(absl::FromChrono(first.time_since_epoch()))};
      timerfd_settime(alarm_.number(), TFD_TIMER_ABSTIME, &setting, nullptr);
    }
  }
  return NoteAsleep();
}

void EventLoop::RunTimers() {
  if (timers_.empty()) return;
  const Instant now = Now();
  // A timer that a callback sets for the past waits a turn, so that it cannot starve the rest.
  const uint64_t set_before = timers_set_;
  while (!timers_.empty() && timers_.front().when <= now && timers_.front().order < set_before) {
    std::ranges::pop_heap(timers_, std::greater());
    Callback callback = std::move(timers_.back().callback);
    timers_.pop_back();
    callback();
  }
}

void EventLoop::RunPosted(Instant leeway_end) {
  const Instant end = std::max(Now() + kPostedSlice, leeway_end);
  do {
    {
      const std::scoped_lock lock(mutex_);
      if (posted_.empty()) return;
      running_.swap(posted_);
    }
    for (Callback& callback : running_) std::exchange(callback, nullptr)();
    running_.clear();
  } while (Now() < end);
}

void EventLoop::EndTurn() {
  PollableList due;
  due.swap(deferred_);
  while (!due.empty()) {
    Pollable& next = due.front();
    due.pop_front();
    next.OnTurnEnd();
  }
}

void EventLoop::Control(int operation, const Descriptor& descriptor, uint32_t events,
                        void* target) {
  epoll_event event{.events = events, .data = {.ptr = target}};
  const int result = epoll_ctl(poller_.number(), operation, descriptor.number(), &event);
  INVARIANT(result == 0, SystemMessage());
}

}  // namespace varve
