#include "store/s3/upload_turns.h"

#include <algorithm>

#include "base/async.h"

namespace varve {

Task<size_t> UploadTurns::Take(size_t left, bool gives_way) {
  if (gives_way && Now() < give_way_until_) co_await Sleep(tuning_.give_way);
  const Instant now = Now();
  const double rate = rate_.Allowed(now);
  const size_t bytes =
      std::min(left, static_cast<size_t>(std::clamp(rate / 1000, tuning_.least_turn_bytes,
                                                    tuning_.most_turn_bytes)));
  const Instant turn = limit_.Reserve(now, bytes, rate);
  if (turn > now) {
    if (!gives_way) give_way_until_ = turn + tuning_.turn_slack;
    co_await SleepUntil(turn);
  }
  rate_.OnUploaded(bytes);
  co_return bytes;
}

}  // namespace varve
