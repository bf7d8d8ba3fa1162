#include "log/tail_search.h"

#include <gmock/gmock.h>

namespace varve {
namespace {

constexpr Slot kAfter{4};

TailSearch NewSearch() { return {{.id = {1, 1}, .seats = {{1, "a"}, {2, "b"}, {3, "c"}}}, kAfter}; }

SeatTail Disk(ProcessId seat, uint32_t entries, bool damaged = false) {
  SeatTail tail{.seats = {seat}, .damaged = damaged, .confirmed = kAfter};
  for (uint32_t index = 0; index < entries; ++index) tail.entries.push_back({kAfter + 1, index});
  return tail;
}

TEST(TailSearch, TakesTheLongestOnceEveryDiskHasSpoken) {
  TailSearch search = NewSearch();
  search.Hear(Disk(1, 1));
  search.Hear(Disk(2, 5));
  search.Hear(Disk(2, 5));
  search.Hear({});
  EXPECT_FALSE(search.complete());
  EXPECT_THAT(search.WhatIsMissing(), testing::EndsWith("that c had"));
  search.Hear(Disk(3, 2));
  EXPECT_TRUE(search.by_disks());
  EXPECT_EQ(search.longest().size(), 5);
}

TEST(TailSearch, NeedsOneDiskThatIsNotDamaged) {
  TailSearch search = NewSearch();
  for (const ProcessId seat : {1, 2, 3}) search.Hear(Disk(seat, 1, /*damaged=*/true));
  EXPECT_FALSE(search.complete());
  search.Hear(Disk(3, 4));
  EXPECT_TRUE(search.complete());
}

TEST(TailSearch, RefusesAStoreThatIsBehindASeat) {
  TailSearch search = NewSearch();
  search.Hear({.seats = {1}, .live = true, .confirmed = kAfter + 1});
  EXPECT_FALSE(search.complete());
}

TEST(TailSearch, PassesOverAnAnswerWithAGap) {
  TailSearch search = NewSearch();
  SeatTail tail = Disk(1, 3);
  tail.live = true;
  tail.entries.erase(tail.entries.begin() + 1);
  search.Hear(tail);
  EXPECT_FALSE(search.complete());
}

}  // namespace
}  // namespace varve
