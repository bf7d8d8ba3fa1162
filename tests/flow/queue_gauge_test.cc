#include "flow/queue_gauge.h"

#include <gtest/gtest.h>

namespace varve {
namespace {

constexpr Instant kStart;

TEST(QueueGauge, SeesNoQueueUntilItHasADelayToCompareWith) {
  QueueGauge gauge;
  EXPECT_EQ(gauge.Queued(1h, {.factor = 3, .margin = 1s}), 0s);
  gauge.Record(kStart, 10ms);
  EXPECT_FALSE(gauge.empty());
  gauge.Forget();
  EXPECT_TRUE(gauge.empty());
  EXPECT_EQ(gauge.Queued(1h), 0s);
}

TEST(QueueGauge, QueueIsWhatADelayHasBeyondTheLeastAndTheTolerance) {
  QueueGauge gauge;
  gauge.Record(kStart, 30ms);
  gauge.Record(kStart, 10ms);
  gauge.Record(kStart + 24h, 50ms);
  EXPECT_EQ(gauge.least(), 10ms);
  EXPECT_EQ(gauge.Queued(50ms), 40ms);
  EXPECT_EQ(gauge.Queued(5ms), 0s);
  EXPECT_EQ(gauge.Queued(50ms, {.factor = 1.5, .margin = 20ms}), 15ms);
  EXPECT_EQ(gauge.Queued(35ms, {.factor = 1.5, .margin = 20ms}), 0s);
}

TEST(QueueGauge, ForgetsADelayAfterOneOrTwoSpans) {
  QueueGauge gauge({.span = 10s});
  gauge.Record(kStart, 1ms);
  for (Duration since = 1s; since < 20s; since += 1s) gauge.Record(kStart + since, 50ms);
  EXPECT_EQ(gauge.least(), 1ms);
  gauge.Record(kStart + 20s, 60ms);
  EXPECT_EQ(gauge.least(), 50ms);
}

TEST(QueueGauge, CreepsUpToALongerDelayAndFallsAtOnce) {
  QueueGauge gauge({.creep = 200});
  gauge.Record(kStart, 10ms);
  gauge.Record(kStart + 1s, 50ms);
  EXPECT_EQ(gauge.least(), 15ms);
  gauge.Record(kStart + 1min, 50ms);
  EXPECT_EQ(gauge.least(), 50ms);
  gauge.Record(kStart + 1min, 2ms);
  EXPECT_EQ(gauge.least(), 2ms);
}

}  // namespace
}  // namespace varve
