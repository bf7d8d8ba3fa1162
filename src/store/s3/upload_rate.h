#pragma once

#include <limits>
#include <list>
#include <mutex>
#include <optional>
#include <vector>

#include "flow/store_tuning.h"

namespace varve {

// How fast background uploads may go: as fast as their work needs, unless the log's creates are
// waiting in a queue. Rates are in bytes a second. Any thread may call.
class UploadRate {
 public:
  struct LogCreate {
    Instant began;
    size_t bytes = 0;
  };
  using PendingCreate = std::list<LogCreate>::const_iterator;

  static constexpr double kUnlimited = std::numeric_limits<double>::infinity();

  explicit UploadRate(const StoreTuning& tuning) : tuning_(tuning) {}

  // The rate at which the work would be done in time. kUnlimited means that it is urgent.
  void SetNeed(double need);

  // Call these before and after each of the log's creates.
  PendingCreate OnLogCreate(Instant now, size_t bytes);
  void OnLogAnswer(Instant now, PendingCreate create, bool created);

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

  void LearnTail(Instant now, Duration took);
  // How long the create has spent in a queue.
  Duration Lateness(Instant now, const LogCreate& create) const;
  void Review(Instant now);

  const StoreTuning& tuning_;
  std::mutex mutex_;
  double need_ = kUnlimited;
  double ceiling_ = kUnlimited;  // What the log leaves room for.
  double log_rate_ = 0;
  Duration lateness_{};  // At the last review.
  Instant next_decrease_ = kLongAgo;
  Period period_;
  QueueGauge gauge_{tuning_.memory};
  // How much the times of successive creates differ. A queue adds little to that, and a tail much.
  QueueGauge scatter_{tuning_.memory};
  std::vector<Duration> times_;   // Of the creates since that was last measured.
  std::list<LogCreate> creates_;  // Unanswered, oldest first.
};

}  // namespace varve
