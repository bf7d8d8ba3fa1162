#include "cluster/leading/lulls.h"

#include <algorithm>

#include "base/counter.h"
#include "base/hooks.h"

namespace varve {
namespace {

Counter lulls("lulls", "Times this node, as leader, has promised to confirm nothing for a moment");

}  // namespace

Lulls::Lulls(NodeContext& node, Sequencer& sequencer, std::function<void(Instant)> announce)
    : node_(node), sequencer_(sequencer), announce_(std::move(announce)) {
  tasks_.Spawn(Run());
}

void Lulls::OnReadWaited(const std::string& follower) {
  if (!node_.shared.freezes.counted()) return;
  const Instant now = Now();
  if (now >= counted_since_ + node_.shared.tuning.lulls.counting_time) {
    counted_since_ = now;
    probes_ = 0;
    last_counted_.clear();
  }
  if (!wanted()) {
    // One client that polls can cause any number of probes, and must not slow every write.
    if (std::exchange(last_counted_, follower) == follower) return;
    if (++probes_ < node_.shared.tuning.probes_for_lulls) return;
  }
  wanted_until_ = now + node_.shared.tuning.lulls.linger;
  wanted_.Notify();
}

Task<> Lulls::Run() {
  const Duration length = node_.shared.tuning.lull;
  for (Instant end = kLongAgo;;) {
    const bool over = Now() >= end;
    if (over) {
      sequencer_.Release();
      while (!wanted()) co_await wanted_.Wait();
    }
    const Instant now = Now();
    // Only the lease keeps other nodes from confirming.
    const Instant next_end =
        std::min(now + length, node_.shared.views.Load()->freshness.promise.until);
    // When no write would wait for it, the next lull starts before this one ends.
    if (wanted() && (over || sequencer_.idle()) && next_end > now && sequencer_.Hold()) {
      REACHED(over ? "lulls.began" : "lulls.extended");
      lulls.Add();
      end = next_end;
      announce_(end);
    }
    const Instant halfway = now + length / 2;
    co_await SleepUntil(now < end ? std::min(halfway, end) : halfway);
  }
}

}  // namespace varve
