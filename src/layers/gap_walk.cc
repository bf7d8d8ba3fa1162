#include "layers/gap_walk.h"

#include <algorithm>
#include <utility>

#include "base/counter.h"
#include "base/hooks.h"

namespace varve {
namespace {

Counter passed_rows("scan_passed_rows", "Rows that scans stepped over, as deleted or too new");

}  // namespace

GapWalk::GapWalk(const View& view, Timestamp at, bool reverse, bool skips)
    : view_(view),
      tuning_(view.checkpoint->storage().tuning),
      at_(at),
      reverse_(reverse),
      skips_(skips),
      known_from_(view.horizon()) {}

Period GapWalk::PeriodAmongGaps(std::string_view key) {
  while (!entered_.empty() && !entered_.back().Holds(key)) entered_.pop_back();
  if (skips_ && passed_ > 0 && passed_ % tuning_.skip_interval() == 0) {
    std::optional<Gap> gap = view_.gaps->Find(key, at_, reverse_);
    if (gap && (entered_.empty() || gap->IsBetterThan(entered_.back(), reverse_, at_))) {
      REACHED("scan.gap_entered");
      known_from_ = std::max(known_from_, gap->from);
      entered_.push_back(*std::move(gap));
    }
  }
  if (entered_.empty()) return {.at = at_};

  const Gap& gap = entered_.back();
  Period period{PLANTED_BUG("gap_never_ends") ? at_ : std::min(gap.until, at_), at_};
  if (reverse_) {
    period.edge = gap.lower;
  } else if (gap.upper) {
    period.edge = *gap.upper;
  }
  return period;
}

void GapWalk::Pass(const RowView& row) {
  if (passed_++ == 0) {
    first_key_ = row.key;
    last_delete_ts_ = {};
  }
  if (row.ts > at_) return;
  const Timestamp expires_ts = row.expires_ts();
  if (expires_ts != Timestamp{} && PLANTED_BUG("gap_begins_before_expiry")) return;
  last_delete_ts_ = std::max({last_delete_ts_, row.ts, expires_ts <= at_ ? expires_ts : row.ts});
}

void GapWalk::EndStretchBefore(std::string_view key) {
  std::optional<std::string> edge;
  if (passed_ >= tuning_.skip_rows) edge = reverse_ ? EdgeAfter(key) : std::string(key);
  EndAtEdge(std::move(edge));
}

void GapWalk::EndAtEdge(std::optional<std::string> edge) {
  const size_t passed = std::exchange(passed_, 0);
  if (passed > 0) passed_rows.Add(passed);
  if (passed < tuning_.skip_rows) return;
  Gap gap{.from = std::max(known_from_, last_delete_ts_), .until = at_, .worth = passed};
  if (reverse_) {
    gap.lower = std::move(edge).value_or("");
    gap.upper = EdgeAfter(first_key_);
  } else {
    gap.lower = first_key_;
    gap.upper = std::move(edge);
  }
  // Rows that were too new may have been passed at a key that is present.
  if (gap.Holds(first_key_)) view_.gaps->Add(std::move(gap), view_.horizon());
}

}  // namespace varve
