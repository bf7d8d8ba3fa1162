// The order in which small gets leave a long line.
#include <atomic>
#include <thread>

#include "tests/store/s3_servers.h"

namespace varve {
namespace {

// Readers who replace each answer would starve the old gets, if the newest went first.
TEST(S3Line, KeepsItsOrderWhileTheOldestGetCanStillBeInTime) {
  using Clock = std::chrono::steady_clock;
  constexpr int kGets = 300;
  std::atomic<Instant> began = kLongAgo;
  std::atomic<int> seen = 0;
  const MockS3 server([&](const MockS3::Request& request) {
    const int place = ++seen;
    // A busy machine can hold the line up for so long that it is rightly given up.
    if (request.target.ends_with("newest") && Clock::now() < began.load() + 2500ms) {
      EXPECT_GT(place, 64);
    }
    std::this_thread::sleep_until(began.load() + 2s);
    return MockS3::Response{200, "bytes"};
  });
  BlockingStore store({.url = "s3://bucket/p"});
  std::vector<Future<Result<Bytes>>> older;
  began = Clock::now();
  while (older.size() < kGets) older.push_back(store.async().Get("older", {.size = 5}));
  EXPECT_EQ(store.Text("newest", {.size = 5}), "bytes");
}

}  // namespace
}  // namespace varve
