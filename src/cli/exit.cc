#include "cli/exit.h"

#include <csignal>
#include <cstdlib>

#include <spdlog/spdlog.h>

#include "base/logging.h"
#include "base/types.h"

namespace varve {
namespace {

constexpr Duration kExitPatience = 5s;
constexpr Duration kLookInterval = 1s;

[[noreturn]] void ExitThoughStuck(const Status& outcome) {
  if (!outcome.ok()) spdlog::error("{}", outcome.error());
  spdlog::warn("exiting without a thread that is stuck, as on a disk that hangs");
  DrainLog();
  std::_Exit(ExitCodeOf(outcome));
}

bool StopIsPending() {
  sigset_t pending;
  sigpending(&pending);
  return sigismember(&pending, SIGINT) == 1 || sigismember(&pending, SIGTERM) == 1;
}

}  // namespace

int ExitCodeOf(const Status& outcome) {
  if (outcome.ok()) return 0;
  return outcome.Is(ErrorCode::kInvalid) ? kBadUsage : kFailure;
}

ExitDeadline::ExitDeadline(const Status& outcome)
    : watcher_([outcome, met = met_.get_future()] {
        if (met.wait_for(kExitPatience) == std::future_status::timeout) ExitThoughStuck(outcome);
      }) {}

ExitDeadline::~ExitDeadline() {
  met_.set_value();
  watcher_.join();
}

// It counts its looks, so that a pause of the process does not use up the patience.
SignalDeadline::SignalDeadline()
    : watcher_([over = over_.get_future()] {
        for (Duration waited{}; over.wait_for(kLookInterval) == std::future_status::timeout;) {
          waited = StopIsPending() ? waited + kLookInterval : Duration{};
          if (waited >= kExitPatience) ExitThoughStuck(kOk);
        }
      }) {}

}  // namespace varve
