#include "base/sole_owner.h"

#include <thread>

#include <gtest/gtest.h>

namespace varve {
namespace {

// With a bare use_count(), ThreadSanitizer reports a race here.
TEST(SoleOwner, ComesAfterWhatTheOtherOwnerDid) {
  const auto number = std::make_shared<int>(0);
  const std::jthread other([copy = number]() mutable {
    *copy = 1;
    copy.reset();
  });
  while (!IsSoleOwner(number)) std::this_thread::yield();
  EXPECT_EQ(*number, 1);
}

}  // namespace
}  // namespace varve
