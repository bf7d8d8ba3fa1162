#include "cli/exit.h"

#include <cstdlib>

#include <spdlog/spdlog.h>

#include "base/logging.h"
#include "base/types.h"

namespace varve {
namespace {

constexpr Duration kExitPatience = 5s;

}  // namespace

int ExitCodeOf(const Status& outcome) {
  if (outcome.ok()) return 0;
  return outcome.Is(ErrorCode::kInvalid) ? kBadUsage : kFailure;
}

ExitDeadline::ExitDeadline(const Status& outcome)
    : watcher_([outcome, met = met_.get_future()] {
        if (met.wait_for(kExitPatience) == std::future_status::ready) return;
        if (!outcome.ok()) spdlog::error("{}", outcome.error());
        spdlog::warn("exiting without a thread that is stuck, as on a disk that hangs");
        DrainLog();
        std::_Exit(ExitCodeOf(outcome));
      }) {}

ExitDeadline::~ExitDeadline() {
  met_.set_value();
  watcher_.join();
}

}  // namespace varve
