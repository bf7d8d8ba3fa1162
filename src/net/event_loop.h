#pragma once

#include <sys/epoll.h>

#include <array>
#include <deque>
#include <future>
#include <mutex>
#include <optional>
#include <random>
#include <shared_mutex>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include <absl/cleanup/cleanup.h>
#include <boost/intrusive/list.hpp>

#include "base/executor.h"
#include "base/result.h"
#include "net/descriptor.h"
#include "net/pacer.h"
#include "net/slow_turns.h"
#include "net/spare_time.h"

namespace varve {

class EventLoop;
class Ride;

// Something that waits on a descriptor. It belongs to the thread of the loop that it is attached
// to, and may be destroyed inside its own callbacks.
class Pollable : public boost::intrusive::list_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  Pollable(const Pollable&) = delete;
  Pollable& operator=(const Pollable&) = delete;
  virtual ~Pollable() { Detach(); }

 protected:
  Pollable() = default;

  // Takes `descriptor` to the current loop, and waits for the epoll `events`, level-triggered.
  void Attach(Descriptor descriptor, uint32_t events);
  // The same, where the system's refusal must not end the process. It then closes the descriptor.
  Status TryAttach(Descriptor descriptor, uint32_t events);
  // Leaves the loop, and gives up the descriptor. No callback comes until it is attached again.
  Descriptor Detach();
  // Changes the events to wait for. Free if they are the same.
  void Await(uint32_t events);
  // Asks for one call of OnTurnEnd, before the current loop next waits.
  void DeferToTurnEnd();

  const Descriptor& descriptor() const { return descriptor_; }
  uint32_t awaited() const { return awaited_; }

 private:
  friend class EventLoop;

  virtual void OnReady(uint32_t events) = 0;
  virtual void OnTurnEnd() {}

  EventLoop* loop_ = nullptr;
  Descriptor descriptor_;
  uint32_t awaited_ = 0;
  Pacer::Mark mark_;
};

// The production executor. Each turn it serves ready descriptors, due timers and posted callbacks,
// and then sends what they wrote. It runs either on a thread of its own (Start) or on the caller's
// (Run). One that has its own thread may at times take its turns on another loop's: see Ride.
class EventLoop final : public Executor {
 public:
  EventLoop() : EventLoop(Pacer::kPlain) {}
  explicit EventLoop(Pacer::Traffic traffic);
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  ~EventLoop() override;

  // The loop that is running the caller.
  static EventLoop& Current();

  // Starts a thread that shows as `name` (up to 15 bytes). A higher `niceness` yields the CPU. With
  // `spare_time`, which must outlive the thread, it gives way to all other threads while it can.
  void Start(std::string name, int niceness = 0, SpareTime* spare_time = nullptr);
  // The same, for a thread that clients wait for. Its slow turns are counted and logged.
  void StartWatched(const std::string& name);

  // Runs the loop on this thread until `task` is done. Other work stays queued for the next call.
  template <typename T>
  T Run(Task<T> task) {
    const Enter enter(*this);
    std::promise<T> result;
    finished_ = false;
    TaskScope scope;
    scope.Spawn(Finish(std::move(task), result));
    while (!finished_) Turn();
    return result.get_future().get();
  }

  // Calls `function` on a started loop, and blocks this other thread until it returns.
  template <typename Function>
  auto Call(Function function) {
    std::packaged_task<decltype(function())()> call(std::move(function));
    auto result = call.get_future();
    Post(std::move(call));
    return result.get();
  }

  // Runs what is already posted if the loop has a thread, and ends that thread. Then cancels
  // tasks(), and drops all callbacks from now on. Never call it from the loop itself.
  void Stop();

  void Post(Callback callback) override;
  void PostAt(Instant when, Callback callback) override;
  Instant Now() const override;
  Timestamp WallTime() const override;
  uint64_t Random() override { return random_(); }

 private:
  friend class Pollable;
  friend class Ride;
  using PollableList =
      boost::intrusive::list<Pollable, boost::intrusive::constant_time_size<false>>;

  struct Timer {
    Instant when;
    uint64_t order;
    Callback callback;

    bool operator>(const Timer& other) const {
      return std::tie(when, order) > std::tie(other.when, other.order);
    }
  };

  template <typename T>
  Task<> Finish(Task<T> task, std::promise<T>& result) {
    if constexpr (std::is_void_v<T>) {
      co_await task;
      result.set_value();
    } else {
      result.set_value(co_await task);
    }
    finished_ = true;
  }

  void Turn();
  bool PauseUntilPoll();
  void Poll();
  bool PrepareToSleep();
  // False if something has been posted.
  bool NoteAsleep();
  void NoteAwake();
  void ClearWaker() const;
  std::span<epoll_event> Wait(bool sleep);
  void Serve(std::span<epoll_event> events);
  // A chain of posted callbacks goes on for a short slice, or until `leeway_end` if that is later.
  void FinishTurn(Instant leeway_end = kLongAgo);
  void RunTimers();
  void RunPosted(Instant leeway_end = kLongAgo);
  void EndTurn();
  void Discard();
  void Control(int operation, const Descriptor& descriptor, uint32_t events, void* target);

  Descriptor poller_;
  Descriptor waker_;
  Descriptor alarm_;
  std::thread thread_;
  std::mt19937_64 random_;
  bool finished_ = false;
  std::optional<SpareTime::Thread> spare_time_;
  std::optional<SlowTurns> slow_turns_;
  Ride* ride_taken_ = nullptr;
  Ride* ride_given_ = nullptr;

  std::array<epoll_event, 128> events_{};
  std::span<epoll_event> unserved_;
  Pacer pacer_;
  PollableList deferred_;
  std::vector<Timer> timers_;  // A heap, with the earliest first.
  uint64_t timers_set_ = 0;
  Instant alarm_time_ = kLongAgo;
  std::vector<Callback> running_;

  // Held by posts that are waking the loop, since their callback may be what lets it be destroyed.
  std::shared_mutex waking_;
  std::mutex mutex_;  // Guards the members below.
  std::vector<Callback> posted_;
  bool asleep_ = false;  // A post must write to `waker_`.
  bool stopped_ = false;
};

// Loops for clients' connections. They are not started.
std::deque<EventLoop> ServingLoops(size_t count);

namespace internal {

template <typename T>
Task<T> ThenCancelTheRest(Task<T> task) {
  const absl::Cleanup cancel = [] { Executor::Current().tasks().Cancel(); };
  co_return co_await task;
}

}  // namespace internal

// Runs one task to its end on this thread, in a loop of its own. Streams and listeners must not
// outlive the task. What it leaves in the loop's tasks() is cancelled the moment that it ends, and
// not at the end of that turn, so those may use what it owns.
template <typename T>
T RunTask(Task<T> task) {
  return EventLoop().Run(internal::ThenCancelTheRest(std::move(task)));
}

}  // namespace varve
