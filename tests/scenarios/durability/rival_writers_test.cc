// Claims and roots are the only names that two nodes write. Here the store lets any create replace
// any object (L8, L10).
#include "catalog/roots.h"
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

// Both followers' claims for one number are on their way.
class RivalClaims : public testing::Test {
 protected:
  RivalClaims() {
    cluster.store().conditions().replace_rate = 1;
    cluster.Put("before", "v");
    cluster.leader().Kill();
    WaitUntilCaught(cluster, quick_claim);
    WaitUntilCaught(cluster, slow_claim);
    cluster.Block(quick, slow);
    cluster.Block(slow, quick);
  }

  void ExpectOnlyOneAcknowledges() {
    auto first = quick.SubmitAsync(Write(OpKind::kInsert, "lock", "quick"));
    auto second = slow.SubmitAsync(Write(OpKind::kInsert, "lock", "slow"));
    EXPECT_NE(first.get().ok(), second.get().ok());
    cluster.Heal();
    RestartAll(cluster);
    cluster.ExpectMatchesOracle();
  }

  TestCluster cluster;
  TestNode& quick = cluster.follower(0);
  TestNode& slow = cluster.follower(1);
  const std::string claim = ClaimName(cluster.cluster_id(), EpochOf(quick) + 1);
  SimStore::Trap roots{cluster.store(), {StoreOp::kCreate, "roots/"}, Fate::kFail};
  SimStore::Trap quick_claim{cluster.store(), Creates(claim, quick), Fate::kHold};
  SimStore::Trap slow_claim{cluster.store(), Creates(claim, slow), Fate::kHold};
};

TEST_F(RivalClaims, OneThatReplacesTheWinnersFindsTheDoorShut) {
  quick_claim.Release();
  cluster.WaitUntil([&] { return quick.view()->leading; }, "a winner");
  slow_claim.Release();
  ExpectOnlyOneAcknowledges();
}

TEST_F(RivalClaims, OfTwoThatPassTheDoorOnlyTheLastIsReadBack) {
  Pause door("election.before_door", quick.name());
  quick_claim.Release();
  door.WaitUntilReached();
  slow_claim.Release();
  cluster.WaitUntil([&] { return slow.view()->leading; }, "a winner");
  door.Release();
  ExpectOnlyOneAcknowledges();
}

TEST_F(RivalClaims, OfADeadCandidateChangesNothingForNodesThatStartLater) {
  slow.Kill();
  quick_claim.Release();
  quick.Put("lock", "quick");
  quick.Kill();
  slow_claim.Release();
  cluster.RunFor(10ms);

  cluster.Heal();
  RestartAll(cluster);
  EXPECT_EQ(slow.Get("lock"), "quick");
  cluster.ExpectMatchesOracle();
}

TEST(RivalRoots, ADeadLeadersCannotHideTheRootThatItsSuccessorDeletedBy) {
  TestCluster cluster({.nodes = 2});
  TestNode& old = cluster.leader();
  TestNode& next = cluster.follower();
  cluster.store().conditions().replace_rate = 1;
  cluster.RunFor(3s);
  SimStore::Trap late(cluster.store(), Creates("roots/", old), Fate::kHold);
  cluster.Checkpoint();
  WaitUntilCaught(cluster, late);
  const std::string late_manifest = cluster.store().Names("manifests/").back();
  cluster.Put("k", "v");
  cluster.Checkpoint();
  {
    const Pause no_more_roots("checkpoint.flushed", next.name());
    old.Kill();
    WaitUntilCollected(cluster, late_manifest);
    next.Kill();
  }
  late.Release();
  cluster.RunFor(10ms);

  RestartAll(cluster);
  cluster.ExpectMatchesOracle();
}

TEST(RivalRoots, ALeadersOwnLateOneCannotHideALaterOne) {
  TestCluster cluster({.nodes = 1});
  cluster.store().conditions().replace_rate = 1;
  cluster.RunFor(3s);
  SimStore::Trap late(cluster.store(), Creates("roots/", cluster.leader(), 1), Fate::kLandLate);
  SimStore::Trap copies(cluster.store(), Creates("roots/", cluster.leader()), Fate::kFail);
  cluster.Checkpoint();
  const std::string late_manifest = cluster.store().Names("manifests/").back();
  cluster.Put("k", "v");
  cluster.Checkpoint();
  cluster.RunFor(12s);
  copies.Release();
  WaitUntilCollected(cluster, late_manifest);
  cluster.leader().Kill();
  late.Release();
  cluster.RunFor(10ms);

  RestartAll(cluster);
  cluster.ExpectMatchesOracle();
}

}  // namespace
}  // namespace varve::sim
