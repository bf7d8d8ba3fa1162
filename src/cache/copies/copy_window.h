#pragma once

#include <algorithm>
#include <string>

#include <absl/container/flat_hash_map.h>

#include "flow/copy_tuning.h"

namespace varve {

// How many units to copy at once. Each copy has one slice on its way. The window shrinks while
// slices meet queues, so copies take only what the links have to spare. Not thread-safe.
class CopyWindow {
 public:
  explicit CopyWindow(const CopyTuning& tuning) : tuning_(tuning) {}

  // A long backlog keeps the window open even when there are queues. Reads of the missing units go
  // to their homes over the same links, so a busy node that copied less would never catch up.
  size_t Size(uint64_t backlog_bytes) const {
    const size_t needed = backlog_bytes / tuning_.backlog_bytes_per_copy;
    return std::max(static_cast<size_t>(size_), std::min(needed, tuning_.most_copies));
  }

  // Takes the time that a slice needed. `full` says that the slice did not have to wait for the
  // pace, so a larger window would copy faster. Otherwise the window drifts back to its usual size:
  // extra copies would gain nothing, and would all end up waiting on the slowest peer.
  void Record(Instant now, const std::string& peer, Duration wait, bool full) {
    QueueGauge& gauge = gauges_[peer];
    gauge.Record(now, wait);
    if (gauge.Queued(wait, tuning_.copy_tolerance) > 0s) {
      size_ = std::max(size_ - tuning_.copies_shrink, static_cast<double>(tuning_.least_copies));
    } else if (full) {
      size_ = std::min(size_ + tuning_.copies_growth, static_cast<double>(tuning_.most_copies));
    } else if (size_ > static_cast<double>(tuning_.usual_copies)) {
      size_ -= tuning_.copies_decay;
    }
  }

  // Forgets how quick each peer can be, since peers come and go and routes change. Call it when
  // nothing is being copied.
  void ForgetPeers() { gauges_.clear(); }

 private:
  const CopyTuning& tuning_;
  double size_ = static_cast<double>(tuning_.usual_copies);
  absl::flat_hash_map<std::string, QueueGauge> gauges_;
};

}  // namespace varve
