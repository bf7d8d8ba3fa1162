#include "layers/view_cell.h"

#include <algorithm>

#include "base/limits.h"

namespace varve {

ViewPtr ViewCell::Aged(ViewPtr view, std::span<const Freeze> freezes) {
  if (freezes.empty()) return view;
  const Instant noticed_at = freezes.back().noticed_at;
  // The store's clock may have stopped too, and the log takes this long to tell of a leader's
  // freeze.
  const bool may_lack_freeze = freezes.back().lost > kLongPause &&
                               view->applied_by < noticed_at + 2s &&
                               view->freshness.StoreDateAt(noticed_at) < freezes.back().shown_by;
  const bool predates = view->freshness.Predates(noticed_at);
  if (!predates && !may_lack_freeze) return view;
  const auto aged = std::make_shared<View>(*view);
  if (may_lack_freeze) aged->freshness.ForgetStoreDate();
  if (predates) aged->freshness.Age(freezes);
  return aged;
}

ViewPtr ViewCell::Proved(ViewPtr view) const {
  if (proof_.moment <= view->freshness.proved_at) return view;
  const auto proved = std::make_shared<View>(*view);
  proved->freshness.Credit(proof_);
  return proved;
}

void ViewCell::Publish(ViewPtr view) {
  std::unique_lock lock(mutex_);
  published_.swap(view);
  Replace(Aged(Proved(published_), freezes_), lock);
}

void ViewCell::Prove(Instant moment, Timestamp store_date) {
  std::unique_lock lock(mutex_);
  if (moment <= proof_.moment) return;
  proof_.moment = moment;
  proof_.store_date = store_date;
  Replace(Aged(Proved(published_), freezes_), lock);
}

void ViewCell::Age(Instant noticed_at, Duration lost) {
  std::unique_lock lock(mutex_);
  // Whatever predates those is past the limit on lag as it is.
  std::erase_if(freezes_, [&](const Freeze& old) { return old.noticed_at + kMaxLag < noticed_at; });
  freezes_.push_back({noticed_at, std::min<Duration>(lost, 24h)});
  if (!view_) return;
  if (view_->freshness.store_date != Timestamp{}) {
    freezes_.back().shown_by = view_->freshness.StoreDateAt(noticed_at) + lost - 1500ms;
  }
  Replace(Aged(view_, std::span(freezes_).last(1)), lock);
}

void ViewCell::Replace(ViewPtr view, std::unique_lock<std::mutex>& lock) {
  view_.swap(view);
  const std::vector<Promise<Done>> watchers = std::exchange(watchers_, {});
  version_.fetch_add(1);
  lock.unlock();
  for (const Promise<Done>& watcher : watchers) watcher.Set({});
}

ViewPtr ViewCell::Load() const {
  const std::lock_guard lock(mutex_);
  return view_;
}

Future<Done> ViewCell::Changed(uint64_t seen) {
  const std::lock_guard lock(mutex_);
  return version() > seen ? Future<Done>::Ready({}) : watchers_.emplace_back().future();
}

}  // namespace varve
