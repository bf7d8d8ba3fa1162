#include "log/tail_search.h"

#include <gmock/gmock.h>

namespace varve {
namespace {

constexpr Slot kAfter{4};

// The number of the last entry of that record.
constexpr uint64_t kStored = 100;

TailSearch NewSearch(std::optional<uint64_t> synced = {}) {
  return {{.id = {1, 1}, .seats = {{1, "a"}, {2, "b"}, {3, "c"}}, .synced = synced}, kAfter};
}

// Each slot has two entries.
SeatTail Disk(ProcessId seat, uint32_t entries, bool unreadable = false) {
  SeatTail tail{
      .seats = {seat}, .unreadable = unreadable, .confirmed = kAfter, .reach = kStored + entries};
  for (uint32_t i = 0; i < entries; ++i) {
    tail.entries.push_back({.slot = kAfter + 1 + i / 2, .index = i % 2, .number = kStored + 1 + i});
  }
  return tail;
}

SeatTail Without(int position, SeatTail tail) {
  tail.entries.erase(tail.entries.begin() + position);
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
  for (const ProcessId seat : {1, 2, 3}) search.Hear(Disk(seat, 1, /*unreadable=*/true));
  EXPECT_FALSE(search.complete());
  search.Hear(Disk(3, 4));
  EXPECT_TRUE(search.complete());
}

TEST(TailSearch, AnOldDiskDoesNotVouchForDamagedOnes) {
  TailSearch search = NewSearch();
  search.Hear(Disk(1, 1));
  search.Hear(Without(3, Disk(2, 6)));
  search.Hear(Without(3, Disk(3, 6)));
  EXPECT_FALSE(search.complete());
  EXPECT_EQ(search.longest().size(), 3);
}

TEST(TailSearch, DisksFillEachOthersGaps) {
  TailSearch search = NewSearch();
  search.Hear(Without(0, Disk(1, 6)));
  search.Hear(Without(3, Disk(2, 5)));
  search.Hear(Disk(3, 2));
  EXPECT_TRUE(search.complete());
  EXPECT_EQ(search.longest().size(), 6);
}

TEST(TailSearch, TheLastRecordShowsThatEverySeatIsOld) {
  TailSearch search = NewSearch(kStored);
  for (const ProcessId seat : {1, 2, 3}) {
    search.Hear({.seats = {seat}, .live = seat == 1, .reach = kStored - 1});
  }
  EXPECT_FALSE(search.complete());
  search.Hear(Disk(2, 0));
  EXPECT_TRUE(search.by_disks());
}

// The damaged ones may have lost their last entries too.
TEST(TailSearch, ADamagedDiskShowsThatTheWholeOneIsOld) {
  TailSearch search = NewSearch();
  SeatTail damaged = Without(0, Disk(2, 4));
  damaged.entries.back().synced = kStored + 3;
  search.Hear(Disk(1, 2));
  search.Hear(damaged);
  search.Hear(Without(1, Disk(3, 4)));
  EXPECT_FALSE(search.complete());
  EXPECT_EQ(search.longest().size(), 4);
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
