// What follows from MinIO's account of its drives.
#pragma once

#include <functional>
#include <optional>

#include "base/task.h"
#include "store/store.h"

namespace varve {

// For what only a miss can show: that there is no rival, or where a log with no latches ends.
// Take the miss between two checks, and it or an earlier one just before AwaitFreshReport.
class DriveWatch {
 public:
  explicit DriveWatch(Store& store) : store_(store) {}

  // Fails with kUnavailable if there is no report, or a drive is away, or has had an error since
  // the last check.
  Task<Status> Check();
  // Keeps checking for as long as MinIO may take to report a drive. A lone one hides nothing.
  Task<Status> AwaitFreshReport();

 private:
  Store& store_;
  std::optional<DriveReport> last_;
};

// `verdict`, or kUnavailable if `whole`, which a DriveWatch gave, says that drives may explain it.
Error UnlessDrivesExplain(Error verdict, const Status& whole);

// An object that MinIO wrote while drives were away may have no redundancy, and it gets that back
// only when it is asked for, once all have returned. This asks for each, newest first.
Task<> HealAll(Store& store);

// While this node leads, keeps asking for every object, and more often for the newest. It starts
// over after each outage of a drive that MinIO reports.
Task<> HealAfterOutages(Store& store, std::function<bool()> leading);

}  // namespace varve
