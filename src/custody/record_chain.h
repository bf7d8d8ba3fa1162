#pragma once

#include <algorithm>
#include <map>
#include <mutex>
#include <vector>

#include "log/record.h"

namespace varve {

// Says which earlier records a writer must find in the store once it has created the next. A
// rollback takes the newest objects, so each record is looked for once, after a record that was
// sent later has landed. No rollback can then leave a gap behind the writer (O4). Any thread may
// call.
class RecordChain {
 public:
  // A record that is sent again gets the same ones again.
  std::vector<LogPosition> OnSend(LogPosition record) {
    const std::lock_guard lock(mutex_);
    if (std::exchange(epoch_, record.epoch) != record.epoch) {
      unclaimed_.clear();
      duties_.clear();
    }
    if (duties_.size() > kMostRemembered) duties_.erase(duties_.begin());
    std::vector<LogPosition>& duty = duties_[record.slot];
    for (const LogPosition stored : std::exchange(unclaimed_, {})) {
      if (std::ranges::count(duty, stored) == 0) duty.push_back(stored);
    }
    return duty;
  }

  void OnStored(LogPosition record) {
    const std::lock_guard lock(mutex_);
    if (record.epoch == epoch_) unclaimed_.push_back(record);
  }

 private:
  // Far more than a writer has unconfirmed.
  static constexpr size_t kMostRemembered = 256;

  std::mutex mutex_;
  Epoch epoch_;
  std::vector<LogPosition> unclaimed_;
  std::map<Slot, std::vector<LogPosition>> duties_;
};

}  // namespace varve
