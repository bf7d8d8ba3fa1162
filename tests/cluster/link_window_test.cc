#include "cluster/forwarding/link_window.h"

#include <gtest/gtest.h>

namespace varve {
namespace {

// How much may be sent beyond the spare bytes, once a burst of 1,000 KiB has taken this long.
size_t CreditAfterBurst(Duration took) {
  const Tuning tuning;
  const Instant began{1h};
  LinkWindow window(tuning);
  window.OnSent(1000 * kKiB, began);
  const uint64_t mark = window.sent();
  window.OnCarried(mark, 0s, began + took);
  while (window.has_room()) window.OnSent(kKiB, began + took);
  return window.sent() - mark - 2 * tuning.window_spare_bytes;
}

TEST(LinkWindow, CreditsAQuickBurstInFull) { EXPECT_EQ(CreditAfterBurst(10ms), 1000 * kKiB); }

TEST(LinkWindow, CreditsASlowBurstAtItsTrueRate) { EXPECT_EQ(CreditAfterBurst(1s), 300 * kKiB); }

}  // namespace
}  // namespace varve
