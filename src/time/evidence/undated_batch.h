#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/epoch.h"
#include "time/evidence/calendar.h"

namespace varve {

// A batch that the timeline does not cover yet. If its leader dies, the next one dates it (F9).
struct UndatedBatch {
  ClusterTime closed;
  bool has_commits = true;
  Instant read_at;
  // Its last record.
  Epoch epoch;
  Slot slot;
  // Its leader's own dates for it, or for all that a checkpoint holds.
  std::optional<Stamping> stamping;
  std::vector<Calendar::Line> lines;
  // The store's date for that record, once a leader has asked.
  std::optional<Timestamp> landed;
  // Its leader's later word may show that it was closed this long before `read_at`.
  Duration age_when_read{};
  std::vector<LateConfirmation> confirmed_late;  // As in the Batch.
  // By the log, it had not taken effect this long after its close. Set once a leader has asked.
  Duration under_way{};
  bool changes_rows = true;
  Timestamp confirmed_ts;  // By its leader, when that closed it.
  Instant applied_at;      // No LATEST read that was sent after this lacked it.
  // A timestamp by which the batch was confirmed, if the log does not say when that was.
  std::optional<Timestamp> in_doubt_until;
  // It may have taken effect before its record landed (H2).
  bool may_precede_record = false;
};
using UndatedBatches = std::deque<UndatedBatch>;

}  // namespace varve
