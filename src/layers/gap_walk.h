#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "layers/view.h"
#include "table/row_cursor.h"

namespace varve {

// One page's use of its node's gaps (C2). A key in a gap can be present only if it has been written
// since, so the page needs none of the older rows there, in any layer. A long stretch that the page
// finds empty becomes a gap in turn.
class GapWalk {
 public:
  // A gap may hold rows that have expired, so a page that wants those `skips` none.
  GapWalk(const View& view, Timestamp at, bool reverse, bool skips);

  // Which rows of this key, and of those just after it, can decide what is present. Call it once
  // for each row. The result lasts until the next call.
  Period PeriodAt(std::string_view key) {
    return passed_ == 0 && entered_.empty() ? Period{.at = at_} : PeriodAmongGaps(key);
  }

  // The row gave the page nothing.
  void Pass(const RowView& row);
  // The key is present, or is left for the next page.
  void EndBefore(std::string_view key) {
    if (passed_ > 0) EndStretchBefore(key);
  }
  // The scan has come to the end of its range.
  void EndAtEdge(std::optional<std::string> edge);

 private:
  Period PeriodAmongGaps(std::string_view key);
  void EndStretchBefore(std::string_view key);

  const View& view_;
  const StorageTuning& tuning_;
  Timestamp at_;
  bool reverse_;
  bool skips_;

  // The gaps that the page is in, best last. A worse one must stay until it has been left, because
  // a layer may already have skipped to its end, past deletes that hide the rows of other layers.
  std::vector<Gap> entered_;
  // When the last of the gaps began that the page has entered, and at least the horizon, below
  // which deletes leave no trace.
  Timestamp known_from_;

  // The stretch since the last key that was present.
  size_t passed_ = 0;
  std::string first_key_;
  Timestamp last_delete_ts_;
};

}  // namespace varve
