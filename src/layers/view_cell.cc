#include "layers/view_cell.h"

namespace varve {

void ViewCell::Publish(ViewPtr view) {
  std::vector<Promise<Unit>> watchers;
  {
    const std::lock_guard lock(mutex_);
    view_.swap(view);
    watchers_.swap(watchers);
    version_.fetch_add(1);
  }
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
