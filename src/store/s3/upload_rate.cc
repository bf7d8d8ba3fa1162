#include "store/s3/upload_rate.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/counter.h"

namespace varve {
namespace {

Counter backoffs("store_upload_backoffs",
                 "Times that background uploads slowed, because the log's creates were late.");

// The scatter is the median of so many differences between successive creates.
constexpr size_t kStepsInScatter = 32;
// If the store's p99 is four times its median, this many scatters cover about that p99.
constexpr int kScattersInTail = 6;
// A real queue grows by two or three times the allowance before it is cut, and must spare the
// lease.
constexpr Duration kLongestTail = 100ms;

}  // namespace

void UploadRate::SetNeed(double need) {
  const std::lock_guard lock(mutex_);
  need_ = need;
}

UploadRate::PendingCreate UploadRate::OnLogCreate(Instant now, size_t bytes) {
  const std::lock_guard lock(mutex_);
  Review(now);
  return creates_.insert(creates_.end(), {now, bytes});
}

void UploadRate::OnLogAnswer(Instant now, PendingCreate create, bool created) {
  const std::lock_guard lock(mutex_);
  if (created) {
    gauge_.Record(now, Elapsed(create->began, now));
    LearnTail(now, Elapsed(create->began, now));
    const Duration lateness = Lateness(now, *create);
    period_.least_lateness = std::min(period_.least_lateness.value_or(lateness), lateness);
    period_.logged_bytes += create->bytes;
  }
  creates_.erase(create);
}

void UploadRate::OnUploaded(size_t bytes) {
  const std::lock_guard lock(mutex_);
  period_.uploaded_bytes += bytes;
}

double UploadRate::Allowed(Instant now) {
  const std::lock_guard lock(mutex_);
  Review(now);
  return std::min(need_, ceiling_);
}

void UploadRate::LearnTail(Instant now, Duration took) {
  times_.push_back(took);
  if (times_.size() <= kStepsInScatter) return;
  std::vector<Duration> steps = std::exchange(times_, {took});
  std::adjacent_difference(steps.begin(), steps.end(), steps.begin(),
                           [](Duration a, Duration b) { return std::chrono::abs(a - b); });
  std::sort(steps.begin() + 1, steps.end());
  scatter_.Record(now, steps[steps.size() / 2]);
}

Duration UploadRate::Lateness(Instant now, const LogCreate& create) const {
  const auto sending = std::chrono::round<Duration>(1.0s * static_cast<double>(create.bytes) /
                                                    tuning_.create_bytes_per_second);
  const Duration tail =
      scatter_.empty() ? 0s : std::min(kScattersInTail * scatter_.least(), kLongestTail);
  const Duration took = Elapsed(create.began, now) - sending;
  const Duration queued = gauge_.Queued(took - tail, tuning_.create_tolerance);
  if (need_ != kUnlimited) return queued;
  return std::clamp<Duration>(took - tuning_.urgent_create_time, 0s, queued);
}

void UploadRate::Review(Instant now) {
  if (now < period_.began + tuning_.review_period) return;
  const Period last = std::exchange(period_, {.began = now});
  const double seconds = (now - last.began) / 1.0s;
  const double uploaded = static_cast<double>(last.uploaded_bytes) / seconds;
  log_rate_ += (static_cast<double>(last.logged_bytes) / seconds - log_rate_) / 8;
  // One slow create is chance. A queue delays them all, so it shows in the least late.
  const Duration lateness =
      last.least_lateness.value_or(creates_.empty() ? 0s : Lateness(now, creates_.front()));
  const bool draining = lateness < std::exchange(lateness_, lateness);
  if (lateness == 0s) {
    ceiling_ *= tuning_.upload_increase;
  } else if (!draining && uploaded > 0 && now >= next_decrease_) {
    // A decrease takes a few round trips to show in the creates, so the next one waits for that.
    next_decrease_ = now + (3 * gauge_.least());
    backoffs.Add();
    ceiling_ = std::max(tuning_.upload_decrease * std::min(ceiling_, uploaded),
                        tuning_.least_upload_bytes_per_second + (2 * log_rate_));
  }
}

}  // namespace varve
