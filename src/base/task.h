// Coroutines. One stays on the thread that started it, and is cancelled by being destroyed: so it
// must take by value whatever its owner does not keep alive.
#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

#include <boost/intrusive/list.hpp>

namespace varve {

namespace internal {

template <typename T>
struct TaskValue {
  void return_value(T result) { value.emplace(std::move(result)); }
  T Take() { return std::move(*value); }  // NOLINT(bugprone-unchecked-optional-access)
  std::optional<T> value;
};

template <>
struct TaskValue<void> {
  void return_void() {}
  void Take() {}
};

}  // namespace internal

// A computation that starts when it is awaited or spawned.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : internal::TaskValue<T> {
    struct ResumeCaller : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().caller;
      }
    };

    Task get_return_object() {
      return Task(std::coroutine_handle<promise_type>::from_promise(*this));
    }
    std::suspend_always initial_suspend() { return {}; }
    ResumeCaller final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> caller;
  };

  Task(Task&& other) noexcept : frame_(std::exchange(other.frame_, nullptr)) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(frame_, other.frame_);
    return *this;
  }
  ~Task() {
    if (frame_) frame_.destroy();
  }

  bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
    frame_.promise().caller = caller;
    return frame_;
  }
  T await_resume() { return frame_.promise().Take(); }

 private:
  explicit Task(std::coroutine_handle<promise_type> frame) : frame_(frame) {}

  std::coroutine_handle<promise_type> frame_;
};

// Owns running tasks, and cancels those that are left when it is destroyed. Declare it after the
// members that they use. A task must not destroy its own scope.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { Cancel(); }

  // Runs `task` now, until it first waits.
  void Spawn(Task<> task) { Run(*this, std::move(task)); }

  void Cancel() {
    while (!running_.empty()) {
      std::coroutine_handle<Root::promise_type>::from_promise(running_.back()).destroy();
    }
  }

  bool empty() const { return running_.empty(); }

 private:
  struct Root {
    struct promise_type : boost::intrusive::list_base_hook<
                              boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
      promise_type(TaskScope& scope, Task<>& /*task*/) { scope.running_.push_back(*this); }
      Root get_return_object() { return {}; }
      std::suspend_never initial_suspend() { return {}; }
      std::suspend_never final_suspend() noexcept { return {}; }
      void return_void() {}
      void unhandled_exception() { std::terminate(); }
    };
  };

  static Root Run(TaskScope& /*scope*/, Task<> task) { co_await task; }

  boost::intrusive::list<Root::promise_type, boost::intrusive::constant_time_size<false>> running_;
};

}  // namespace varve
