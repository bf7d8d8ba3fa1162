#include "net/pacer.h"

#include <algorithm>
#include <utility>

namespace varve {
namespace {

constexpr Duration kWindow = 50ms;

}  // namespace

void Pacer::OnReady(Mark& connection) {
  ++events_;
  if (std::exchange(connection.window, window_) != window_) ++busy_connections_;
}

void Pacer::OnPoll(Instant now) {
  polled_at_ = now;
  const Duration elapsed = Elapsed(window_began_, now);
  if (elapsed < kWindow) return;
  const Duration pause =
      std::min(busy_connections_ * traffic_.pause_per_connection, traffic_.longest_pause);
  const bool worthwhile = busy_connections_ >= traffic_.fewest_connections &&
                          events_ * pause >= traffic_.smallest_batch * elapsed;
  pause_ = worthwhile ? pause : 0us;
  ++window_;
  window_began_ = now;
  events_ = busy_connections_ = 0;
}

}  // namespace varve
