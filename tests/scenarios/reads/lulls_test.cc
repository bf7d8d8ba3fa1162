// LATEST reads that followers answer on the leader's promise to confirm nothing for a while.
#include "base/limits.h"
#include "cluster/following/leader_clock.h"
#include "tests/scenarios/test_cluster.h"

namespace varve::sim {
namespace {

constexpr Epoch kEpoch{3, 7};
constexpr Instant kAskedAt = Instant() + 1h;

TEST(LeaderClock, KnowsNothingOfAnotherLeadersClock) {
  LeaderClock clock;
  EXPECT_EQ(clock.NoLaterThan({{}, 1s}), kLongAgo);
  clock.Learn({kEpoch, 1s}, kAskedAt);
  EXPECT_EQ(clock.NoLaterThan({{4, 7}, 2s}), kLongAgo);
}

TEST(LeaderClock, AllowsForALeaderWhoseClockIsFivePercentFaster) {
  LeaderClock clock;
  clock.Learn({kEpoch, 1s}, kAskedAt);
  EXPECT_LT(clock.NoLaterThan({kEpoch, 1s + 105ms}), kAskedAt + 100ms);
  EXPECT_GT(clock.NoLaterThan({kEpoch, 1s + 105ms}), kAskedAt + 99ms);
}

TEST(LeaderClock, ASlowProbeDoesNotSpoilWhatAQuickOneTaught) {
  LeaderClock clock;
  clock.Learn({kEpoch, 1s}, kAskedAt);
  clock.Learn({kEpoch, 1s + 20ms}, kAskedAt + 10ms);
  EXPECT_GT(clock.NoLaterThan({kEpoch, 1s + 24ms}), kAskedAt + 22ms);
}

// The lulls are long enough to do things in. One has just begun.
class Lulls : public testing::Test {
 protected:
  static constexpr Duration kLull = 800ms;

  Lulls() {
    cluster_.Put("shipment/7", "loaded");
    const uint64_t before = cluster_.times_reached("prober.vouched_ahead");
    EXPECT_EQ(reader_.Get("shipment/7"), "loaded");
    cluster_.WaitUntil([&] { return cluster_.times_reached("prober.vouched_ahead") >= before + 2; },
                       "both followers to hear of a lull");
  }

  void CutOffReader() {
    reader_.Isolate();
    reader_.CutOffFromStore();
  }

  TestCluster cluster_{
      {.settings = {.lease = 10s}, .node = {.tuning = {.lull = kLull, .probes_for_lulls = 1}}}};
  TestNode& leader_ = cluster_.leader();
  TestNode& reader_ = cluster_.follower(0);
  TestNode& other_ = cluster_.follower(1);
};

TEST_F(Lulls, AFollowerAnswersWithoutAskingUntilAWriteCanBeAcknowledged) {
  CutOffReader();
  auto write = leader_.SubmitAsync(Write(OpKind::kPut, "shipment/7", "delivered"));
  cluster_.RunFor(kLull / 2);
  EXPECT_EQ(reader_.Get("shipment/7"), "loaded");
  EXPECT_FALSE(write.ready());

  EXPECT_EQ(Outcome(write.get()), "OK");
  EXPECT_EQ(reader_.Get("shipment/7"), "LAGGING");
}

TEST_F(Lulls, AFollowerThatHearsThemButIsNotHeardRefusesAfterFiveSeconds) {
  cluster_.Block(reader_, leader_);
  const WorldTime blocked_at = cluster_.world().now();
  while (cluster_.world().now() < blocked_at + kMaxLag + 10ms) {
    other_.Get("shipment/7");
    leader_.Put("shipment/8", "loaded");
    other_.Get("shipment/7");
  }
  EXPECT_EQ(reader_.Get("shipment/7"), "LAGGING");
}

TEST_F(Lulls, APausedFollowerHoldsUpNoWriteAndWakesToNoPromise) {
  reader_.Freeze();
  auto write = leader_.SubmitAsync(Write(OpKind::kPut, "shipment/7", "delivered"));
  cluster_.RunFor(kLull + 10ms);
  ASSERT_TRUE(write.ready());
  reader_.Thaw();
  EXPECT_EQ(reader_.Get("shipment/7"), "delivered");
}

TEST_F(Lulls, ASuccessorCommitsNothingUntilTheLullIsOver) {
  CutOffReader();
  auto handover = leader_.SubmitAsync(HandOver{other_.name()});
  cluster_.RunFor(50ms);
  // So that it reads the store, where a handover would be.
  cluster_.Block(other_, leader_);
  cluster_.network().BreakLinks(other_.name());
  other_.Put("shipment/7", "delivered");
  EXPECT_EQ(reader_.Get("shipment/7"), "LAGGING");
}

TEST_F(Lulls, AReplyThatWasHeldUpLengthensNone) {
  cluster_.Block(leader_, reader_);
  cluster_.RunFor(Tuning().probes.idle_interval + 10ms);
  cluster_.Block(reader_, leader_);
  const uint64_t heard = cluster_.times_reached("prober.vouched_ahead");
  cluster_.RunFor(kLull);
  other_.Get("shipment/7");
  cluster_.WaitUntil([&] { return cluster_.times_reached("prober.vouched_ahead") > heard; },
                     "the next lull");
  cluster_.Heal();
  cluster_.Block(reader_, leader_);
  cluster_.RunFor(10ms);
  CutOffReader();
  EXPECT_EQ(reader_.Get("shipment/7"), "loaded");
  leader_.Put("shipment/7", "delivered");
  EXPECT_EQ(reader_.Get("shipment/7"), "LAGGING");
}

TEST_F(Lulls, TheyStopWhenTheReadsDo) {
  cluster_.RunFor(2 * kLull);
  auto write = leader_.SubmitAsync(Write(OpKind::kPut, "shipment/7", "delivered"));
  cluster_.RunFor(50ms);
  EXPECT_TRUE(write.ready());
}

TEST(Polling, StartsLullsOnlyIfSeveralFollowersDoIt) {
  TestCluster cluster({.node = {.tuning = {.probes_for_lulls = 4}}});
  for (int i = 0; i < 200; ++i) cluster.follower(0).Get("shipment/7");
  EXPECT_EQ(cluster.times_reached("lulls.began"), 0);
  for (int i = 0; i < 200; ++i) cluster.follower(i % 2).Get("shipment/7");
  EXPECT_GT(cluster.times_reached("lulls.began"), 0);
}

}  // namespace
}  // namespace varve::sim
