#pragma once

#include <coroutine>
#include <optional>

#include <absl/functional/function_ref.h>
#include <boost/intrusive/list.hpp>

#include "base/async.h"

namespace varve {

// Within, for a thread that runs very many tasks with distant deadlines. They share one timer,
// where Within would leave each its own, which wakes the thread long after the task has ended.
class Watchdog {
  // A task that is being awaited.
  struct Watch : boost::intrusive::list_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    explicit Watch(absl::FunctionRef<Instant()> when) : deadline(when) {}
    virtual ~Watch() = default;

    // Cancels the task, and resumes its caller.
    virtual void Expire() = 0;

    absl::FunctionRef<Instant()> deadline;
  };

  template <typename T>
  class [[nodiscard]] Awaiter final : Watch {
   public:
    Awaiter(Watchdog& watchdog, absl::FunctionRef<Instant()> when, Task<Result<T>> task)
        : Watch(when), watchdog_(watchdog), task_(std::move(task)) {}

    bool await_ready() const { return false; }
    std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
      caller_ = caller;
      watchdog_.Add(*this);
      return task_->await_suspend(caller);  // NOLINT(bugprone-unchecked-optional-access)
    }
    Result<T> await_resume() {
      unlink();
      return task_ ? task_->await_resume() : TimedOut();
    }

   private:
    void Expire() override {
      task_.reset();
      caller_.resume();
    }

    Watchdog& watchdog_;
    std::optional<Task<Result<T>>> task_;
    std::coroutine_handle<> caller_;
  };

 public:
  // A deadline that is nearer than this when its task starts may be noticed this much too late.
  static constexpr Duration kTick = 50ms;

  Watchdog() { tasks_.Spawn(Patrol()); }

  // To be awaited at once. The deadline may move later meanwhile.
  template <typename T>
  Awaiter<T> Within(absl::FunctionRef<Instant()> deadline, Task<Result<T>> task) {
    return {*this, deadline, std::move(task)};
  }

 private:
  using Watches = boost::intrusive::list<Watch, boost::intrusive::constant_time_size<false>>;

  void Add(Watch& watch) {
    watches_.push_back(watch);
    if (std::exchange(idle_, false)) added_.Notify();
  }
  Task<> Patrol();
  // Returns when to look again.
  Instant ExpireOverdue();

  Watches watches_;
  bool idle_ = false;
  Signal added_;
  TaskScope tasks_;
};

}  // namespace varve
