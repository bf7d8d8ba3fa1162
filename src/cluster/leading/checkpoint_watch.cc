#include "cluster/leading/checkpoint_watch.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/quantities.h"

namespace varve {
namespace {

// Longer than the leader's heartbeat.
constexpr Duration kTick = 1s;
// A job that works reads or stores something, or commits a checkpoint, far more often than this.
constexpr Duration kPatience = 20s;
constexpr int kSuccessorsPatienceFactor = 10;

class CheckpointWatch {
 public:
  explicit CheckpointWatch(NodeContext& node) : node_(node), view_(node.replica.view()) {}

  void Tick() {
    // Time in which the log stood still does not count: the store was down, or this node paused.
    if (std::exchange(recorded_, view_.last_batch.slot) == view_.last_batch.slot) return;
    WatchPickup();
    const CheckpointId committed = view_.committed_checkpoint.id;
    const uint64_t progress = *node_.shared.environment.storage.progress;
    const bool progressed = std::exchange(progress_, progress) != progress;
    // No other leader would find more room in a full store.
    const bool flush_due = view_.generations.size() > 1 && !view_.state->store_full;
    const bool due = flush_due || pickup_due();
    if (std::exchange(committed_, committed) != committed || !due) {
      stuck_here_ = stuck_before_ = {};
    } else if (!view_.leading) {
      // If it is this follower's own pickup that hangs, the leader is not to blame.
      if (!pickup_due() || node_.replica.pickup_failing()) stuck_before_ += kTick;
      stuck_before_ += std::exchange(stuck_here_, {});
    } else if (progressed) {
      stuck_here_ = {};
    } else {
      stuck_here_ += kTick;
      HandOverIfStuck();
    }
  }

 private:
  bool pickup_due() const { return view_.checkpoint->id() < view_.committed_checkpoint.id; }

  void WatchPickup() {
    const bool adopted = std::exchange(pickups_, view_.pickups) != view_.pickups;
    picking_up_ = adopted || !pickup_due() ? Duration() : picking_up_ + kTick;
    if (picking_up_ != kPatience) return;
    spdlog::warn("a pickup has not finished in {}, so ingest cannot be pruned",
                 FormatDuration(kPatience));
  }

  void HandOverIfStuck() {
    if (stuck_here_ == kPatience) {
      spdlog::warn("checkpoints have made no progress for {}", FormatDuration(kPatience));
    }
    if (stuck_here_ < std::max(kPatience, kSuccessorsPatienceFactor * stuck_before_)) return;
    const auto may_succeed = [this](const Member& member) {
      return member.may_lead && member.name != node_.shared.self.name;
    };
    if (std::ranges::none_of(node_.shared.members(), may_succeed)) return;
    spdlog::warn("this leader cannot checkpoint, so it hands over");
    node_.role->OnRetire();
  }

  NodeContext& node_;
  const View& view_;
  // As of the last tick.
  Slot recorded_;
  CheckpointId committed_;
  uint64_t progress_ = 0;
  uint64_t pickups_ = 0;

  Duration picking_up_{};
  // How long the next checkpoint has been stuck in this node's epoch, and in earlier ones.
  Duration stuck_here_{};
  Duration stuck_before_{};
};

}  // namespace

Task<> WatchCheckpoints(NodeContext& node) {
  for (CheckpointWatch watch(node);; watch.Tick()) co_await Sleep(kTick);
}

}  // namespace varve
