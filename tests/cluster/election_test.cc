#include "cluster/following/election.h"

#include <map>

#include <gtest/gtest.h>

namespace varve {
namespace {

using enum Election::State;
using enum Election::Contact;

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
  Election::State LookAt(Duration at, Duration took = 0s) const {
    return election_.Next(tail_, given_, kBegin + at, kBegin + at + took).state;
  }
  // Takes each step as it falls due, with a look every millisecond.
  Duration ClaimTime(Duration at = 0s) {
    for (; LookAt(at) != kClaiming && at < 5min; at += 1ms) {
      if (LookAt(at) == kKnocking) Knock(at);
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
  EXPECT_EQ(LookAt(5s), kKnocking);
  Knock(5s);
  EXPECT_EQ(LookAt(5s, 10ms), kWatching);
  EXPECT_EQ(LookAt(5010ms), kClaiming);
}

TEST_F(ElectionTest, GivesTheLeaderTimeAfterAStoreThatHeldUpTheKnock) {
  Knock(1s, 4s);
  EXPECT_EQ(ClaimTime(5s), 5250ms);
}

TEST_F(ElectionTest, StartsOverWithEachRecord) {
  Knock(1s);
  Read({.lease = 1s}, 1010ms);
  election_.Watch(tail_, given_.lease_setting, kLinked, kBegin + 1011ms, kBegin + 1011ms);
  EXPECT_EQ(LookAt(2s), kWatching);
  EXPECT_EQ(LookAt(3s), kKnocking);
}

// Twice as long as its own campaign took, and then three rounds.
TEST_F(ElectionTest, LeavesTheRivalThatReplacedItsClaimTimeForTheRunoff) {
  given_.request = 200ms;
  given_.requests_in_a_runoff = 5;
  tail_.OnLastClaim(2, kBegin);
  election_.OnOverwritten(2, kBegin, kBegin + 100ms);
  EXPECT_EQ(ClaimTime(100ms), 3300ms);
}

TEST_F(ElectionTest, WaitsLongerOnASlowStore) {
  given_.request = 400ms;
  given_.requests_in_a_create = 2;
  EXPECT_EQ(ClaimTime(), 3200ms);
}

TEST_F(ElectionTest, NamedSuccessorClaimsAtOnceWithNoKnock) {
  given_.stagger = 30ms;
  Read({.handover = Successor{"self"}}, 0s);
  EXPECT_EQ(LookAt(0s), kClaiming);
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
  EXPECT_EQ(ClaimTime(100ms), 1050ms + 9ms + 250ms);
}

TEST_F(ElectionTest, WaitsOnlyALeaseForRivalsThatOthersCutShort) {
  given_.lease_setting = 200ms;
  for (int64_t number = 2; number < 6; ++number) {
    tail_.OnLastClaim(number, kBegin + number * 1s);
    EXPECT_EQ(ClaimTime(number * 1s), number * 1s + 200ms);
  }
}

TEST_F(ElectionTest, WaitsTwiceAsLongForEachRivalThatItHasCutShort) {
  std::vector<Duration> waits;
  Duration at = 2s;
  for (int64_t number = 2; number < 16; number += 2, at += waits.back()) {
    tail_.OnLastClaim(number, kBegin + at);
    waits.push_back(ClaimTime(at) - at);
    election_.OnClaimed(tail_);
  }
  EXPECT_EQ(waits, (std::vector<Duration>{1s, 2s, 4s, 8s, 16s, 32s, 32s}));
}

TEST_F(ElectionTest, WaitsNoLongerForRivalsWhileTheStoreRefusesItsOwnCampaigns) {
  Duration at = 2s;
  for (int64_t number = 2; number < 10; number += 2, at += 1s) {
    tail_.OnLastClaim(number, kBegin + at);
    EXPECT_EQ(ClaimTime(at), at + 1s);
    election_.OnClaimed(tail_);
    election_.OnRefused();
  }
}

TEST_F(ElectionTest, WaitsNoLongerForClaimsThatNeverLanded) {
  tail_.OnLastClaim(2, kBegin + 2s);
  for (int tries = 0; tries < 3; ++tries) election_.OnClaimed(tail_);
  EXPECT_EQ(ClaimTime(2s), 3s);
}

TEST_F(ElectionTest, LeaderThatGaveUpDoesNotWaitForItself) {
  given_.held_last = true;
  EXPECT_EQ(LookAt(10s), kClaiming);
}

// The leader holds no lease. It last replied at time 0, and there are five members.
class BallotTest : public ElectionTest {
 protected:
  BallotTest() {
    tail_ = {};
    Read({}, 0s);
    given_.ask_stagger = 0s;
    Watch(0s);
    Watch(0s);
  }

  void Watch(Duration at, Election::Contact contact = kLinked) {
    election_.Watch(tail_, given_.lease_setting, contact, kBegin + replied_at_, kBegin + at);
  }
  Duration AskTime(Duration at = 0s) const {
    while (LookAt(at) == kWatching) at += 1ms;
    EXPECT_EQ(LookAt(at), kAsking);
    return at;
  }
  // The answers take 1 ms.
  void Ask(Duration at, const std::map<std::string, std::optional<Stance>>& answers) {
    Ballot& ballot = election_.OnAsked({{.number = tail_.last_claim,
                                         .holder = tail_.has_leader() ? "leader" : "",
                                         .asked = 4,
                                         .left = left_},
                                        kBegin + at});
    for (const auto& [name, stance] : answers) ballot.OnAnswer(name, stance, kBegin + at + 1ms);
  }

  static constexpr std::nullopt_t kRefuses = std::nullopt;
  const Stance agrees_;
  const Stance hears_{.hears = 1};
  Duration replied_at_{};
  std::set<std::string> left_;
};

TEST_F(BallotTest, ReplacesADeadLeaderAtOnce) {
  Watch(5ms, kLost);
  EXPECT_EQ(AskTime(), 5ms);
  Ask(5ms, {{"leader", kRefuses}, {"a", agrees_}, {"b", agrees_}});
  Read({}, 6ms);
  EXPECT_EQ(ClaimTime(6ms), 6ms);
}

TEST_F(BallotTest, GivesASilentLeaderTimeToAnswer) {
  EXPECT_EQ(AskTime(), 250ms);
  Ask(250ms, {{"a", agrees_}, {"b", agrees_}});
  EXPECT_EQ(ClaimTime(250ms), 300ms);
}

TEST_F(BallotTest, FailsWithoutAMajority) {
  Ask(250ms, {{"a", agrees_}, {"b", hears_}, {"c", hears_}});
  EXPECT_EQ(AskTime(250ms), 500ms);
  EXPECT_EQ(ClaimTime(500ms), 1s);
}

TEST_F(BallotTest, CountsNodesThatHaveLeftUnlessTheyRefuseTheLink) {
  left_ = {"b", "c"};
  Ask(250ms, {{"a", agrees_}});
  EXPECT_EQ(AskTime(250ms), 500ms);
  Ask(500ms, {{"a", agrees_}, {"b", kRefuses}, {"c", kRefuses}});
  EXPECT_EQ(ClaimTime(500ms), 550ms);
}

TEST_F(BallotTest, FailsIfTheLeaderAnswers) {
  Ask(250ms, {{"a", agrees_}, {"b", agrees_}, {"leader", Stance{.holds = 1}}});
  EXPECT_EQ(ClaimTime(250ms), 1s);
}

TEST_F(BallotTest, LeavesALeaderThatAnswersMoreTimeWithAFlakyStore) {
  Ask(250ms, {{"a", agrees_}, {"b", agrees_}, {"leader", Stance{.holds = 1}}});
  given_.store_failed_at = kBegin + 250ms;
  EXPECT_EQ(ClaimTime(250ms), 1250ms);
  given_.store_failed_at = kBegin + 4500ms;
  EXPECT_EQ(ClaimTime(4500ms), 5s);
}

TEST_F(BallotTest, ReplacesASilentLeaderAsSoonWithAFlakyStore) {
  given_.store_failed_at = kBegin + 250ms;
  Ask(250ms, {{"a", agrees_}, {"b", agrees_}});
  EXPECT_EQ(ClaimTime(250ms), 300ms);
}

TEST_F(BallotTest, WaitsAsLongAsASuccessorAskedOnlyWhileItMayLive) {
  Read({.handover = Successor{"heir", 4s}}, 10ms);
  EXPECT_EQ(AskTime(10ms), 1010ms);
  Ballot& ballot = election_.OnAsked(
      {{.number = tail_.last_claim, .holder = "heir", .named = true, .asked = 4}, kBegin + 1010ms});
  for (const char* name : {"a", "b"}) ballot.OnAnswer(name, agrees_, kBegin + 1011ms);
  EXPECT_NE(LookAt(1500ms), kClaiming);
  ballot.OnAnswer("heir", kRefuses, kBegin + 1501ms);
  EXPECT_EQ(LookAt(1502ms), kClaiming);
}

TEST_F(BallotTest, IsVoidAfterASignOfLife) {
  Ask(250ms, {{"a", agrees_}, {"b", agrees_}});
  tail_.confirmed_at = kBegin + 260ms;
  EXPECT_EQ(ClaimTime(260ms), 1s);
}

TEST_F(BallotTest, TakesNoRecordThatWasInFlightForASignOfLife) {
  Read({}, 200ms);
  EXPECT_EQ(AskTime(200ms), 250ms);
}

TEST_F(BallotTest, CountsRefusalsOnlyOnceTheLogHasMissedTwoHeartbeats) {
  Watch(5ms, kLost);
  for (const Duration at : {5ms, 250ms, 500ms}) {
    ASSERT_EQ(AskTime(at), at);
    Ask(at, {{"leader", kRefuses}, {"a", agrees_}, {"b", kRefuses}, {"c", kRefuses}});
    EXPECT_EQ(LookAt(at + 100ms), at == 500ms ? kClaiming : kWatching);
  }
}

TEST_F(BallotTest, CountsNoRefusalsIfEveryNodeRefuses) {
  Watch(5ms, kLost);
  Ask(500ms, {{"leader", kRefuses}, {"a", kRefuses}, {"b", kRefuses}, {"c", kRefuses}});
  EXPECT_EQ(ClaimTime(500ms), 1s);
}

TEST_F(BallotTest, WaitsOutALease) {
  Read({.lease = 1s}, 0s);
  Watch(5ms, kLost);
  EXPECT_GE(election_.Due(tail_, given_), kBegin + 1s);
}

TEST_F(BallotTest, IsMorePatientForAWhileAfterALongSilence) {
  Watch(200ms);
  replied_at_ = 210ms;
  Watch(210ms);
  EXPECT_EQ(AskTime(210ms), 610ms);
  replied_at_ = 5s;
  Read({}, 4900ms);
  Watch(5s);
  EXPECT_EQ(AskTime(5s), 5250ms);
}

TEST_F(BallotTest, SoonForgetsEvenAVeryLongSilence) {
  Watch(1min);
  for (const Duration at : {61s, 81s}) {
    Read({}, at);
    replied_at_ = at;
    Watch(at);
  }
  EXPECT_EQ(AskTime(81s), 81250ms);
}

TEST_F(BallotTest, LeavesTheClaimToARivalThatHasAsked) {
  Ask(250ms, {{"a", agrees_}, {"b", agrees_}});
  election_.OnAskedBy("z", given_, kBegin + 251ms);
  EXPECT_EQ(ClaimTime(251ms), 300ms);
  election_.OnAskedBy("a", given_, kBegin + 251ms);
  EXPECT_EQ(ClaimTime(251ms), 460ms);
  election_.OnAskedBy("z", given_, kBegin + 700ms);
  EXPECT_EQ(ClaimTime(700ms), 700ms);
}

TEST_F(BallotTest, ReplacesACandidateOnlyIfNobodyOwnsUp) {
  tail_.OnLastClaim(2, kBegin);
  Ask(250ms, {{"leader", kRefuses}, {"a", hears_}, {"b", Stance{.holds = 2}}});
  EXPECT_EQ(AskTime(250ms), 500ms);
  Ask(500ms, {{"leader", kRefuses}, {"a", hears_}, {"b", kRefuses}, {"c", agrees_}});
  EXPECT_EQ(ClaimTime(501ms), 501ms);
}

}  // namespace
}  // namespace varve
