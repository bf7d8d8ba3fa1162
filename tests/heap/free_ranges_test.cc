#include "heap/free_ranges.h"

#include <algorithm>
#include <memory>
#include <random>
#include <vector>

#include <gtest/gtest.h>

namespace varve {
namespace {

using Range = FreeRanges::Range;

constexpr size_t kPage = 4 * kKiB;

class FreeRangesTest : public testing::Test {
 protected:
  std::vector<std::byte> room_ = std::vector<std::byte>(5 * kHugePageBytes);
  Range all_ = HugePagesIn(room_).first(4 * kHugePageBytes);
  FreeRanges free_;
};

TEST_F(FreeRangesTest, TakesFromTheSmallestRangeThatFits) {
  free_.Add(all_.subspan(0, 8 * kPage));
  free_.Add(all_.subspan(10 * kPage, 3 * kPage));
  free_.Add(all_.subspan(20 * kPage, kPage));
  EXPECT_EQ(free_.Take(2 * kPage).data(), &all_[11 * kPage]);
  EXPECT_TRUE(free_.Take(9 * kPage).empty());
}

TEST_F(FreeRangesTest, GivesUpOnlyWholeHugePages) {
  free_.Add(all_.subspan(kPage, all_.size() - 2 * kPage));
  EXPECT_EQ(free_.huge_page_bytes(), 2 * kHugePageBytes);
  EXPECT_TRUE(free_.TakeHugePages(kHugePageBytes - 1).empty());
  for (const size_t page : {1, 2}) {
    const Range taken = free_.TakeHugePages(kHugePageBytes + kPage);
    EXPECT_EQ(taken.data(), &all_[page * kHugePageBytes]);
    EXPECT_EQ(taken.size(), kHugePageBytes);
  }
  EXPECT_TRUE(free_.TakeHugePages(all_.size()).empty());
  EXPECT_FALSE(free_.Take(kHugePageBytes - kPage).empty());
  EXPECT_FALSE(free_.Take(kHugePageBytes - kPage).empty());
  EXPECT_EQ(free_.largest_bytes(), 0);
}

TEST_F(FreeRangesTest, PiecesNeverOverlapAndMergeAgainInAnyOrder) {
  std::mt19937 random(1);  // NOLINT(cert-msc*)
  std::vector<Range> held;
  free_.Add(all_);
  for (int round = 0; round < 10; ++round) {
    while (const size_t most = std::min<size_t>(free_.largest_bytes() / kPage, 40)) {
      std::ranges::fill(held.emplace_back(free_.Take((1 + random() % most) * kPage)), std::byte{1});
    }
    std::ranges::sort(held, {}, &Range::data);
    const std::byte* next = all_.data();
    for (const Range range : held) {
      ASSERT_EQ(range.data(), next);
      next += range.size();
    }
    ASSERT_EQ(next, std::to_address(all_.end()));
    std::ranges::shuffle(held, random);
    for (const size_t kept = held.size() / 2; held.size() > kept; held.pop_back()) {
      free_.Add(held.back());
    }
  }
  for (const Range range : held) free_.Add(range);
  EXPECT_EQ(free_.largest_bytes(), all_.size());
  EXPECT_EQ(free_.huge_page_bytes(), all_.size());
}

}  // namespace
}  // namespace varve
