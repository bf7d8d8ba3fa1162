#include "cli/store_reach.h"

#include <utility>

#include "base/async.h"
#include "base/limits.h"

namespace varve {
namespace {

// Even an idle log moves in this time.
constexpr Duration kLookInterval = 500ms;

}  // namespace

Task<> StoreReach::Watch(const OwnedStore& store, const Node& node) {
  for (Timestamp applied;; co_await Sleep(kLookInterval)) {
    const ViewPtr view = node.view();
    const bool moved = std::exchange(applied, view->applied_ts()) != view->applied_ts();
    if (store.answers() || view->leading) {
      looks_alone_ = 0;
    } else if (moved && !cut_off()) {
      ++looks_alone_;
    }
  }
}

bool StoreReach::cut_off() const { return looks_alone_ >= kMaxLag / kLookInterval; }

}  // namespace varve
