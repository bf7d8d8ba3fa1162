#pragma once

#include <string>

#include "base/hooks.h"
#include "layers/space_rule.h"
#include "layers/timer.h"
#include "log/token_use.h"
#include "table/row.h"

namespace varve {

// For a space that keeps no versions: the horizon that must be reached before the row may go.
inline Timestamp DeadlineOf(const RowView& row, Space space) {
  const bool is_timer = kSpaceRules[space].retention == SpaceRule::Retention::kUntilDue;
  return is_timer ? TimerDue(row.key) : DeadlineOfToken(row.payload);
}

// Chooses the rows that outlive a merge (C1). It must be shown every row, in order.
class RowFilter {
 public:
  // Keeps everything.
  RowFilter() = default;
  // `older_beneath` says whether the tree may have older rows of these keys outside the merge.
  RowFilter(Space space, const ClusterState& state, bool older_beneath)
      : space_(space),
        horizon_(HorizonOf(space, state)),
        keeps_value_at_horizon_(!PLANTED_BUG("horizon_version_dropped")),
        keeps_delete_at_horizon_(older_beneath && !PLANTED_BUG("delete_dropped_early")) {}

  bool Keeps(const RowView& row) {
    if (kSpaceRules[space_].retention == SpaceRule::Retention::kUntilDue) {
      if (DeadlineOf(row, space_) <= horizon_) return false;
    } else if (row.ts > horizon_) {
      return true;
    } else if (!KeepsVersions(space_)) {
      return DeadlineOf(row, space_) > horizon_;
    }
    if (!keeps_value_at_horizon_ || row.key == settled_key_) return false;
    settled_key_ = row.key;
    // So an expired row stays, and hides older ones, until the leader has deleted it.
    if (IsExpiredAt(row.expires_ts(), horizon_) && PLANTED_BUG("expired_row_dropped")) return false;
    if (row.kind != RowKind::kDelete) return true;
    if (!keeps_delete_at_horizon_) REACHED("compaction.delete_dropped");
    return keeps_delete_at_horizon_;
  }

 private:
  Space space_ = Space::kRows;
  Timestamp horizon_;
  bool keeps_value_at_horizon_ = true;
  bool keeps_delete_at_horizon_ = true;
  // The last key whose newest row at or below the horizon has been seen. No key is empty.
  std::string settled_key_;
};

}  // namespace varve
