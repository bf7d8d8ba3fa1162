#pragma once

#include <limits>
#include <list>
#include <mutex>
#include <optional>

#include "base/types.h"
#include "store/s3/quickest.h"

namespace varve {

// How fast background uploads may go: as fast as their work needs, unless the log's creates are
// waiting in a queue. Rates are in bytes a second. Any thread may call.
class UploadRate {
 public:
  struct LogCreate {
    Instant began;
    size_t bytes = 0;
  };
  using Ticket = std::list<LogCreate>::const_iterator;

  static constexpr double kUnlimited = std::numeric_limits<double>::infinity();

  void SetNeed(double need);

  Ticket OnLogCreate(Instant now, size_t bytes);
  void OnLogAnswer(Instant now, Ticket ticket, bool created);

  void OnUploaded(size_t bytes);
  double Allowed(Instant now);

 private:
  // What has happened since the ceiling was last reviewed.
  struct Period {
    Instant began = kLongAgo;
    size_t uploaded_bytes = 0;
    size_t logged_bytes = 0;
    std::optional<Duration> least_lateness;
  };

  Duration Lateness(Instant now, const LogCreate& create) const;
  void Review(Instant now);

  std::mutex mutex_;
  double need_ = kUnlimited;
  double ceiling_ = kUnlimited;
  double log_rate_ = 0;
  Duration lateness_{};  // At the last review.
  Instant next_decrease_ = kLongAgo;
  Period period_;
  Quickest quickest_create_;
  std::list<LogCreate> creates_;  // Unanswered, oldest first.
};

}  // namespace varve
