#include "sequencer/time_check.h"

#include <algorithm>

namespace varve {
namespace {

// A request that is unanswered for this long gets another beside it.
constexpr Duration kPatience = 100ms;
constexpr Duration kRetryPause = 2ms;

}  // namespace

TimeCheck::TimeCheck(Handlers handlers) : handlers_(std::move(handlers)) {
  tasks_.Spawn(KeepAsking());
}

uint64_t TimeCheck::Want() {
  const uint64_t ticket = wanted_ = asked_ + 1;
  on_wanted_.Notify();
  return ticket;
}

Task<> TimeCheck::KeepAsking() {
  for (;;) {
    co_await on_wanted_.Wait();
    for (Duration patience = kPatience; answered_ < wanted_ && handlers_.is_awaited();) {
      const uint64_t before = answered_;
      tasks_.Spawn(Ask());
      // A directory answers at once.
      if (answered_ == before) co_await on_ended_.WaitUntil(Now() + patience);
      patience = answered_ > before ? kPatience : std::min(2 * patience, 8 * kPatience);
    }
  }
}

Task<> TimeCheck::Ask() {
  const uint64_t number = ++asked_;
  if ((co_await handlers_.ask()).ok()) {
    answered_ = std::max(answered_, number);
    handlers_.on_answer();
  } else {
    co_await Sleep(kRetryPause);
  }
  on_ended_.Notify();
}

}  // namespace varve
