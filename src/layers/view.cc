#include "layers/view.h"

#include <ranges>

#include "base/hooks.h"

namespace varve {

size_t View::ingest_bytes() const {
  size_t bytes = 0;
  for (const auto& generation : generations) bytes += generation->bytes();
  return bytes;
}

ClusterTime View::EstimateTime(Instant now) const {
  if (!heard.time) return applied;
  const Timestamp ts = heard.time->ts + Elapsed(heard.at, now);
  return ts > applied.ts ? ClusterTime{ts, heard.time->gained} : applied;
}

std::optional<ClusterTime> View::WritersTime(Timestamp since, Instant now) const {
  // A word may be ahead of later timestamps by one slew of the clock.
  if (!heard.time || heard.time->ts < since + kClockGrain || heard.epoch != last_batch.epoch)
    return std::nullopt;
  return EstimateTime(now);
}

std::optional<RowView> View::FindInIngest(Space space, std::string_view key,
                                          Timestamp after_ts) const {
  for (const auto& generation : generations | std::views::reverse) {
    if (const std::optional<RowView> row = generation->Find(space, key, applied.ts)) {
      return row->ts > after_ts ? row : std::nullopt;
    }
    if (generation->after_ts() <= after_ts) break;
  }
  return std::nullopt;
}

Status CheckRetained(Timestamp asked, const ClusterState& state) {
  if (asked < state.horizon) {
    return MakeError(ErrorCode::kTooOld,
                     "timestamp {} is below the horizon; the oldest readable is {}. Use a later "
                     "one, or PIN a timestamp to keep it",
                     asked, state.horizon);
  }
  for (const TimeSpan& tail : state.lost_tails) {
    if (!tail.Contains(asked) || PLANTED_BUG("lost_tail_served")) continue;
    return MakeError(
        ErrorCode::kTooOld,
        "the writes from timestamp {} to {} were lost with the deputies' disks. Use an "
        "earlier timestamp, or a later one",
        tail.from, tail.until - 1us);
  }
  const TimeSpan& lost = state.lost_history;
  if (!lost.Contains(asked)) return kOk;
  return MakeError(
      ErrorCode::kTooOld,
      "timestamp {} lies between the backup or the instant that this cluster was or "
      "may have been cloned or restored from, and its own start. Use {}, or a later one",
      asked, lost.until == Timestamp::Max() ? lost.from - 1us : lost.until);
}

Error TooNew(Timestamp asked, Timestamp now) {
  return MakeError(ErrorCode::kFuture,
                   "timestamp {} is ahead of the cluster's clock, which is at {}. Take timestamps "
                   "from NOW or from a reply",
                   asked, now);
}

}  // namespace varve
