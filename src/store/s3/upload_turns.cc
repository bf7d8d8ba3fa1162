#include "store/s3/upload_turns.h"

#include <algorithm>

#include "base/async.h"

namespace varve {
namespace {

// A piece is a millisecond's worth, within these bounds. Smaller ones would only cost packets.
constexpr double kLeastPieceBytes = 56 * kKiB;
constexpr double kMostPieceBytes = 1 * kMiB;
// Timers are about this late, so turns may make up for that much time.
constexpr Duration kSlack = 2ms;
// Far less than a store waits for the rest of a body.
constexpr Duration kGiveWay = 100ms;

}  // namespace

Task<size_t> UploadTurns::Take(size_t left, bool gives_way) {
  if (gives_way && Now() < give_way_until_) co_await Sleep(kGiveWay);
  const Instant now = Now();
  const double rate = rate_.Allowed(now);
  const size_t bytes = std::min(
      left, static_cast<size_t>(std::clamp(rate / 1000, kLeastPieceBytes, kMostPieceBytes)));
  const Instant turn = std::max(next_turn_, now - kSlack);
  next_turn_ =
      turn + std::chrono::duration_cast<Duration>(1.0s * static_cast<double>(bytes) / rate);
  if (turn > now) {
    if (!gives_way) give_way_until_ = turn + kSlack;
    co_await SleepUntil(turn);
  }
  rate_.OnUploaded(bytes);
  co_return bytes;
}

}  // namespace varve
