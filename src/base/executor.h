#pragma once

#include <cstdint>

#include <absl/functional/any_invocable.h>

#include "base/task.h"
#include "base/types.h"

namespace varve {

using Callback = absl::AnyInvocable<void()>;

// One thread's queue of work, and its only source of time and chance. Production runs an event loop
// behind it, and the simulator a seeded scheduler. An executor outlives everything that can post to
// it. When it stops, it cancels tasks() and from then on destroys callbacks without running them.
class Executor {
 public:
  // Makes an executor Current() on this thread while it lives.
  class Enter {
   public:
    explicit Enter(Executor& executor) : previous_(std::exchange(current_, &executor)) {}
    Enter(const Enter&) = delete;
    Enter& operator=(const Enter&) = delete;
    ~Enter() { current_ = previous_; }

   private:
    Executor* previous_;
  };

  virtual ~Executor() = default;

  // The executor that is running the caller.
  static Executor& Current();

  // Runs `callback` later, after those posted before it. Any thread may call this.
  virtual void Post(Callback callback) = 0;
  // Runs `callback` once Now() reaches `when`. Only this executor's thread may call this.
  virtual void PostAt(Instant when, Callback callback) = 0;

  // The monotonic clock. It runs while the process is paused, and all of a process's executors
  // share it.
  virtual Instant Now() const = 0;
  // The machine's idea of the date, which may be wrong and may step.
  virtual Timestamp WallTime() const = 0;
  // 64 random bits. Only this executor's thread may call this.
  virtual uint64_t Random() = 0;

  // For tasks that must finish even if whoever started them is cancelled.
  TaskScope& tasks() { return tasks_; }

 private:
  static inline thread_local Executor* current_ = nullptr;
  TaskScope tasks_;
};

inline Instant Now() { return Executor::Current().Now(); }

// A random duration from zero up to `limit`.
Duration Jitter(Duration limit);

}  // namespace varve
