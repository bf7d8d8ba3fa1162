#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "layers/changes.h"
#include "layers/query.h"
#include "proposal/command.h"

namespace varve::sim {

// What the cluster should hold: every version of every key, in a plain map. It shares no logic with
// the engine.
class Oracle {
 public:
  // Applies the commit without judging it. Commits may come in any order, and again.
  void Apply(Timestamp ts, const Commit& commit);

  // The receipt's number if the commit came 1 us after `at`, or kConflict or kInvalid.
  Result<int64_t> Judge(Timestamp at, const Commit& commit) const;

  Entry Get(Timestamp at, const std::string& key) const;
  // All the rows, in key order.
  std::vector<PageRow> Scan(Timestamp at, const KeyRange& range = {}) const;
  // Newest first, back to the beginning.
  std::vector<HistoryEntry> History(Timestamp at, const std::string& key) const;
  // The timestamps at which a key expired, or will unless it is written first.
  std::set<Timestamp> Expiries() const;
  // By version and then by key, each with the value before it. A leader deletes an expired row when
  // it likes, so of the deletes that were `seen`, those count that were the first after an expiry.
  using Deletes = std::map<std::string, std::set<Timestamp>>;
  std::vector<KeyChange> Changes(Timestamp since, Timestamp until, const KeyRange& range = {},
                                 const Deletes& seen = {}) const;

 private:
  // A key expires as if it had been deleted then, unless it has a later version by then.
  struct Version {
    std::optional<Bytes> value;
    Timestamp expires_ts;
  };
  using Versions = std::map<Timestamp, Version, std::greater<>>;
  using Rows = std::map<std::string, Versions>;

  static void Fold(const Commit& commit, const Op& op, Timestamp ts, Versions& versions);
  // Folds the commits that are not yet in `rows_`.
  const Rows& rows() const;
  // What a commit 1 us after `at` finds of the key, and when that last changed.
  std::pair<Entry, Timestamp> Before(Timestamp at, const std::string& key) const;

  std::map<Timestamp, Commit> commits_;
  mutable Rows rows_;
  mutable Timestamp folded_;
};

bool Contains(const KeyRange& range, std::string_view key);

}  // namespace varve::sim
