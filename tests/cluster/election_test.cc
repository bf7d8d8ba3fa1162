#include "cluster/following/election.h"

#include <gtest/gtest.h>

namespace varve {
namespace {

using enum Election::Step;

constexpr Instant kBegin{1h};

// Times count from the reading of a leader's record.
class ElectionTest : public testing::Test {
 protected:
  ElectionTest() { Read({.lease = 1s}, 0s); }

  void Read(Record record, Duration at) {
    record.position = {{1, 10}, {++slot_}};
    tail_.OnRecord(record, kBegin + at);
  }
  void Knock(Duration at, Duration took = 1ms) {
    election_.OnKnocked(kBegin + at, kBegin + at + took);
  }
  Election::Step LookAt(Duration at, Duration took = 0s) const {
    return election_.Next(tail_, given_, kBegin + at, kBegin + at + took);
  }
  // Takes each step as it falls due, with a look every millisecond.
  Duration ClaimTime(Duration at = 0s) {
    for (; LookAt(at) != kClaim && at < 5min; at += 1ms) {
      if (LookAt(at) == kKnock) Knock(at);
    }
    return at;
  }

  int64_t slot_ = 0;
  Tail tail_;
  Election::Circumstances given_{.lease_setting = 1s, .request = 1ms};
  Election election_{"self"};
};

TEST_F(ElectionTest, ClaimsAsTheLeaseEnds) { EXPECT_EQ(ClaimTime(), 1050ms); }

TEST_F(ElectionTest, ClaimsOnlyByALookThatBeganAfterTheStoreAnsweredAKnock) {
  EXPECT_EQ(LookAt(5s), kKnock);
  Knock(5s);
  EXPECT_EQ(LookAt(5s, 10ms), kWait);
  EXPECT_EQ(LookAt(5010ms), kClaim);
}

TEST_F(ElectionTest, GivesTheLeaderTimeAfterAStoreThatHeldUpTheKnock) {
  Knock(1s, 4s);
  EXPECT_EQ(ClaimTime(5s), 5250ms);
}

TEST_F(ElectionTest, StartsOverWithEachRecord) {
  Knock(1s);
  Read({.lease = 1s}, 1010ms);
  EXPECT_EQ(LookAt(2s), kWait);
  EXPECT_EQ(LookAt(3s), kKnock);
}

TEST_F(ElectionTest, WaitsLongerOnASlowStore) {
  given_.request = 400ms;
  given_.requests_in_a_create = 2;
  EXPECT_EQ(ClaimTime(), 3200ms);
}

TEST_F(ElectionTest, NamedSuccessorClaimsAtOnceWithNoKnock) {
  given_.stagger = 30ms;
  Read({.handover = Successor{"self"}}, 0s);
  EXPECT_EQ(LookAt(0s), kClaim);
}

TEST_F(ElectionTest, LeavesAnotherSuccessorTheTimeThatItNeeds) {
  Read({.handover = Successor{"other", 7s}}, 0s);
  EXPECT_EQ(ClaimTime(), 7s);
}

TEST_F(ElectionTest, NodeThatComesLastWaitsOutEveryOthersStagger) {
  Read({.handover = Successor{}}, 0s);
  given_.stagger = 50ms;
  EXPECT_EQ(ClaimTime(), 50ms);
  given_.stagger = 0s;
  given_.comes_last = true;
  EXPECT_GT(ClaimTime(), 50ms);
}

TEST_F(ElectionTest, LeavesARivalTimeForItsStartAfterTheLease) {
  tail_.OnLastClaim(2, kBegin + 100ms);
  EXPECT_EQ(ClaimTime(100ms), 1050ms + 9ms + kLeastTimeForRival / 4);
}

TEST_F(ElectionTest, WaitsOnlyALeaseForTheFirstRival) {
  given_.lease_setting = 200ms;
  tail_.OnLastClaim(2, kBegin + 2s);
  EXPECT_EQ(ClaimTime(2s), 2200ms);
  tail_.OnLastClaim(3, kBegin + 2200ms);
  EXPECT_EQ(ClaimTime(2200ms), 2200ms + kLeastTimeForRival);
}

TEST_F(ElectionTest, WaitsEverLongerForRivalsThatCutEachOtherShort) {
  std::vector<Duration> waits;
  Duration at = 2s;
  for (int64_t number = 2; number < 10; ++number, at += waits.back()) {
    tail_.OnLastClaim(number, kBegin + at);
    waits.push_back(ClaimTime(at) - at);
  }
  EXPECT_EQ(waits, (std::vector<Duration>{1s, 1s, 2s, 4s, 8s, 16s, 32s, 32s}));
  tail_.OnLastClaim(10, kBegin + at);
  given_.won_last = true;
  EXPECT_EQ(ClaimTime(at) - at, 1s);
}

}  // namespace
}  // namespace varve
