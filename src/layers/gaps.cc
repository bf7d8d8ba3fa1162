#include "layers/gaps.h"

#include <algorithm>
#include <utility>

#include "base/hooks.h"

namespace varve {
namespace {

bool Spans(const Gap& outer, const Gap& inner) {
  return outer.ReachesAsFar(inner, /*reverse=*/true) && outer.ReachesAsFar(inner, false);
}

}  // namespace

std::optional<Gap> Gaps::Find(std::string_view key, Timestamp at, bool reverse) const {
  const std::scoped_lock lock(mutex_);
  const Gap* best = nullptr;
  for (const Gap& gap : gaps_) {
    if ((gap.from > at && !PLANTED_BUG("gap_used_before_it_began")) || !gap.Holds(key)) continue;
    if (best == nullptr || gap.IsBetterThan(*best, reverse, at)) best = &gap;
  }
  if (best == nullptr) return std::nullopt;
  return *best;
}

void Gaps::Add(Gap gap, Timestamp horizon) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(gaps_, [&](const Gap& old) {
    const bool needless =
        gap.from <= std::max(old.from, horizon) && gap.until >= old.until && Spans(gap, old);
    if (needless) gap.worth += old.worth;
    return needless;
  });
  if (gaps_.size() == kCapacity) ForgetOne(horizon, gap);
  gaps_.push_back(std::move(gap));
}

// A queue leaves a chain of gaps, each a little longer and later than the last. The next in the
// chain inherits the worth of one that goes, so the chain thins out evenly.
void Gaps::ForgetOne(Timestamp horizon, Gap& newest) {
  // Compaction has probably dropped the rows of a gap that ended below the horizon.
  const auto least = std::ranges::min_element(
      gaps_, {}, [&](const Gap& gap) { return std::pair(gap.until >= horizon, gap.worth); });
  const auto heir =
      std::find_if(least + 1, gaps_.end(), [&](const Gap& gap) { return Spans(gap, *least); });
  if (heir != gaps_.end()) {
    heir->worth += least->worth;
  } else if (Spans(newest, *least)) {
    newest.worth += least->worth;
  }
  gaps_.erase(least);
}

}  // namespace varve
