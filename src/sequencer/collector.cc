#include "sequencer/collector.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/hooks.h"
#include "base/limits.h"
#include "compaction/jobs.h"

namespace varve {
namespace {

// How often to look whether the nodes have let go of a checkpoint.
constexpr Duration kRetireCheckInterval = 100ms;
constexpr Duration kRetryPause = 1s;
constexpr Duration kLongestRetryPause = 30s;

}  // namespace

Collector::Collector(RootWriter roots, const Census& census, Reserve& reserve, Executor& executor,
                     Epoch epoch, Duration patience)
    : roots_(roots),
      census_(census),
      reserve_(reserve),
      executor_(executor),
      epoch_(epoch),
      patience_(patience) {
  tasks_.Spawn(RootLoop());
  tasks_.Spawn(SweepLoop());
  tasks_.Spawn(RootSweepLoop());
}

void Collector::Add(CheckpointPtr checkpoint, Slot confirmed) {
  // While roots cannot be written, only the newest of those that wait for one matters.
  constexpr size_t kMostKept = 256;
  if (kept_.size() == kMostKept) kept_.pop_back();
  kept_.push_back({std::move(checkpoint), confirmed, Now()});
  added_.Notify();
}

Future<Status> Collector::CollectAllBefore(CheckpointId checkpoint, Slot cut) {
  demand_ = {checkpoint, cut};
  root_written_.Notify();
  return demand_->done.future();
}

Task<> Collector::RootLoop() {
  for (;;) {
    while (kept_.empty() || rooted_ == kept_.back().checkpoint->id()) co_await added_.Wait();
    Retire();
    const Manifest& newest = kept_.back().checkpoint->manifest();
    const Slot last_needless =
        inherited_retired_ ? kept_.front().checkpoint->manifest().cut.slot : Slot{};
    const CheckpointId id = newest.ref.id;
    const Result<Root> standing = co_await roots_.Publish(newest, kept_.back().confirmed);
    if (standing.Is(ErrorCode::kExists)) co_return;
    if (!standing.ok()) {
      if (standing.Is(ErrorCode::kFull)) {
        co_await reserve_.MakeRoom(0);
      } else {
        spdlog::warn("writing a root failed, and will be tried again: {}", standing.error());
      }
      // The log would soon take the room that has just been made.
      co_await Sleep(standing.Is(ErrorCode::kFull) ? kRetireCheckInterval : kRetryPause);
      continue;
    }
    PAUSE_POINT("checkpoint.root_written");
    rooted_ = id;
    milestone_ = MilestoneOf(standing->number + 1) - kRootsToAMilestone;
    last_needless_ = last_needless;
    root_written_.Notify();
  }
}

Task<> Collector::SweepLoop() {
  while (!rooted_) co_await root_written_.Wait();
  for (Retire(); !inherited_retired_; Retire()) co_await Sleep(kRetireCheckInterval);
  Instant retry_at = Instant::max();
  Duration pause = kRetryPause;
  const auto mark = std::make_shared<CollectionMark>();
  for (std::optional<std::pair<CheckpointId, Slot>> swept;;) {
    Retire();
    // The log usually stays for one more root, so that fewer nodes must jump over it.
    if (reserve_.full() || demand_) last_needless_ = kept_.front().checkpoint->manifest().cut.slot;
    const std::pair goal(
        kept_.front().checkpoint->id(),
        reprieves_.empty() ? last_needless_ : std::min(last_needless_, reprieves_.front().after));
    if (!MeetsDemand(goal.second) && swept == goal && Now() < retry_at) {
      const bool waits = kept_.size() > 1 || !reprieves_.empty();
      co_await root_written_.WaitUntil(
          std::min(retry_at, waits ? Now() + kRetireCheckInterval : Instant::max()));
      continue;
    }
    const int64_t milestone = milestone_;
    const Status done = co_await CollectUpTo(goal.second, mark);
    if (done.Is(ErrorCode::kNotYet)) continue;
    // What is left must not hold up the rest, since it may never go.
    swept = goal;
    reserve_.OnSwept(goal.first);
    swept_milestone_ = milestone;
    swept_.Notify();
    retry_at = done.ok() ? Instant::max() : Now() + pause;
    pause = done.ok() ? kRetryPause : std::min(2 * pause, kLongestRetryPause);
    if (!done.ok()) spdlog::warn("collection failed, and will be tried again: {}", done.error());
  }
}

bool Collector::MeetsDemand(Slot last) const {
  return demand_ && kept_.front().checkpoint->id() >= demand_->checkpoint && last >= demand_->cut;
}

Task<Status> Collector::CollectUpTo(Slot last, std::shared_ptr<CollectionMark> mark) {
  std::optional<Demand> demand;
  if (MeetsDemand(last)) demand.swap(demand_);
  mark->thorough = demand && !PLANTED_BUG("purge_sweeps_in_part");
  const Status done =
      co_await RunOn(executor_, [oldest = kept_.front().checkpoint, epoch = epoch_, last, mark] {
        return Collect(oldest, epoch, last, mark);
      });
  if (demand) demand->done.Set(done);
  const bool was_held = std::exchange(held_, done.Is(ErrorCode::kNotYet));
  if (held_ && !was_held) spdlog::info("collection waits: {}", done.error().message);
  if (held_) co_await Sleep(kRetryPause);
  co_return done;
}

Task<> Collector::RootSweepLoop() {
  Backoff backoff(kRetryPause, kLongestRetryPause);
  for (int64_t cleared = 1;;) {
    while (cleared == swept_milestone_) co_await swept_.Wait();
    const int64_t milestone = swept_milestone_;
    const Storage storage = kept_.front().checkpoint->storage();
    const Status done = co_await RunOn(executor_, [storage, milestone] {
      return CollectRoots(*storage.store, storage.cluster, milestone);
    });
    if (done.ok()) {
      cleared = milestone;
    } else {
      spdlog::warn("deleting old roots failed, and will be tried again: {}", done.error());
      co_await backoff.Wait();
    }
  }
}

bool Collector::MovesOn(Slot from, const Committed& committed) {
  const CheckpointId oldest = census_.holds().oldest_checkpoint;
  if (oldest >= committed.checkpoint->id()) return true;
  if (Now() < committed.at + patience_) return false;
  REACHED("collect.slow_node_left_behind");
  if (oldest != Holds().oldest_checkpoint)
    reprieves_.push_back({from, committed.at + kRequestTimeout});
  return true;
}

void Collector::Retire() {
  inherited_retired_ = inherited_retired_ || MovesOn({}, kept_.front());
  while (kept_.size() > 1 && kept_[1].checkpoint->id() <= rooted_ &&
         MovesOn(kept_[0].checkpoint->manifest().cut.slot, kept_[1])) {
    kept_.pop_front();
  }
  std::erase_if(reprieves_, [](const Reprieve& each) { return Now() >= each.until; });
}

}  // namespace varve
