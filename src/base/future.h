// A value that another thread, or a later event, provides.
#pragma once

#include <coroutine>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>

#include "base/executor.h"
#include "base/invariant.h"

namespace varve {

template <typename T>
class Future;

// The providing end. Any thread may call Set, and only the first call counts. The waiter resumes
// later on its own executor, never inside Set.
template <typename T>
class Promise {
 public:
  // Call at most once.
  Future<T> future() const { return Future<T>(state_); }

  void Set(T value) const { Fulfil(state_, std::move(value)); }

  // Whether its future has been dropped. Only for a promise that has no copies.
  bool abandoned() const { return state_.use_count() == 1; }

 private:
  friend class Future<T>;

  struct State {
    std::mutex mutex;
    std::optional<T> value;
    Executor* executor = nullptr;
    std::coroutine_handle<> waiter;  // Changed only on `executor`.
  };

  static void Fulfil(const std::shared_ptr<State>& state, T value) {
    const std::lock_guard lock(state->mutex);
    if (state->value) return;
    state->value.emplace(std::move(value));
    if (state->executor == nullptr) return;
    state->executor->Post([state] {
      if (const auto waiter = std::exchange(state->waiter, nullptr)) waiter.resume();
    });
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// The receiving end, to be awaited once. The work is already under way, and dropping the future
// does not stop it.
template <typename T>
class [[nodiscard]] Future {
  using State = typename Promise<T>::State;

 public:
  class Awaiter {
   public:
    explicit Awaiter(std::shared_ptr<State> state) : state_(std::move(state)) {}
    Awaiter(const Awaiter&) = delete;
    Awaiter& operator=(const Awaiter&) = delete;
    ~Awaiter() {
      if (!state_->waiter) return;
      const std::lock_guard lock(state_->mutex);
      state_->executor = nullptr;
      state_->waiter = nullptr;
    }

    bool await_ready() const { return false; }
    bool await_suspend(std::coroutine_handle<> waiter) {
      const std::lock_guard lock(state_->mutex);
      if (state_->value) return false;
      state_->executor = &Executor::Current();
      state_->waiter = waiter;
      return true;
    }
    T await_resume() { return std::move(*state_->value); }  // NOLINT(*-unchecked-optional-access)

   private:
    std::shared_ptr<State> state_;
  };

  Future(Future&&) noexcept = default;
  Future& operator=(Future&&) noexcept = default;

  static Future Ready(T value) {
    const Promise<T> promise;
    promise.Set(std::move(value));
    return promise.future();
  }

  bool ready() const {
    const std::lock_guard lock(state_->mutex);
    return state_->value.has_value();
  }

  // The value of a future that is ready, for callers that are not coroutines.
  T Take() {
    INVARIANT(ready(), "only a ready future has a value");
    return Awaiter(state_).await_resume();
  }

  // The same future, but it gives `fallback` if it has no value by `deadline`.
  Future OrAt(Instant deadline, T fallback) && {
    if (!ready()) {
      Executor::Current().PostAt(
          deadline, [weak = std::weak_ptr(state_), fallback = std::move(fallback)]() mutable {
            if (const auto state = weak.lock()) Promise<T>::Fulfil(state, std::move(fallback));
          });
    }
    return std::move(*this);
  }

  Awaiter operator co_await() const { return Awaiter(state_); }

 private:
  friend class Promise<T>;
  explicit Future(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;
};

}  // namespace varve
