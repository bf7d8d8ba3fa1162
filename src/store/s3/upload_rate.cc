#include "store/s3/upload_rate.h"

#include <algorithm>
#include <utility>

#include "base/counter.h"

namespace varve {
namespace {

Counter backoffs("store_upload_backoffs",
                 "Times that background uploads slowed, because the log's creates were late.");

constexpr Duration kPeriod = 50ms;
// A create is late after twice the quickest, this, and the time to send it at this rate.
constexpr Duration kAllowedQueue = 30ms;
constexpr double kSlowestSend = 20 * kMiB;
// When writers are about to wait for the uploads, these give way only to protect the lease.
constexpr Duration kAllowedIfUrgent = 100ms;
constexpr double kDecrease = 0.7;
constexpr double kIncrease = 1.05;
// However late the log is, flushes must keep up with it. They get this, and twice its rate.
constexpr double kLeastRate = 4 * kMiB;

}  // namespace

void UploadRate::SetNeed(double need) {
  const std::lock_guard lock(mutex_);
  need_ = need;
}

UploadRate::Ticket UploadRate::OnLogCreate(Instant now, size_t bytes) {
  const std::lock_guard lock(mutex_);
  Review(now);
  return creates_.insert(creates_.end(), {now, bytes});
}

void UploadRate::OnLogAnswer(Instant now, Ticket ticket, bool created) {
  const std::lock_guard lock(mutex_);
  if (created) {
    quickest_create_.Record(now, Elapsed(ticket->began, now));
    const Duration lateness = Lateness(now, *ticket);
    period_.least_lateness = std::min(period_.least_lateness.value_or(lateness), lateness);
    period_.logged_bytes += ticket->bytes;
  }
  creates_.erase(ticket);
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

Duration UploadRate::Lateness(Instant now, const LogCreate& create) const {
  if (quickest_create_.time() == Duration::max()) return 0s;
  const auto sending =
      std::chrono::round<Duration>(1.0s * static_cast<double>(create.bytes) / kSlowestSend);
  Duration allowed = (2 * quickest_create_.time()) + kAllowedQueue;
  if (need_ == kUnlimited) allowed = std::max(allowed, kAllowedIfUrgent);
  return std::max<Duration>(Elapsed(create.began, now) - allowed - sending, 0s);
}

void UploadRate::Review(Instant now) {
  if (now < period_.began + kPeriod) return;
  const Period last = std::exchange(period_, {.began = now});
  const double seconds = (now - last.began) / 1.0s;
  const double uploaded = static_cast<double>(last.uploaded_bytes) / seconds;
  log_rate_ += (static_cast<double>(last.logged_bytes) / seconds - log_rate_) / 8;
  // One slow create is chance. A queue delays them all, so it shows in the least late.
  const Duration lateness =
      last.least_lateness.value_or(creates_.empty() ? 0s : Lateness(now, creates_.front()));
  const bool draining = lateness < std::exchange(lateness_, lateness);
  if (lateness == 0s) {
    ceiling_ *= kIncrease;
  } else if (!draining && uploaded > 0 && now >= next_decrease_) {
    // A distant store is slow to show the effect.
    next_decrease_ = now + (3 * quickest_create_.time());
    backoffs.Add();
    ceiling_ = std::max(kDecrease * std::min(ceiling_, uploaded), kLeastRate + (2 * log_rate_));
  }
}

}  // namespace varve
