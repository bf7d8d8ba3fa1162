#include "heap/page_pool.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

#include <gtest/gtest.h>

namespace varve {
namespace {

using Range = PagePool::Range;

template <typename Condition>
bool Eventually(Condition condition) {
  for (int tries = 0; tries < 60'000 && !condition(); ++tries) std::this_thread::sleep_for(1ms);
  return condition();
}

bool IsResident(Range range) {
  std::vector<unsigned char> pages(range.size() / getpagesize());
  return mincore(range.data(), range.size(), pages.data()) == 0 &&
         std::ranges::all_of(pages, [](unsigned char page) { return (page & 1) != 0; });
}

bool HasSpare(const PagePool& pool) {
  return Eventually([&] { return pool.spare_bytes() >= PagePool::kLeastSpareBytes; });
}

TEST(PagePool, MemoryIsTouchedBeforeItIsHandedOut) {
  for (const bool huge_pages : {true, false}) {
    PagePool pool({.huge_pages = huge_pages});
    std::vector<Range> held;
    while (held.size() < 40) {
      ASSERT_TRUE(HasSpare(pool));
      EXPECT_TRUE(IsResident(held.emplace_back(pool.Take(768 * kKiB, false))));
    }
    for (const Range range : held) pool.Give(range);
  }
}

TEST(PagePool, AnIdlePoolStaysSmall) {
  const PagePool pool({.patience = 1ms});
  ASSERT_TRUE(HasSpare(pool));
  EXPECT_EQ(pool.mapped_bytes(), PagePool::kLeastSpareBytes);
}

TEST(PagePool, TheSpareGrowsWithUseUpToALimit) {
  PagePool pool({.patience = 1h});
  for (const auto& [used, spare] : {std::pair{64 * kMiB, 8 * kMiB}, {1024 * kMiB, 32 * kMiB}}) {
    const Range range = pool.Take(used, false);
    EXPECT_TRUE(Eventually([&] { return pool.spare_bytes() == spare; }));
    munmap(range.data(), range.size());
  }
}

TEST(PagePool, FreedMemoryIsUsedAgainAndZeroedOnRequest) {
  PagePool pool({.patience = 1h});
  const Range first = pool.Take(16 * kMiB, false);
  std::ranges::fill(first, std::byte{7});
  // Once the pool has grown again, it has finished with that miss, and will keep what it is given.
  ASSERT_TRUE(HasSpare(pool));
  const Range small = pool.Take(4 * kMiB, false);
  ASSERT_TRUE(HasSpare(pool));
  pool.Give(first);

  const Range second = pool.Take(16 * kMiB, true);
  EXPECT_TRUE(IsResident(second));
  EXPECT_EQ(std::ranges::count(second, std::byte{}), second.size());
  pool.Give(second);
  pool.Give(small);
}

TEST(PagePool, MemoryThatStaysUnusedGoesBackToTheSystem) {
  PagePool pool({.patience = 5ms});
  pool.Give(pool.Take(64 * kMiB, false));
  EXPECT_TRUE(Eventually([&] { return pool.mapped_bytes() == PagePool::kLeastSpareBytes; }));
}

TEST(PagePool, SpareMemoryThatIsOfNoUseToALargeRequestGoesBackAtOnce) {
  PagePool pool({.patience = 1h});
  pool.Give(pool.Take(100 * kMiB, false));
  const Range larger = pool.Take(160 * kMiB, false);
  EXPECT_TRUE(Eventually([&] { return pool.mapped_bytes() <= (160 + 20) * kMiB; }));
  pool.Give(larger);
}

TEST(PagePool, ARequestThatTheSystemRefusesGetsNothing) {
  PagePool pool({});
  EXPECT_TRUE(pool.Take(size_t{1} << 60, false).empty());
  EXPECT_TRUE(HasSpare(pool));
}

TEST(PagePool, ThreadsNeverShareMemory) {
  PagePool pool({.patience = 1ms});
  std::vector<std::jthread> threads;
  for (const size_t id : {1, 2, 3}) {
    threads.emplace_back([&pool, id] {
      for (size_t i = 0; i < 200; ++i) {
        const Range range = pool.Take((1 + i % 5) * id * 64 * kKiB, false);
        range.front() = range.back() = std::byte(id);
        std::this_thread::yield();
        EXPECT_TRUE(range.front() == std::byte(id) && range.back() == std::byte(id));
        pool.Give(range);
      }
    });
  }
}

}  // namespace
}  // namespace varve
