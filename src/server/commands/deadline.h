// One time limit for a command that makes several calls to its session.
#pragma once

#include "session/session.h"

namespace varve::resp {

// A little over the session's own limit, so that its more exact error comes first.
inline constexpr Duration kAnswerMargin = 250ms;
inline constexpr Duration kAnswerTimeout = kRequestTimeout + kAnswerMargin;

inline Error OutOfTime() {
  return {ErrorCode::kOverloaded, "the command ran out of time; nothing was applied"};
}

// Submits the command, unless the deadline has passed, as it has after a long pause (W6). Stops
// waiting for the verdict `grace` after the deadline.
inline Future<Result<Receipt>> SubmitBy(Instant deadline, Session& session, Command command,
                                        Duration grace = {}) {
  if (Now() >= deadline) return Future<Result<Receipt>>::Ready(OutOfTime());
  return session.Submit(std::move(command), deadline + grace)
      .OrAt(deadline + grace, NoVerdictInTime());
}

}  // namespace varve::resp
