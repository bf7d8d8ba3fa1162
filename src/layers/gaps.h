#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.h"

namespace varve {

// A range of keys of which none is present at any timestamp from `from` to `until`. History never
// changes, so that stays true for ever, whichever layers the rows move to.
struct Gap {
  bool Holds(std::string_view key) const { return lower <= key && (!upper || key < *upper); }
  // Whether a scan in this direction comes to its end no sooner than to the other's.
  bool ReachesAsFar(const Gap& other, bool reverse) const {
    return reverse ? lower <= other.lower : !upper || (other.upper && *upper >= *other.upper);
  }
  // Whether it leaves a scan at `at` fewer later rows to look at, or else reaches further.
  bool IsBetterThan(const Gap& other, bool reverse, Timestamp at) const {
    const auto order = std::min(until, at) <=> std::min(other.until, at);
    return std::is_eq(order) ? !other.ReachesAsFar(*this, reverse) : std::is_gt(order);
  }

  std::string lower;
  std::optional<std::string> upper;  // Not itself in the gap.
  Timestamp from;
  Timestamp until;
  // How many rows it would take to find it again.
  uint64_t worth = 0;
};

// The edge between `key` and all the keys after it.
inline std::string EdgeAfter(std::string_view key) { return std::string(key) + '\0'; }

// The gaps that one node's scans have found. Any thread may call.
class Gaps {
 public:
  static constexpr size_t kCapacity = 1024;

  // The best gap that holds `key` and began by `at`.
  std::optional<Gap> Find(std::string_view key, Timestamp at, bool reverse) const;
  // Forgets those that `gap` makes needless, and if there is still no room, the one worth least.
  void Add(Gap gap, Timestamp horizon);

 private:
  void ForgetOne(Timestamp horizon, Gap& newest);

  mutable std::mutex mutex_;
  std::vector<Gap> gaps_;
};

}  // namespace varve
