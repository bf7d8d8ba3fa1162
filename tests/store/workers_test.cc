#include "store/workers.h"

#include <latch>

#include <gmock/gmock.h>

namespace varve {
namespace {

TEST(Workers, RunAsManyJobsAtOnceAsTheyHaveThreads) {
  std::latch all_begun(4);
  Workers workers(4);
  for (int job = 0; job < 4; ++job) workers.Post([&] { all_begun.arrive_and_wait(); });
  all_begun.wait();
  EXPECT_EQ(workers.waiting(), 0);
}

TEST(Workers, RunADelayedJobNoSoonerAndHoldUpNoOther) {
  std::promise<std::chrono::steady_clock::time_point> ran;
  Workers workers(1);
  const auto began = std::chrono::steady_clock::now();
  workers.PostAfter(1h, [] { ADD_FAILURE(); });
  workers.PostAfter(20ms, [&] { ran.set_value(std::chrono::steady_clock::now()); });
  EXPECT_GE(ran.get_future().get() - began, 20ms);
  EXPECT_EQ(workers.waiting(), 1);
}

TEST(Workers, LoseNoJobOfManyPosters) {
  constexpr int kPosters = 4;
  constexpr int kJobsEach = 5000;
  std::atomic<int> ran = 0;
  std::promise<void> all_ran;
  Workers workers(3);
  std::vector<std::jthread> posters(kPosters);
  for (std::jthread& poster : posters) {
    poster = std::jthread([&] {
      for (int job = 0; job < kJobsEach; ++job) {
        workers.Post([&] {
          if (++ran == kPosters * kJobsEach) all_ran.set_value();
        });
      }
    });
  }
  all_ran.get_future().wait();
  EXPECT_EQ(workers.waiting(), 0);
}

}  // namespace
}  // namespace varve
