#include "store/request_waits.h"

#include "base/striped.h"

namespace varve {
namespace {

// Never destroyed, since a thread that was left on a hung disk may answer during the exit.
Striped<WaitsByOperation>& Waits() {
  static auto& waits = *new Striped<WaitsByOperation>;
  return waits;
}

}  // namespace

void StoreStopwatch::Stop() const {
  const auto wait = std::chrono::ceil<Duration>(std::chrono::steady_clock::now() - began_);
  Waits().Update([&](WaitsByOperation& own) { own[static_cast<size_t>(operation_)].Add(wait); });
}

WaitsByOperation StoreWaits() {
  WaitsByOperation all;
  Waits().ForEach([&](const WaitsByOperation& some) {
    for (size_t i = 0; i < all.size(); ++i) all[i].Merge(some[i]);
  });
  return all;
}

}  // namespace varve
