// A leader that holds no lease is replaced as soon as most nodes have lost it, and no sooner (F12).
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

class Ballots : public testing::TestWithParam<size_t> {
 protected:
  explicit Ballots(size_t nodes = GetParam())
      : cluster_({.nodes = nodes, .node = {.trust_clock = false}}) {
    cluster_.RunFor(3s);
  }

  WorldTime TimeToWrite(TestNode& node) {
    const WorldTime began = cluster_.world().now();
    node.Put("k", "v");
    return cluster_.world().now() - began;
  }

  // The nodes run for only 4% of the time.
  void Starve(const std::vector<TestNode*>& nodes, Duration period, Duration length) {
    for (Duration passed{}; passed < length; passed += period) {
      for (TestNode* node : nodes) node->Freeze();
      cluster_.RunFor(period * 24 / 25);
      for (TestNode* node : nodes) node->Thaw();
      cluster_.RunFor(period / 25);
    }
  }

  std::vector<TestNode*> Followers() {
    std::vector<TestNode*> followers;
    for (TestNode& node : cluster_.nodes()) {
      if (&node != &leader_) followers.push_back(&node);
    }
    return followers;
  }

  void ExpectSameLeader() {
    cluster_.RunFor(2s);
    EXPECT_EQ(EpochOf(cluster_.leader()), epoch_);
  }

  TestCluster cluster_;
  TestNode& leader_ = cluster_.leader();
  TestNode& follower_ = cluster_.follower();
  const int64_t epoch_ = EpochOf(leader_);
};

TEST_P(Ballots, ReplaceAKilledLeaderAtOnce) {
  leader_.Kill();
  EXPECT_LT(TimeToWrite(follower_), 100ms);
  EXPECT_EQ(EpochOf(follower_), epoch_ + 1);
}

TEST_P(Ballots, ReplaceASilentLeaderInAThirdOfALease) {
  leader_.Freeze();
  EXPECT_LT(TimeToWrite(follower_), 350ms);
  EXPECT_EQ(EpochOf(follower_), epoch_ + 1);
  leader_.Thaw();
  EXPECT_EQ(leader_.Get("k"), "v");
}

TEST_P(Ballots, LeaveAWokenLeaderNoOpenGateThoughTheStoreLosesTheClaim) {
  for (const Duration phase : {0ms, 150ms, 300ms, 450ms}) {
    cluster_.RunFor(2s + phase);
    TestNode& old = cluster_.leader();
    const std::string claim = ClaimName(cluster_.cluster_id(), EpochOf(old) + 1);
    old.Put("k", "old");
    old.Freeze();
    cluster_.Put("k", "new");
    const Bytes lost = *cluster_.store().Read(claim);
    cluster_.store().Remove(claim);
    old.Isolate();
    old.Thaw();
    EXPECT_NE(old.Get("k"), "old");
    cluster_.store().Write(claim, lost);
    cluster_.Heal();
  }
}

TEST_P(Ballots, KeepCandidatesApartOnAStoreThatLetsClaimsReplaceEachOther) {
  cluster_.store().conditions() = {.least_latency = 20ms, .most_latency = 30ms, .replace_rate = 1};
  leader_.Kill();
  EXPECT_LT(TimeToWrite(follower_), 800ms);
  EXPECT_EQ(EpochOf(follower_), epoch_ + 1);
}

TEST_P(Ballots, ReplaceACandidateThatDiesToo) {
  Pause claimed("election.claimed");
  leader_.Kill();
  cluster_.node(claimed.WaitUntilReached()).Kill();
  const WorldTime began = cluster_.world().now();
  cluster_.leader();
  EXPECT_LT(cluster_.world().now() - began, 400ms);
}

TEST_P(Ballots, LeaveALiveCandidateALease) {
  Pause claimed("election.claimed");
  leader_.Kill();
  const std::string candidate = claimed.WaitUntilReached();
  cluster_.RunFor(900ms);
  claimed.Release();
  EXPECT_EQ(cluster_.leader().name(), candidate);
}

TEST_P(Ballots, SpareALeaderWhoseCreatesStall) {
  {
    const SimStore::Trap held(cluster_.store(), Creates("log/", leader_), Fate::kHold);
    cluster_.RunFor(700ms);
  }
  ExpectSameLeader();
}

TEST_P(Ballots, SpareALeaderFromOneFollowerThatIsCutOffWhileItsCreatesStall) {
  follower_.Isolate();
  {
    const SimStore::Trap held(cluster_.store(), Creates("log/", leader_), Fate::kHold);
    cluster_.RunFor(700ms);
  }
  EXPECT_GT(cluster_.times_reached("election.asked_peers"), 0);
  ExpectSameLeader();
}

TEST_P(Ballots, SpareALeaderWhoseLinksAllBreak) {
  // So that every follower's turn to ask comes before its new link is open.
  cluster_.network().conditions() = {.least_latency = 15ms, .most_latency = 15ms};
  for (int i = 0; i < 10; ++i, cluster_.RunFor(300ms)) {
    cluster_.network().BreakLinks(leader_.name());
  }
  EXPECT_GT(cluster_.times_reached("election.asked_peers"), 0);
  ExpectSameLeader();
}

TEST_P(Ballots, SpareALeaderFromStarvedFollowers) {
  Starve(Followers(), 500ms, 10s);
  ExpectSameLeader();
}

TEST_P(Ballots, SpareALeaderOnAMachineThatStarvesAllNodes) {
  std::vector<TestNode*> all = Followers();
  all.push_back(&leader_);
  for (const Duration period : {100ms, 400ms}) Starve(all, period, 10s);
  ExpectSameLeader();
}

TEST_P(Ballots, SpareALeaderThatIsHeldUpSoonAfterItsFollowersWere) {
  Starve(Followers(), 100ms, 100ms);
  cluster_.RunFor(3s);
  Starve({&leader_}, 700ms, 700ms);
  ExpectSameLeader();
}

TEST_P(Ballots, LeaveALeaderThatTakesOverFromASilentOneALeaseForWhatIsResent) {
  leader_.Freeze();
  TestNode& heir = cluster_.leader();
  cluster_.RunFor(100ms);
  leader_.Thaw();
  heir.Freeze();
  cluster_.RunFor(600ms);
  heir.Thaw();
  cluster_.RunFor(2s);
  EXPECT_EQ(&cluster_.leader(), &heir);
}

TEST_P(Ballots, AreNotNeededToReplaceALeaderThatHardlyRuns) {
  Starve({&leader_}, 100ms, 5s);
  EXPECT_EQ(cluster_.times_reached("leader.yields_when_starved"), 1);
  EXPECT_EQ(EpochOf(follower_), epoch_ + 1);
}

INSTANTIATE_TEST_SUITE_P(Nodes, Ballots, testing::Values(3, 5, 16));

class BallotsOfTwo : public Ballots {
 protected:
  BallotsOfTwo() : Ballots(2) {}
};

TEST_F(BallotsOfTwo, ReplaceAKilledLeaderInHalfALease) {
  leader_.Kill();
  EXPECT_LT(TimeToWrite(follower_), 600ms);
}

}  // namespace
}  // namespace varve::sim
