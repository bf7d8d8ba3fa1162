// A store that, for a moment, lets a deposed leader's create replace the fence that ended its
// epoch.
#include "tests/scenarios/stories.h"

namespace varve::sim {
namespace {

std::string FenceOfEpoch(TestCluster& cluster, int64_t number) {
  return cluster.store().Names(fmt::format("log/{:016x}-", number)).back();
}

// To the deposed leader, a store that cannot read the fence is the same as one that has none.
TEST(OverwrittenFence, IsAvoidedByALeaderThatComesBackAfterItsLease) {
  TestCluster cluster({.nodes = 2});
  TestNode& old = cluster.leader();
  const int64_t epoch = EpochOf(old);
  cluster.Put("before", "v");
  old.Freeze();
  cluster.Put("lock", "new");
  const std::string fence = FenceOfEpoch(cluster, epoch);
  const Bytes object = *cluster.store().Read(fence);
  cluster.store().Remove(fence);
  old.Thaw();
  cluster.RunFor(1s);

  EXPECT_FALSE(old.view()->leading);
  ASSERT_FALSE(cluster.store().Read(fence));
  cluster.store().Write(fence, object);
  cluster.CatchUp();
  cluster.ExpectMatchesOracle();
}

TEST(OverwrittenFence, ByACreateThatWasUnderWayIsNeitherAcknowledgedNorReplayed) {
  TestCluster cluster({.nodes = 2});
  TestNode& old = cluster.leader();
  TestNode& next = cluster.follower();
  const int64_t epoch = EpochOf(old);
  cluster.Put("before", "v");
  SimStore::Trap roots(cluster.store(), Creates("roots/", next), Fate::kHold);
  SimStore::Trap creates(cluster.store(), Creates("log/", old), Fate::kHold);
  auto lock = old.SubmitAsync(Write(OpKind::kInsert, "lock", "old"));
  cluster.WaitUntil([&] { return EpochOf(next) > epoch; }, "a failover");
  const Timestamp locked = next.Put("lock", "new");
  cluster.store().Remove(FenceOfEpoch(cluster, epoch));
  creates.Release();

  EXPECT_NE(Outcome(lock.get()), "OK");
  cluster.RunFor(5s);
  EXPECT_FALSE(old.view()->leading);
  EXPECT_EQ(old.Get("lock"), "CORRUPT");
  EXPECT_THAT(old.Get("lock", locked), testing::AnyOf("CORRUPT", "LAGGING"));
  EXPECT_THAT(old.Get("lock", old.view()->applied_ts()), testing::AnyOf(kAbsent, "CORRUPT"));

  // The successor's first checkpoint makes the fence needless.
  roots.Release();
  cluster.WaitUntil([&] { return EpochOf(old) > epoch; }, "a jump");
  cluster.CatchUp();
  cluster.ExpectMatchesOracle();
}

}  // namespace
}  // namespace varve::sim
