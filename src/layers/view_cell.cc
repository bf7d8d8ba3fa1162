#include "layers/view_cell.h"

#include <algorithm>

#include "base/limits.h"

namespace varve {
namespace {

ViewPtr Aged(ViewPtr view, Instant noticed_at, Duration lost) {
  if (lost == 0s || view->freshness.vouched_at > noticed_at) return view;
  const auto aged = std::make_shared<View>(*view);
  Freshness& freshness = aged->freshness;
  freshness.lease_until = freshness.lull_until = kLongAgo;
  freshness.vouched_at = std::max(freshness.vouched_at - lost, kLongAgo);
  if (freshness.fresh_at <= noticed_at) {
    freshness.fresh_at = std::max(freshness.fresh_at - lost, kLongAgo);
  }
  return aged;
}

}  // namespace

void ViewCell::Publish(ViewPtr view) {
  std::unique_lock lock(mutex_);
  view = Aged(std::move(view), freeze_noticed_at_, lost_);
  Replace(std::move(view), std::move(lock));
}

void ViewCell::Age(Instant noticed_at, Duration lost) {
  std::unique_lock lock(mutex_);
  lost = std::min<Duration>(lost, 24h);
  // Anything older is past the limit on lag as it is.
  lost_ = noticed_at < freeze_noticed_at_ + kMaxLag ? lost_ + lost : lost;
  freeze_noticed_at_ = noticed_at;
  if (!view_) return;
  ViewPtr view = Aged(view_, noticed_at, lost);
  Replace(std::move(view), std::move(lock));
}

void ViewCell::Replace(ViewPtr view, std::unique_lock<std::mutex> lock) {
  view_.swap(view);
  const std::vector<Promise<Unit>> watchers = std::exchange(watchers_, {});
  version_.fetch_add(1);
  lock.unlock();
  for (const Promise<Unit>& watcher : watchers) watcher.Set({});
}

ViewPtr ViewCell::Load() const {
  const std::lock_guard lock(mutex_);
  return view_;
}

Future<Unit> ViewCell::Changed(uint64_t seen) {
  const std::lock_guard lock(mutex_);
  return version() > seen ? Future<Unit>::Ready({}) : watchers_.emplace_back().future();
}

}  // namespace varve
