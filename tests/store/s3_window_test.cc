#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "store/s3/window.h"

namespace varve {
namespace {

constexpr StoreTuning kTuning;

// The window's size after many answers, from a store that takes `latency(gets at once)` for each.
size_t SettledWindow(Window& window, Instant& now, const std::function<Duration(int)>& latency) {
  for (int answer = 0; answer < 5000; ++answer) {
    window.Record(now += 1ms, latency(static_cast<int>(window.size())), true);
  }
  return window.size();
}

TEST(S3Window, OpensForADistantStoreAndClosesForOneThatQueues) {
  Window window(8, 128, kTuning);
  Instant now;
  EXPECT_EQ(SettledWindow(window, now, [](int) { return 60ms; }), 128);
  EXPECT_NEAR(SettledWindow(window, now, [](int gets) { return gets * 10ms; }), 16, 1);
  EXPECT_EQ(SettledWindow(window, now, [](int) { return 1s; }), 8);
}

TEST(S3Window, StaysOpenForAStoreThatIsALittleSlowerAndSoonOpensForOneThatIsMuchSlower) {
  Window window(8, 128, kTuning);
  Instant now;
  SettledWindow(window, now, [](int) { return 1ms; });
  EXPECT_EQ(SettledWindow(window, now, [](int) { return 30ms; }), 128);
  EXPECT_EQ(SettledWindow(window, now, [](int) { return 100ms; }), 8);
  EXPECT_EQ(SettledWindow(window, now, [](int) { return 100ms; }), 128);
}

TEST(S3Window, OpensForAnIdleStoreWhoseTimesVaryAsAmazonsDo) {
  Window window(8, 128, kTuning);
  Instant now;
  std::mt19937_64 random(1);                     // NOLINT(cert-msc*)
  std::lognormal_distribution factor(0.0, 0.6);  // Its p99 is four times its median.
  const auto latency = [&](int) {
    return std::chrono::duration_cast<Duration>(factor(random) * 30ms);
  };
  EXPECT_GT(SettledWindow(window, now, latency), 120);
}

TEST(S3Window, ClosesToOneWhileThrottledAndSoonOpensAgain) {
  Window window(8, 128, kTuning);
  Instant now;
  SettledWindow(window, now, [](int) { return 60ms; });
  for (int answer = 0; answer < 200; ++answer) window.RecordThrottled(now);
  EXPECT_EQ(window.size(), 1);
  for (int answer = 0; answer < 512; ++answer) window.Record(now + 2s, 60ms, true);
  EXPECT_EQ(window.size(), 128);
}

// The mean size, once it has settled, if the store throttles this share of so many gets at once.
double MeanWindow(const std::function<double(size_t)>& throttled_share) {
  constexpr int kRequests = 10'000;
  Window window(8, 128, kTuning);
  Instant now;
  std::mt19937_64 random(1);  // NOLINT(cert-msc*)
  double mean = 0;
  for (int request = -kRequests; request < kRequests; ++request) {
    if (std::bernoulli_distribution(throttled_share(window.size()))(random)) {
      window.RecordThrottled(now);
    }
    window.Record(now += 1ms, 60ms, true);
    if (request >= 0) mean += static_cast<double>(window.size()) / kRequests;
  }
  return mean;
}

TEST(S3Window, StaysOpenIfTheShareThatIsThrottledDoesNotFallWithIt) {
  for (const double share : {0.1, 0.3, 0.5}) {
    EXPECT_GT(MeanWindow([share](size_t) { return share; }), 64) << share;
  }
}

TEST(S3Window, SettlesALittleAboveWhatTheStoreAllows) {
  const auto past_twenty = [](size_t gets) {
    return std::max(1 - (20 / static_cast<double>(gets)), 0.0);
  };
  EXPECT_NEAR(MeanWindow(past_twenty), 25, 5);
}

}  // namespace
}  // namespace varve
