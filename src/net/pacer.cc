#include "net/pacer.h"

#include <algorithm>
#include <utility>

namespace varve {
namespace {

constexpr Duration kWindow = 50ms;
constexpr Duration kPausePerConnection = 3us;
constexpr Duration kShortestPause = 150us;
constexpr Duration kLongestPause = 400us;
// A pause that gathers fewer events than this is not worth their wait.
constexpr int64_t kSmallestBatch = 5;

}  // namespace

void Pacer::OnReady(Mark& connection) {
  ++events_;
  if (std::exchange(connection.window, window_) != window_) ++busy_connections_;
}

void Pacer::OnPoll(Instant now) {
  polled_at_ = now;
  const Duration elapsed = Elapsed(window_began_, now);
  if (elapsed < kWindow) return;
  const Duration pause = std::min(busy_connections_ * kPausePerConnection, kLongestPause);
  const bool worthwhile = pause >= kShortestPause && events_ * pause / elapsed >= kSmallestBatch;
  pause_ = worthwhile ? pause : 0us;
  ++window_;
  window_began_ = now;
  events_ = busy_connections_ = 0;
}

}  // namespace varve
