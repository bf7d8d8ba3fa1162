#include "cluster/leading/fan_out.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace varve {
namespace {

constexpr Duration kFadeTime = 250ms;

}  // namespace

// Relays empty the link, so that cannot show when they are no longer needed. The log's rate can.
bool FanOut::OnRecord(Instant now, size_t bytes, size_t followers, Signs signs) {
  const Duration passed = Elapsed(std::exchange(recorded_at_, now), now);
  recent_bytes_ = recent_bytes_ * std::exp(-1.0 * passed / kFadeTime) + static_cast<double>(bytes);
  const double pushed =
      recent_bytes_ * (1.0s / kFadeTime) * static_cast<double>(std::min(followers, most_));
  const bool surely_full =
      signs.links_stay_full || pushed > static_cast<double>(tuning_.most_pushed_bytes_per_second);
  const bool link_is_full = surely_full || signs.probes_queue;
  if (!narrow_) on_trial_ = now >= widened_at_ + tuning_.first_narrowing;
  on_trial_ &= !surely_full;
  if (link_is_full) {
    filling_bytes_ = std::max(narrow_ ? filling_bytes_ : 0, recent_bytes_);
    full_at_ = now;
  }
  if (link_is_full || recent_bytes_ > filling_bytes_ / 2) heavy_at_ = now;
  const Duration longest = on_trial_ ? tuning_.first_narrowing : tuning_.longest_narrowing;
  const bool narrow =
      (narrow_ || link_is_full) && now < heavy_at_ + tuning_.calm_time && now < full_at_ + longest;
  if (narrow_ && !narrow) widened_at_ = now;
  return std::exchange(narrow_, narrow) != narrow;
}

size_t FanOut::For(size_t followers) const {
  if (!narrow_) return most_;
  const auto root = static_cast<size_t>(std::ceil(std::sqrt(followers)));
  return std::min(most_, std::max(root, tuning_.least_fan_out));
}

}  // namespace varve
