// Ways to wait, and to run tasks side by side.
#pragma once

#include <algorithm>
#include <concepts>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/executor.h"
#include "base/future.h"
#include "base/result.h"
#include "base/task.h"

namespace varve {

inline Future<Done> SleepUntil(Instant when) { return Promise<Done>().future().OrAt(when, {}); }
inline Future<Done> Sleep(Duration duration) { return SleepUntil(Now() + duration); }

// Lets the work that is already posted to this executor run first.
inline Future<Done> Yield() {
  const Promise<Done> promise;
  Executor::Current().Post([promise] { promise.Set({}); });
  return promise.future();
}

namespace internal {

template <typename T>
Task<> Forward(Task<T> task, Promise<T> promise) {
  promise.Set(co_await task);
}

template <typename Function, typename T>
Task<> CallAndForward(Function function, Promise<T> promise) {
  promise.Set(co_await function());
}

template <typename T>
Task<> Keep(Task<T> task, std::optional<T>& result, const std::optional<Promise<Done>>& done) {
  result.emplace(co_await task);
  if (done) done->Set({});
}

}  // namespace internal

// Starts `task` in `scope` now, so that the caller can await it later.
template <typename T>
Future<T> Start(TaskScope& scope, Task<T> task) {
  const Promise<T> promise;
  scope.Spawn(internal::Forward(std::move(task), promise));
  return promise.future();
}

// Runs the task that `function` returns on another executor. It runs to its end even if the caller
// is cancelled, so `function`, which lives as long as the task, must own what it uses.
template <typename Function>
auto RunOn(Executor& executor, Function function) {
  const Promise<decltype(function().await_resume())> promise;
  executor.Post([function = std::move(function), promise]() mutable {
    Executor::Current().tasks().Spawn(internal::CallAndForward(std::move(function), promise));
  });
  return promise.future();
}

inline Error TimedOut() {
  return {ErrorCode::kUnavailable, "the store did not answer in time; try again"};
}

// The task's result, or kUnavailable if it is not done by the time that `deadline` gives, when it
// is cancelled. The deadline may move later meanwhile. A task that never waits costs no timer.
template <typename T, std::invocable Deadline>
Task<Result<T>> Within(Deadline deadline, Task<Result<T>> task) {
  std::optional<Result<T>> result;
  std::optional<Promise<Done>> done;
  TaskScope scope;
  scope.Spawn(internal::Keep(std::move(task), result, done));
  while (!result) {
    co_await done.emplace().future().OrAt(deadline(), {});
    if (!result && Now() >= deadline()) {
      co_return TimedOut();
    }
  }
  co_return *std::move(result);
}

template <typename T>
Task<Result<T>> Within(Instant deadline, Task<Result<T>> task) {
  return Within([deadline] { return deadline; }, std::move(task));
}

// Wakes the tasks of one thread when something that they watch may have changed.
class Signal {
 public:
  Future<Done> Wait() { return state_->waiters.emplace_back().future(); }

  // For a signal with one waiter, which waits again and again. The waits share one timer.
  Future<Done> WaitUntil(Instant deadline) {
    state_->waiters.clear();
    state_->deadline = deadline;
    Arm(state_);
    return Wait();
  }

  void Notify() { state_->Notify(); }

 private:
  struct State {
    void Notify() {
      for (const Promise<Done>& waiter : waiters) waiter.Set({});
      waiters.clear();
      deadline = Instant::max();
    }

    std::vector<Promise<Done>> waiters;
    Instant deadline = Instant::max();
    Instant armed = Instant::max();
  };

  static void Arm(const std::shared_ptr<State>& state) {
    if (state->armed <= state->deadline) return;
    state->armed = state->deadline;
    Executor::Current().PostAt(state->armed, [weak = std::weak_ptr(state), when = state->armed] {
      const std::shared_ptr<State> state = weak.lock();
      if (!state || state->armed != when) return;
      state->armed = Instant::max();
      if (state->deadline <= when) state->Notify();
      Arm(state);
    });
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// Jittered pauses between attempts, each about twice the last.
class Backoff {
 public:
  Backoff(Duration first, Duration longest) : next_(first), longest_(longest) {}

  Future<Done> Wait() {
    const Duration pause = std::exchange(next_, std::min(2 * next_, longest_));
    return Sleep(pause / 2 + Jitter(pause / 2));
  }

 private:
  Duration next_;
  Duration longest_;
};

}  // namespace varve
