#include "custody/log_walk.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/async.h"
#include "catalog/roots.h"

namespace varve {
namespace {

constexpr Duration kShortestPause = 1s;
constexpr Duration kLongestPause = 30s;
// A long log on a slow store must not be listed all the time.
constexpr int kPauseInWalks = 20;
// For a checkpoint to cover a gap. Counted in walks, since it gets nowhere while the node is
// paused.
constexpr int kWalksAllowed = 10;

// A record up to `last` that is missing, and that the newest root does not cover. A leader begins
// with a checkpoint, which covers all earlier epochs.
Task<Result<std::optional<LogPosition>>> FindGap(Store& store, Roots& roots, LogPosition last) {
  CO_ASSIGN_OR_RETURN(const Root root, co_await roots.Advance());
  if (root.cut_epoch != last.epoch || root.cut_slot >= last.slot) co_return std::nullopt;
  const NameRange range(RecordName({last.epoch, root.cut_slot}), RecordName(last));
  CO_ASSIGN_OR_RETURN(const auto listed,
                      co_await store.List(std::string(kLogPrefix), range, Lane::kBulk));
  for (LogPosition each = last; each.slot > root.cut_slot; each.slot = each.slot - 1) {
    const std::string name = RecordName(each);
    if (std::ranges::binary_search(listed, name, {}, &ObjectInfo::name)) continue;
    CO_ASSIGN_OR_RETURN(const bool held, co_await store.Exists(name, Lane::kBulk));
    if (held) continue;
    // It may have been collected meanwhile (L5).
    CO_ASSIGN_OR_RETURN(const Root newest, co_await roots.Advance());
    co_return each.slot > newest.cut_slot ? std::optional(each) : std::nullopt;
  }
  co_return std::nullopt;
}

}  // namespace

Task<> WalkLog(OwnedStore& store, ClusterId cluster, LastLed last_led,
               std::function<void()> ask_for_checkpoint) {
  Roots roots(store, cluster);
  std::optional<LogPosition> open;  // The first gap that was found, until it is gone.
  int walks = 0;                    // Since then.
  for (Duration pause = kShortestPause;;) {
    co_await Sleep(std::exchange(pause, kShortestPause));
    const std::optional<LogPosition> last = last_led();
    if (!last) continue;
    const Instant began = Now();
    const Result<std::optional<LogPosition>> found = co_await FindGap(store, roots, *last);
    const std::optional<LogPosition> gap = found.ok() ? *found : std::nullopt;
    if (!gap) {
      if (found.ok()) open.reset();
      pause = std::clamp(kPauseInWalks * Elapsed(began, Now()), kShortestPause, kLongestPause);
      continue;
    }
    if (!open || open->slot <= roots.known().cut_slot) {
      spdlog::warn(
          "{} was confirmed, but is missing from the store. Making a checkpoint to cover it",
          RecordName(*gap));
      open = gap;
      walks = 0;
    }
    // If the root has gone too, so may the tables that a checkpoint would build on.
    const Result<bool> rooted =
        co_await store.Exists(roots.NameOf(roots.known().number), Lane::kBulk);
    if (++walks > kWalksAllowed || (rooted.ok() && !*rooted)) {
      store.Suspect(*gap);
    } else {
      ask_for_checkpoint();
    }
  }
}

}  // namespace varve
