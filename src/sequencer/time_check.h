#pragma once

#include <functional>

#include "base/async.h"
#include "base/task.h"

namespace varve {

// Has a leader hear another machine's clock after a write has arrived, since its own may have stood
// still (W8). The writes that arrive during one request share the next.
class TimeCheck {
 public:
  struct Handlers {
    // Makes one request, which succeeds or fails in a bounded time.
    std::function<Task<Status>()> ask;
    // False once no write waits, and then a request that fails is not made again.
    std::function<bool()> is_awaited;
    std::function<void()> on_answer;
  };

  explicit TimeCheck(Handlers handlers);

  // Has a request begin soon, and gives a ticket for it.
  uint64_t Want();
  // Whether that request has been answered, or a later one.
  bool IsAnswered(uint64_t ticket) const { return answered_ >= ticket; }

 private:
  Task<> KeepAsking();
  Task<> Ask();

  Handlers handlers_;
  // Requests are numbered from 1: the last that is wanted, has begun, and was answered.
  uint64_t wanted_ = 0;
  uint64_t asked_ = 0;
  uint64_t answered_ = 0;
  Signal on_wanted_;
  Signal on_ended_;
  TaskScope tasks_;
};

}  // namespace varve
