#include "sequencer/throttle.h"

#include <algorithm>

#include "base/counter.h"
#include "base/executor.h"
#include "base/hooks.h"

namespace varve {
namespace {

Counter throttled_time(
    "throttled_microseconds",
    "Time for which this node has slowed writes as leader, to let a flush catch up");

}  // namespace

// Empty generations take memory too, and cuts may make them as fast as pickups free them.
bool Throttle::IsFull(const View& view) const {
  const auto has_rows = [](const auto& generation) { return generation->sizes().flushed > 0; };
  return view.generations.size() > 1 && view.ingest_bytes() >= limit_bytes_ &&
         std::ranges::any_of(view.generations, has_rows);
}

size_t Throttle::Room(const View& view) const {
  return limit_bytes_ - std::min(view.ingest_bytes(), limit_bytes_ - 1);
}

void Throttle::Charge(size_t bytes, const View& view, Timestamp now) {
  if (bytes == 0 || !Slows(view)) return;
  const size_t room = Room(view);
  REACHED("sequencer.throttled");
  const Duration flushing = now - view.generations[1]->after_ts();
  const double share = static_cast<double>(bytes) / static_cast<double>(std::max(room, bytes));
  const Duration pause =
      std::min(std::chrono::ceil<Duration>(2 * flushing * share), longest_pause_);
  throttled_time.Add(pause / 1us);
  open_at_ = Now() + pause;
}

}  // namespace varve
